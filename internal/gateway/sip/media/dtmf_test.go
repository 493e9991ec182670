package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysWithEqualTimestampsAreDetected(t *testing.T) {
	var detector KeyDetector
	var keys []byte
	sequence := 0
	for _, code := range []byte{10, 11, 10, 10, 9} {
		for _, flags := range []byte{0, 0, 0x80, 0x80, 0x80} {
			sequence++
			for _, delivered := range []int{sequence, sequence - 1} { // The second is a reordered packet.
				if key, isNew := detector.DetectKey(createPacket(101, delivered, code, flags, 0, 160)); isNew {
					keys = append(keys, key)
				}
			}
		}
	}
	require.Equal(t, "*#**9", string(keys))
}
