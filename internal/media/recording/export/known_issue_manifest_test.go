package export

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
)

func TestExportWithEmptiedManifestKeepsEarlierRows(t *testing.T) {
	frames, outputDirectory := [][]byte{[]byte("one")}, t.TempDir()
	source := &listSource{outcome: recording.OutcomeLive, recordings: []recording.Recording{newRecording("earlier", 1, frames)}}
	source.exportTo(t, outputDirectory)
	require.Contains(t, readFile(t, outputDirectory, IndexName), "earlier")
	require.NoError(t, os.Truncate(filepath.Join(outputDirectory, manifestName), 0))

	source.recordings[0] = newRecording("later", 1, frames)
	selection, err := Select(source, Filter{})
	require.NoError(t, err)
	// An error is a correct result too, provided that the rows stay.
	_, err = selection.WriteDirectory(t.Context(), source, outputDirectory, func(int) {})
	index := readFile(t, outputDirectory, IndexName)
	knownissue.ExpectFailure(t, "files-3", func(t knownissue.T) {
		assert.Contains(t, index, "earlier", "WriteDirectory returned %v", err)
	})
}
