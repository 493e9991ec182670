package quality

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCounters(f *testing.F) {
	f.Add([]byte{3, 1, 0, 63})
	f.Fuzz(func(t *testing.T, exponents []byte) {
		var counts []uint64
		for _, exponent := range exponents {
			counts = append(counts, 1<<exponent)
		}
		if counters, isValid := ParseCounters(counts); isValid {
			require.LessOrEqual(t, counters[MissedBursts], counters[Bursts])
			require.LessOrEqual(t, slices.Max(counters[:]), uint64(maxCount))
		}
	})
}
