package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParseDuration(f *testing.F) {
	f.Add("65535d")
	f.Add("1h30m")
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := ParseDuration(text); err == nil && text[0] != '-' {
			require.GreaterOrEqual(t, duration, time.Duration(0))
		}
	})
}
