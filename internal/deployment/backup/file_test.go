package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var sampleBackup = &Backup{
	Manifest:  Manifest{FormatVersion: formatVersion, OverlayID: "00", RangeCount: 2},
	snapshots: [][]byte{[]byte("first snapshot"), []byte("second snapshot")},
}

func TestDamagedFileNeverDecodesToOtherContent(t *testing.T) {
	content, err := sampleBackup.Encode()
	require.NoError(t, err)
	decoded, err := Decode(content)
	require.NoError(t, err)
	require.Equal(t, sampleBackup, decoded)
	for index := range content {
		_, err := Decode(content[:index])
		require.Error(t, err, "truncated to %d bytes", index)
		damaged := bytes.Clone(content)
		damaged[index] ^= 0x10
		if decoded, err := Decode(damaged); err == nil {
			require.Equal(t, sampleBackup, decoded, "bit flipped in byte %d", index)
		}
	}
}

func FuzzDecode(f *testing.F) {
	content, err := sampleBackup.Encode()
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := Decode(content); err == nil {
			require.Len(t, decoded.snapshots, decoded.RangeCount)
		}
	})
}
