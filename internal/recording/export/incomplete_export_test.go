package export

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

// outageSource has a recording in each of the groups "depot" and "lines". Its faults affect only "lines".
type outageSource struct {
	listSource
	linesPage query.Page
	linesErr  error
}

var unreachablePage = query.Page{UnreachableServers: []string{"north-1", "south-1"}}

func newOutageSource() *outageSource {
	source, frames := &outageSource{}, [][]byte{[]byte("one")}
	source.outcome = receipt.OutcomeLive
	source.recordings = []query.Recording{newRecording("depot", 1, frames), newRecording("lines", 1, frames)}
	source.linesPage.Recordings = []query.Entry{source.recordings[1].Entry}
	return source
}

func (s *outageSource) FetchDeliveries(group string, token uint64) ([]receipt.Delivery, error) {
	if group == "lines" {
		return s.listSource.FetchDeliveries(group, token)
	}
	return []receipt.Delivery{{Handset: "bob", Outcome: receipt.OutcomeLive}}, nil
}

func (s *outageSource) Search(search query.Request) (query.Page, error) {
	if search.Group == "lines" {
		return s.linesPage, s.linesErr
	}
	return query.Page{Recordings: []query.Entry{s.recordings[0].Entry}}, nil
}

// exportFilter returns the number of failures of this export, and the errors of the whole index.
func (s *outageSource) exportFilter(t *testing.T, outputDirectory string, filter Filter) (failureCount int, indexErrors []string) {
	selection, err := Select(s, filter)
	require.NoError(t, err)
	summary, err := selection.WriteDirectory(t.Context(), s, outputDirectory, func(int) {})
	require.NoError(t, err)
	rows := readTable(t, outputDirectory, IndexName)
	for _, row := range rows[1:] {
		if message := row[slices.Index(rows[0], "error")]; message != "" {
			indexErrors = append(indexErrors, message)
		}
	}
	return summary.FailureCount, indexErrors
}

var linesFilter, depotFilter = Filter{Groups: []string{"lines"}}, Filter{Groups: []string{"depot"}}

func TestExportWithAnotherFilterKeepsAnErrorUntilItIsResolved(t *testing.T) {
	for name, injectFault := range map[string]func(*outageSource){
		"search":  func(source *outageSource) { source.linesPage = unreachablePage },
		"audio":   func(source *outageSource) { source.recordings[1].Frames = nil },
		"heard":   func(source *outageSource) { source.outcome = "" },
		"members": func(source *outageSource) { source.isPartial = true },
	} {
		t.Run(name, func(t *testing.T) {
			source, outputDirectory := newOutageSource(), t.TempDir()
			source.exportFilter(t, outputDirectory, depotFilter)
			injectFault(source)
			failureCount, expectedErrors := source.exportFilter(t, outputDirectory, linesFilter)
			require.Equal(t, 1, failureCount)

			for _, source.linesErr = range []error{nil, errors.New("timeout")} {
				failureCount, indexErrors := source.exportFilter(t, outputDirectory, depotFilter)
				assert.Zero(t, failureCount)
				assert.Equal(t, expectedErrors, indexErrors)
			}

			_, indexErrors := newOutageSource().exportFilter(t, outputDirectory, depotFilter)
			assert.Empty(t, indexErrors)
			assert.Contains(t, readFile(t, outputDirectory, heardName), ",lines,1,bob,,live,")
			assert.Len(t, readTable(t, outputDirectory, heardName), 1+2)
		})
	}
}

func TestIndexKeepsTheErrorOfABurstThatExpiredBeforeItsExport(t *testing.T) {
	source, outputDirectory := newOutageSource(), t.TempDir()
	source.recordings[1].Frames, source.linesPage.UnreachableServers = nil, unreachablePage.UnreachableServers
	source.exportFilter(t, outputDirectory, linesFilter)
	source.linesPage, source.linesErr = query.Page{}, httpapi.NewError(http.StatusNotFound, "group does not exist")
	failureCount, indexErrors := source.exportFilter(t, outputDirectory, depotFilter)
	assert.Zero(t, failureCount)
	assert.Equal(t, []string{"not exported: its servers do not answer"}, indexErrors[:1])
	require.Len(t, indexErrors, 2)
	assert.Contains(t, indexErrors[1], expiredFailure)
}

func TestPeriodicExportsDuringAnOutageShareOneError(t *testing.T) {
	source, outputDirectory, filter := newOutageSource(), t.TempDir(), linesFilter
	source.linesPage = unreachablePage
	for hour := range 3 {
		filter.From = time.Date(2020, 1, 2, hour, 0, 0, 0, time.UTC)
		failureCount, indexErrors := source.exportFilter(t, outputDirectory, filter)
		assert.Equal(t, 1, failureCount)
		require.Len(t, indexErrors, 1)
		assert.Contains(t, indexErrors[0], "from 2020-01-02T00:00:00.000Z")
	}
}

func TestIndexKeepsTheErrorOfASearchWhoseBurstsExpiredDuringTheOutage(t *testing.T) {
	for expiryAge, expectedErrorCount := range map[time.Duration]int{0: 1, time.Hour: 0} {
		source, outputDirectory := newOutageSource(), t.TempDir()
		source.linesPage = unreachablePage
		_, indexErrors := source.exportFilter(t, outputDirectory, linesFilter)
		require.Len(t, indexErrors, 1)
		for _, source.linesPage = range []query.Page{{LatestExpiry: time.Now().Add(-expiryAge)}, {}} {
			failureCount, indexErrors := source.exportFilter(t, outputDirectory, depotFilter)
			assert.Zero(t, failureCount)
			assert.Len(t, indexErrors, expectedErrorCount)
		}
	}
}

func TestIndexKeepsOneNoticeOfLostServersWithoutFailingTheExport(t *testing.T) {
	source, outputDirectory := newOutageSource(), t.TempDir()
	source.linesPage = unreachablePage
	source.exportFilter(t, outputDirectory, linesFilter)
	source.linesPage = query.Page{LostBefore: time.Now()}
	for _, filter := range []Filter{depotFilter, linesFilter, depotFilter} {
		failureCount, indexErrors := source.exportFilter(t, outputDirectory, filter)
		assert.Zero(t, failureCount)
		require.Len(t, indexErrors, 1)
		assert.Contains(t, indexErrors[0], lostFailure)
	}
}

func TestLaterExportAddsTheBurstsOfASilentSite(t *testing.T) {
	source, outputDirectory := newOutageSource(), t.TempDir()
	healedPage := source.linesPage
	cutAt := time.Now().Add(-time.Hour)
	source.linesPage = query.Page{UnreachableServers: []string{"west-1"}, UnreachableSites: query.SilentSites{"west": cutAt}}
	beforeCut, duringCut := Filter{Groups: linesFilter.Groups, To: cutAt}, Filter{Groups: linesFilter.Groups, To: cutAt.Add(time.Minute)}
	for _, filter := range []Filter{beforeCut, duringCut, linesFilter, depotFilter} {
		failureCount, indexErrors := source.exportFilter(t, outputDirectory, filter)
		assert.Equal(t, filter.To.After(cutAt), failureCount > 0, "export to %v", filter.To)
		require.Len(t, indexErrors, 1)
		assert.Contains(t, indexErrors[0], silentSitePrefix+"west")
	}
	source.linesPage = healedPage
	_, indexErrors := source.exportFilter(t, outputDirectory, depotFilter)
	assert.Empty(t, indexErrors)
	assert.Len(t, readTable(t, outputDirectory, IndexName), 3)
}

// emptyBurstSource has no audio of "lines" while its linesPage lists that burst as unstored.
type emptyBurstSource struct{ *outageSource }

func (s emptyBurstSource) Fetch(group string, token uint64) (query.Recording, error) {
	if group == "lines" && len(s.linesPage.UnstoredRecordings) > 0 {
		return query.Recording{}, query.NewNotFoundError(group, token, false)
	}
	return s.outageSource.Fetch(group, token)
}

func TestLaterExportAddsTheAudioOfAnEmptyBurst(t *testing.T) {
	source, outputDirectory := emptyBurstSource{newOutageSource()}, t.TempDir()
	runExport := func(filter Filter) Summary {
		selection, err := Select(source, filter)
		require.NoError(t, err)
		summary, err := selection.WriteDirectory(t.Context(), source, outputDirectory, func(int) {})
		require.NoError(t, err)
		require.Zero(t, summary.FailureCount)
		return summary
	}
	uploadedPage, empty := source.linesPage, source.recordings[1].Entry
	empty.FrameCount, empty.ExpiresAt = 0, time.Now().Add(time.Hour)
	source.linesPage = query.Page{UnstoredRecordings: []query.Entry{empty}}
	assert.Equal(t, []string{"a recording: " + noAudioNotice}, runExport(linesFilter).Warnings)
	source.linesPage = uploadedPage
	assert.Equal(t, 2, runExport(depotFilter).FetchedCount)
}
