package export

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

// MaxRecordingCount bounds one export, whose list is held in memory.
const MaxRecordingCount = 100_000

// An export of a period that has ended waits for the bursts that began in it.
const (
	burstPollInterval = 500 * time.Millisecond
	burstWaitTimeout  = 5 * time.Minute
)

// Source is a cluster's recordings. It must be safe for concurrent use.
type Source interface {
	Search(search query.Request) (query.Page, error)
	Fetch(group string, token uint64) (query.Recording, error)
	FetchDeliveries(group string, token uint64) ([]receipt.Delivery, error)
}

// Filter selects the recordings of any of Groups by any of Talkers. A zero field selects all.
type Filter struct {
	Groups  []string `json:"groups,omitempty"`
	Talkers []string `json:"talkers,omitempty"`
	// From and To are those of query.Request.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

func (f Filter) formatConditions() string {
	var conditions []string
	addConditions := func(name string, values ...string) {
		for _, value := range values {
			if value != "" {
				conditions = append(conditions, name+" "+value)
			}
		}
	}
	addConditions("group", f.Groups...)
	addConditions("talker", f.Talkers...)
	addConditions("from", formatTime(f.From))
	addConditions("to", formatTime(f.To))
	return strings.Join(conditions, ", ")
}

// listQueries returns one query for each pair of a group and a talker.
func (f Filter) listQueries() (queries []query.Request) {
	listValues := func(names []string) []string {
		names = slices.DeleteFunc(sortUnique(names), func(name string) bool { return name == "" })
		if len(names) == 0 {
			return []string{""}
		}
		return names
	}
	for _, group := range listValues(f.Groups) {
		for _, talker := range listValues(f.Talkers) {
			queries = append(queries, query.Request{Group: group, Talker: talker, From: f.From, To: f.To})
		}
	}
	return queries
}

func sortUnique(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func selectLaterTime(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func getPosition(entry query.Entry) []byte {
	return archive.EncodePosition(entry.StartedAt.UnixMilli(), wire.GroupID(entry.Group), entry.Token)
}

func compareEntries(a, b query.Entry) int {
	if order := a.StartedAt.Compare(b.StartedAt); order != 0 {
		return order
	}
	return bytes.Compare(getPosition(a), getPosition(b))
}

// SearchPage returns one page of the recordings that match filter. limit and cursor are as in query.Request.
func SearchPage(source Source, filter Filter, limit int, cursor string) (query.Page, error) {
	merged, hasMore := query.Page{Recordings: []query.Entry{}, UnreachableServers: []string{}}, false
	for _, search := range filter.listQueries() {
		search.Limit, search.Cursor = cmp.Or(limit, query.DefaultSearchLimit), cursor
		page, err := source.Search(search)
		if err != nil {
			return query.Page{}, err
		}
		entries := append(slices.Clip(merged.Recordings), page.Recordings...) // Not nil, which is null in JSON.
		slices.SortFunc(entries, func(a, b query.Entry) int { return compareEntries(b, a) })
		entries = slices.CompactFunc(entries, func(a, b query.Entry) bool { return compareEntries(a, b) == 0 })
		hasMore = hasMore || page.NextCursor != "" || len(entries) > search.Limit
		merged.Recordings = entries[:min(len(entries), search.Limit)]
		merged.UnreachableServers = append(merged.UnreachableServers, page.UnreachableServers...)
		merged.UnreachableSites = merged.UnreachableSites.Merge(page.UnreachableSites)
		merged.UnstoredRecordings = append(merged.UnstoredRecordings, page.UnstoredRecordings...)
		merged.OmitsCalls = merged.OmitsCalls || page.OmitsCalls
		merged.LatestExpiry = selectLaterTime(merged.LatestExpiry, page.LatestExpiry)
		merged.LostBefore = selectLaterTime(merged.LostBefore, page.LostBefore)
	}
	slices.Sort(merged.UnreachableServers)
	merged.UnreachableServers = slices.Compact(merged.UnreachableServers)
	if count := len(merged.Recordings); hasMore && count > 0 {
		merged.NextCursor = hex.EncodeToString(getPosition(merged.Recordings[count-1]))
	}
	return merged, nil
}

// Selection is the list of an export.
type Selection struct {
	// Entries is ordered oldest first.
	Entries []query.Entry
	// UnreachableServers did not answer some search. If there are two or more, Entries may be incomplete.
	UnreachableServers []string
	// LostBefore is that of query.Page.
	LostBefore time.Time

	filter           Filter
	latestExpiry     time.Time
	omitsCalls       bool
	unreachableSites query.SilentSites
	// inProgress has the bursts that match and have not ended, oldest first. Entries lacks them.
	inProgress []query.Entry
}

// Select returns every recording that matches filter.
func Select(source Source, filter Filter) (Selection, error) {
	return selectRecordings(source, filter, false)
}

// selectRecordings skips the checks of filter if isRepetition is set: a name may have been deleted since, and merged
// periods may exceed MaxRecordingCount.
func selectRecordings(source Source, filter Filter, isRepetition bool) (Selection, error) {
	selection := Selection{filter: filter}
	var unstored []query.Entry
	for _, search := range filter.listQueries() {
		for isLastPage := false; !isLastPage; {
			search.Limit = query.MaxSearchLimit
			page, err := source.Search(search)
			if isRepetition && getStatus(err) == http.StatusNotFound {
				selection.latestExpiry = time.Now() // The answer does not say when the name's last recording expired.
				break
			}
			if err != nil {
				return Selection{}, err
			}
			selection.Entries = append(selection.Entries, page.Recordings...)
			if !isRepetition && len(selection.Entries) > MaxRecordingCount {
				message := fmt.Sprintf("more than %d recordings match; export a shorter period", MaxRecordingCount)
				return Selection{}, &apierror.Error{Code: apierror.CodeInvalid, Message: message}
			}
			selection.UnreachableServers = sortUnique(append(selection.UnreachableServers, page.UnreachableServers...))
			selection.unreachableSites = selection.unreachableSites.Merge(page.UnreachableSites)
			unstored, selection.omitsCalls = append(unstored, page.UnstoredRecordings...), selection.omitsCalls || page.OmitsCalls
			selection.latestExpiry = selectLaterTime(selection.latestExpiry, page.LatestExpiry)
			selection.LostBefore = selectLaterTime(selection.LostBefore, page.LostBefore)
			search.Cursor, isLastPage = page.NextCursor, page.NextCursor == ""
		}
	}
	// The copies of a burst from protocol version 1 differ in their start time, so it can be on two pages.
	entries := removeDuplicateEntries(append(selection.Entries, unstored...))
	slices.SortFunc(entries, compareEntries)
	selection.inProgress = slices.DeleteFunc(slices.Clone(entries), func(entry query.Entry) bool { return !entry.IsInProgress })
	selection.Entries = slices.DeleteFunc(entries, func(entry query.Entry) bool { return entry.IsInProgress })
	return selection, nil
}

// hasEnded reports whether the period of f is in the past.
func (f Filter) hasEnded() bool { return !f.To.IsZero() && f.To.Before(time.Now()) }

// waitForBursts returns s once none of its bursts is in progress, or burstWaitTimeout has passed. It does not wait in a
// period that continues, since that always has further bursts.
func (s Selection) waitForBursts(ctx context.Context, source Source) Selection {
	ctx, cancel := context.WithTimeout(ctx, burstWaitTimeout)
	defer cancel()
	for len(s.inProgress) > 0 && s.filter.hasEnded() && clock.Sleep(ctx, burstPollInterval) {
		remainder := s.filter
		remainder.From = s.inProgress[0].StartedAt
		later, err := selectRecordings(source, remainder, true)
		if err != nil {
			break
		}
		s.Entries, s.inProgress = removeDuplicateEntries(slices.Concat(later.Entries, s.Entries)), later.inProgress
		s.UnreachableServers = sortUnique(slices.Concat(s.UnreachableServers, later.UnreachableServers))
		s.unreachableSites = s.unreachableSites.Merge(later.unreachableSites)
		slices.SortFunc(s.Entries, compareEntries)
	}
	return s
}

// removeDuplicateEntries keeps the first entry of each burst of one overlay.
func removeDuplicateEntries(entries []query.Entry) []query.Entry {
	isSelected := map[burstKey]bool{}
	return slices.DeleteFunc(entries, func(entry query.Entry) (isRepeated bool) {
		key := burstKey{group: entry.Group, token: entry.Token}
		isRepeated, isSelected[key] = isSelected[key], true
		return isRepeated
	})
}
