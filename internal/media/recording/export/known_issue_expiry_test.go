package export

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
)

func TestIndexKeepsTheErrorOfASearchWhoseBurstsExpiredDuringTheOutage(t *testing.T) {
	source, outputDirectory := newOutageSource(), t.TempDir()
	source.linesPage = unreachablePage
	_, indexErrors := source.exportFilter(t, outputDirectory, linesFilter)
	require.Len(t, indexErrors, 1)
	source.linesPage = recording.Page{}
	_, indexErrors = source.exportFilter(t, outputDirectory, depotFilter)
	knownissue.ExpectFailure(t, "operator-48", func(t knownissue.T) { assert.NotEmpty(t, indexErrors) })
}
