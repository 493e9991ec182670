package export

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

func newSingleSource(group string, outcome receipt.Outcome) *listSource {
	return &listSource{outcome: outcome, recordings: []query.Recording{newRecording(group, 1, [][]byte{[]byte("one")})}}
}

func TestExportWithDamagedManifestKeepsEarlierRows(t *testing.T) {
	for name, damage := range map[string]func(string) string{
		"emptied":       func(string) string { return "" },
		"invalid JSON":  func(manifest string) string { return strings.Replace(manifest, `{"group"`, `z"group"`, 1) },
		"changed value": func(manifest string) string { return strings.Replace(manifest, `"bob"`, `"cob"`, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			outputDirectory := t.TempDir()
			newSingleSource("earlier", receipt.OutcomeLive).exportTo(t, outputDirectory)
			heard, damaged := readFile(t, outputDirectory, heardName), damage(readFile(t, outputDirectory, manifestName))
			require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, manifestName), []byte(damaged), 0o600))

			source := newSingleSource("later", receipt.OutcomeLive)
			selection, err := Select(source, Filter{})
			require.NoError(t, err)
			_, err = selection.WriteDirectory(t.Context(), source, outputDirectory, func(int) {})
			assert.ErrorContains(t, err, "earlier")
			assert.Equal(t, heard, readFile(t, outputDirectory, heardName))

			newSingleSource("earlier", receipt.OutcomeLive).exportTo(t, outputDirectory)
			assert.Len(t, readTable(t, outputDirectory, IndexName), 1+2)
		})
	}
}

func TestRepeatedExportDuringAnOutageKeepsEarlierAnswersAndFails(t *testing.T) {
	source, outputDirectory := newSingleSource("north", receipt.OutcomeOffline), t.TempDir()
	source.exportTo(t, outputDirectory)
	source.outcome, source.isPartial = receipt.OutcomeUnknown, true
	assert.Equal(t, 1, source.exportTo(t, outputDirectory).FailureCount)
	assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,offline,")
}

func TestLongestNamesFitAFileName(t *testing.T) {
	name := strings.Repeat("𠀀", maxNamePartLength)
	source, outputDirectory := newSingleSource(name, receipt.OutcomeLive), t.TempDir()
	source.recordings[0].Talker, source.recordings[0].Token = name, 1<<63
	assert.Zero(t, source.exportTo(t, outputDirectory).FailureCount)
}

func TestRepeatedExportOfAGrownBurstDropsOutdatedAnswers(t *testing.T) {
	for name, laterOutcome := range map[string]receipt.Outcome{"unknown": receipt.OutcomeUnknown, "no answer": ""} {
		t.Run(name, func(t *testing.T) {
			source, outputDirectory := newSingleSource("north", receipt.OutcomeLive), t.TempDir()
			source.exportTo(t, outputDirectory)
			source.recordings[0] = newRecording("north", 1, [][]byte{[]byte("one"), []byte("two")})
			source.outcome = laterOutcome
			source.exportTo(t, outputDirectory)
			assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,unknown,")

			source.outcome = receipt.OutcomeFramesLost
			source.exportTo(t, outputDirectory)
			assert.Contains(t, readFile(t, outputDirectory, heardName), ",bob,,frames_lost,")
		})
	}
}
