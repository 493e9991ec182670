package export

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

type modelBurst struct {
	query.Recording
	answer receipt.Delivery
	// expiresAfterSearch makes the next search the last request that finds the burst.
	expiresAfterSearch, isExpired bool
}

// modelSource is an overlay whose bursts grow, get answers and expire.
type modelSource struct {
	mutex                                 sync.Mutex
	bursts                                []*modelBurst
	tokens                                map[string]uint64
	clock                                 time.Time
	isSearchDown, isFetchDown, omitsCalls bool
	// onSearch and onFetch may be nil.
	onSearch, onFetch func()
}

var errOutage = errors.New("its servers do not answer")

func newModelSource() *modelSource {
	return &modelSource{tokens: map[string]uint64{}, clock: time.Now().Add(-2 * time.Hour).Truncate(time.Second).UTC()}
}

func (s *modelSource) addBurst(group string) *modelBurst {
	s.tokens[group]++
	s.clock = s.clock.Add(time.Second)
	burst := &modelBurst{answer: receipt.Delivery{Handset: "bob", Outcome: receipt.OutcomeLive}}
	burst.Recording = newRecording(group, s.tokens[group], [][]byte{[]byte(s.clock.String())})
	burst.StartedAt, burst.ExpiresAt, burst.IsComplete = s.clock, time.Now().Add(time.Minute).UTC(), true
	s.bursts = append(s.bursts, burst)
	return burst
}

func (b *modelBurst) matches(search query.Request) bool {
	return (search.Group == "" || search.Group == b.Group) && !b.StartedAt.Before(search.From) &&
		(search.To.IsZero() || !b.StartedAt.After(search.To))
}

func (s *modelSource) Search(search query.Request) (page query.Page, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSearchDown {
		return page, errOutage
	}
	page.OmitsCalls = s.omitsCalls
	for _, burst := range s.bursts {
		switch {
		case !burst.matches(search):
		case burst.isExpired:
			page.LatestExpiry = time.Now()
		case burst.IsInProgress:
			page.UnstoredRecordings = append(page.UnstoredRecordings, burst.Entry)
		default:
			page.Recordings, burst.isExpired = append(page.Recordings, burst.Entry), burst.expiresAfterSearch
		}
	}
	if s.onSearch != nil {
		s.onSearch()
	}
	return page, nil
}

func (s *modelSource) findBurst(group string, token uint64) (*modelBurst, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.onFetch != nil {
		s.onFetch()
	}
	for _, burst := range s.bursts {
		if burst.Group == group && burst.Token == token && !burst.isExpired && !s.isFetchDown {
			return burst, nil
		}
	}
	if s.isFetchDown {
		return &modelBurst{}, errOutage
	}
	return &modelBurst{}, httpapi.NewError(http.StatusNotFound, "it may have expired")
}

func (s *modelSource) Fetch(group string, token uint64) (query.Recording, error) {
	burst, err := s.findBurst(group, token)
	return burst.Recording, err
}

func (s *modelSource) FetchDeliveries(group string, token uint64) ([]receipt.Delivery, error) {
	burst, err := s.findBurst(group, token)
	return []receipt.Delivery{burst.answer}, err
}

// runExport does what the command does.
func (s *modelSource) runExport(ctx context.Context, path string, filter Filter) (Summary, error) {
	selection, err := Select(s, filter)
	if err != nil {
		return Summary{}, errors.Join(err, SaveFailedSearch(ctx, filter, path, err))
	}
	return selection.WriteDirectory(ctx, s, path, func(int) {})
}

func (s *modelSource) requireExport(t *testing.T, path string, filter Filter) Summary {
	summary, err := s.runExport(t.Context(), path, filter)
	require.NoError(t, err)
	require.Zero(t, summary.FailureCount)
	return summary
}

// readRows returns the cells of a table by column, and its rows by the cell of keyColumn.
func readRows(t *testing.T, path, name, keyColumn string) map[string]map[string]string {
	table, rows := readTable(t, path, name), map[string]map[string]string{}
	for _, cells := range table[1:] {
		row := map[string]string{}
		for index, column := range table[0] {
			row[column] = cells[index]
		}
		rows[row[keyColumn]] = row
	}
	return rows
}

func TestRandomExportsAgreeWithTheModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomExports(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runRandomExports(t *testing.T, random *rand.Rand) {
	source, path, groups := newModelSource(), t.TempDir(), []string{"north", "south"}
	// requested has the bursts that any export has selected, and savedAudio those that a successful one has.
	requested, savedAudio := map[*modelBurst]bool{}, map[*modelBurst]string{}
	for range 80 {
		burst := &modelBurst{}
		if len(source.bursts) > 0 {
			burst = source.bursts[random.IntN(len(source.bursts))]
		}
		switch step := random.IntN(20); {
		case step < 5:
			added := source.addBurst(groups[random.IntN(2)])
			added.IsOrder, added.IsInProgress, added.IsComplete = random.IntN(2) == 0, random.IntN(4) == 0, random.IntN(3) > 0
			if random.IntN(2) == 0 {
				added.answer.Outcome = receipt.OutcomeOffline
			}
		case step < 8 && burst.IsOrder:
			burst.answer.AcknowledgedAt = source.clock
		case step < 9 && burst.answer.Outcome == receipt.OutcomeOffline:
			burst.answer.Outcome = receipt.OutcomeReplayed
		case step < 11 && !burst.IsComplete:
			burst.Frames, burst.FrameCount, burst.IsComplete = append(burst.Frames, []byte("end")), burst.FrameCount+1, true
		case step < 12:
			burst.IsInProgress = false
		case step < 13:
			burst.expiresAfterSearch = true
		case step < 14 && random.IntN(3) == 0: // Another overlay issues the same tokens.
			source.bursts, source.tokens = nil, map[string]uint64{}
		default:
			search := query.Request{Group: []string{"", "north", "south"}[random.IntN(3)]}
			search.From = source.clock.Add(-time.Duration(random.IntN(8)) * time.Second)
			ctx, cancel := context.WithCancel(t.Context())
			fault := random.IntN(8)
			if source.isSearchDown, source.isFetchDown, source.onFetch = fault == 0, fault == 1, nil; fault == 2 {
				source.onFetch = cancel
			}
			summary, err := source.runExport(ctx, path, Filter{Groups: []string{search.Group}, From: search.From})
			cancel()
			for _, burst := range source.bursts {
				requested[burst] = requested[burst] || burst.matches(search)
			}
			if fault < 3 {
				continue
			}
			require.NoError(t, err)
			if !slices.ContainsFunc(source.bursts, func(burst *modelBurst) bool { return burst.isExpired }) {
				require.Zero(t, summary.FailureCount)
			}
			checkDirectory(t, source, path, requested, savedAudio)
		}
	}
}

// checkDirectory requires the present audio and answer of every requested burst, and all audio that was ever saved.
func checkDirectory(t *testing.T, source *modelSource, path string, requested map[*modelBurst]bool, savedAudio map[*modelBurst]string) {
	index, heard := readRows(t, path, IndexName, "started_at"), readRows(t, path, heardName, "file")
	for _, burst := range source.bursts {
		row := index[formatTime(burst.StartedAt)]
		if !requested[burst] || burst.IsInProgress {
			continue
		}
		if burst.isExpired {
			isExplained := row["error"] != "" || strings.Contains(readFile(t, path, IndexName), "expired")
			require.True(t, row["file"] != "" || isExplained, "the index is silent about %v", burst.Entry)
			continue
		}
		require.NotEmpty(t, row["file"], "the index lacks %v", burst.Entry)
		require.Empty(t, row["error"])
		savedAudio[burst] = string(slices.Concat(burst.Frames...))
		require.Equal(t, savedAudio[burst], readFile(t, path, row["file"]))
		require.EqualValues(t, burst.answer.Outcome, heard[row["file"]]["outcome"])
		require.Equal(t, formatTime(burst.answer.AcknowledgedAt), heard[row["file"]]["acknowledged_at"])
	}
	for burst, audio := range savedAudio {
		file := index[formatTime(burst.StartedAt)]["file"]
		require.True(t, strings.HasPrefix(readFile(t, path, file), audio), "%s was overwritten", file)
		require.NotEmpty(t, heard[file])
	}
}

func TestPeriodicExportIsSilentAboutTheExpiryOfSavedBursts(t *testing.T) {
	source, path := newModelSource(), t.TempDir()
	filter := Filter{From: source.clock}
	for range 3 {
		burst := source.addBurst("north")
		source.requireExport(t, path, filter)
		burst.expiresAfterSearch = true
		for range 2 {
			summary := source.requireExport(t, path, filter)
			assert.Empty(t, summary.Warnings)
			assert.Zero(t, summary.EarlierFailureCount)
		}
	}
	assert.Len(t, readRows(t, path, IndexName, "error"), 1, "every error is empty")

	source.addBurst("north").isExpired = true
	for _, path := range []string{path, t.TempDir()} {
		assert.Equal(t, []string{expiredNotice}, source.requireExport(t, path, filter).Warnings)
		assert.Contains(t, readFile(t, path, IndexName), expiredNotice)
	}
}

func TestExportOfAPastPeriodWaitsForItsBurst(t *testing.T) {
	source, path := newModelSource(), t.TempDir()
	burst := source.addBurst("north")
	burst.IsInProgress, source.onSearch = true, func() { burst.IsInProgress = false }
	assert.Equal(t, 1, source.requireExport(t, path, Filter{To: source.clock}).FetchedCount)
}

func TestZIPNamesEveryOmission(t *testing.T) {
	source := newModelSource()
	filter := Filter{From: source.clock}
	source.addBurst("north").isExpired, source.addBurst("north").IsInProgress, source.omitsCalls = true, true, true
	selection, err := Select(source, filter)
	require.NoError(t, err)
	var archive strings.Builder // Its files are not compressed.
	require.NoError(t, selection.WriteZIP(t.Context(), source, &archive))
	for _, notice := range []string{expiredNotice, inProgressFailure, callsNotice} {
		assert.Contains(t, archive.String(), notice)
	}
}

func TestDirectoryOf7d72c679KeepsItsRowsAndItsFailedExport(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, os.DirFS("testdata/7d72c679")))
	_, indexErrors := newOutageSource().exportFilter(t, path, depotFilter)
	assert.Equal(t, []string{overwrittenFailure}, indexErrors)
	heard := readFile(t, path, heardName)
	for _, row := range []string{",north,1,bob,,offline,", ",reused,1,bob,,live,", ",lines,1,bob,,live,"} {
		assert.Contains(t, heard, row)
	}
	for line := range slices.Chunk(strings.Fields(readFile(t, path, checksumsName)), 2) {
		assert.Equal(t, line[0], computeChecksum([]byte(readFile(t, path, line[1]))))
	}
}
