package export

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
)

func newSingleSource(group string, outcome recording.Outcome) *listSource {
	return &listSource{outcome: outcome, recordings: []recording.Recording{newRecording(group, 1, [][]byte{[]byte("one")})}}
}

func TestExportWithDamagedManifestKeepsEarlierRows(t *testing.T) {
	for name, damage := range map[string]func(string) string{
		"emptied":       func(string) string { return "" },
		"invalid JSON":  func(manifest string) string { return strings.Replace(manifest, "{", "z", 1) },
		"changed value": func(manifest string) string { return strings.Replace(manifest, `"bob"`, `"cob"`, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			outputDirectory := t.TempDir()
			newSingleSource("earlier", recording.OutcomeLive).exportTo(t, outputDirectory)
			heard, damaged := readFile(t, outputDirectory, heardName), damage(readFile(t, outputDirectory, manifestName))
			require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, manifestName), []byte(damaged), 0o600))

			source := newSingleSource("later", recording.OutcomeLive)
			selection, err := Select(source, Filter{})
			require.NoError(t, err)
			_, err = selection.WriteDirectory(t.Context(), source, outputDirectory, func(int) {})
			assert.ErrorContains(t, err, "earlier")
			assert.Equal(t, heard, readFile(t, outputDirectory, heardName))

			newSingleSource("earlier", recording.OutcomeLive).exportTo(t, outputDirectory)
			assert.Len(t, readTable(t, outputDirectory, IndexName), 1+2)
		})
	}
}

func TestRepeatedExportDuringAnOutageKeepsEarlierAnswersAndFails(t *testing.T) {
	source, outputDirectory := newSingleSource("north", recording.OutcomeOffline), t.TempDir()
	source.exportTo(t, outputDirectory)
	source.outcome, source.isPartial = recording.OutcomeUnknown, true
	assert.Equal(t, 1, source.exportTo(t, outputDirectory).FailureCount)
	assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,offline,")
}

func TestLongestNamesFitAFileName(t *testing.T) {
	name := strings.Repeat("𠀀", maxNamePartLength)
	source, outputDirectory := newSingleSource(name, recording.OutcomeLive), t.TempDir()
	source.recordings[0].Talker, source.recordings[0].Token = name, 1<<63
	assert.Zero(t, source.exportTo(t, outputDirectory).FailureCount)
}

func TestRepeatedExportOfAGrownBurstDropsOutdatedAnswers(t *testing.T) {
	for name, laterOutcome := range map[string]recording.Outcome{"unknown": recording.OutcomeUnknown, "no answer": ""} {
		t.Run(name, func(t *testing.T) {
			source, outputDirectory := newSingleSource("north", recording.OutcomeLive), t.TempDir()
			source.exportTo(t, outputDirectory)
			source.recordings[0] = newRecording("north", 1, [][]byte{[]byte("one"), []byte("two")})
			source.outcome = laterOutcome
			source.exportTo(t, outputDirectory)
			assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,unknown,")

			source.outcome = recording.OutcomeFramesLost
			source.exportTo(t, outputDirectory)
			assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,frames_lost,")
		})
	}
}
