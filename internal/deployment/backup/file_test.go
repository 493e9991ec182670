package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	sampleManifest = Manifest{FormatVersion: formatVersion, OverlayID: "00", RangeCount: 2, AuditPageCount: 1}
	sampleEntries  = map[string]string{"ranges/0": "first snapshot", "ranges/1": "second snapshot", "audit/0": "[]"}
)

func encodeSample(t testing.TB) []byte {
	var content bytes.Buffer
	file := newFileWriter(&content)
	for name, entry := range sampleEntries {
		require.NoError(t, file.addEntry(name, []byte(entry)))
	}
	require.NoError(t, file.finish(sampleManifest))
	return content.Bytes()
}

func openContent(content []byte) (*Backup, error) {
	return Open(bytes.NewReader(content), int64(len(content)))
}

func requireSample(t *testing.T, opened *Backup) {
	require.Equal(t, sampleManifest, opened.Manifest)
	for name, expected := range sampleEntries {
		entry, err := opened.readEntry(name)
		require.NoError(t, err)
		require.Equal(t, expected, string(entry))
	}
}

func TestDamagedFileNeverOpensWithOtherContent(t *testing.T) {
	content := encodeSample(t)
	opened, err := openContent(content)
	require.NoError(t, err)
	requireSample(t, opened)
	for index := range content {
		_, err := openContent(content[:index])
		require.Error(t, err, "truncated to %d bytes", index)
		damaged := bytes.Clone(content)
		damaged[index] ^= 0x10
		if opened, err := openContent(damaged); err == nil {
			requireSample(t, opened)
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(encodeSample(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		if opened, err := openContent(content); err == nil {
			for _, rangeID := range opened.listRanges() {
				_, err := opened.readEntry(formatSnapshotName(rangeID))
				require.NoError(t, err)
			}
		}
	})
}
