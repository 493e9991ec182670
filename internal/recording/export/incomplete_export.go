package export

import (
	"slices"
	"strings"
	"time"

	"ringtalk/internal/recording/query"
)

// maxClockOffset is how far the servers' clocks, which date the bursts, may be from the local one.
const maxClockOffset = 5 * time.Minute

// No repetition can resolve these values of SearchFailure.
const (
	expiredFailure = "recordings may be absent, because some expired while their servers did not answer"
	lostFailure    = "recordings may be absent, because both of their servers may have been lost"
)

// incompleteExport is an export that had failures. Later exports into its directory repeat it until it has none.
type incompleteExport struct {
	Filter Filter `json:"filter"`
	// SearchFailure is empty if the search listed every recording.
	SearchFailure string `json:"search_error,omitempty"`
	// FailedAt is the time of the first of the consecutive searches with a SearchFailure.
	FailedAt time.Time `json:"failed_at,omitzero"`

	// entries is the result of the current run's search, unless that returned an error and isUnverified is set.
	entries      []query.Entry
	isUnverified bool
}

// newIncompleteExport closes an open period, so that a repetition does not select all later bursts.
func newIncompleteExport(selection Selection) incompleteExport {
	export := incompleteExport{Filter: selection.filter, entries: selection.Entries}
	if export.Filter.To.IsZero() {
		export.Filter.To = selectLaterTime(export.Filter.From, time.Now()).Add(maxClockOffset)
	}
	if len(selection.UnreachableServers) > 1 {
		export.FailedAt = time.Now().UTC()
		export.SearchFailure = "recordings may be absent, because these servers did not answer: " +
			strings.Join(selection.UnreachableServers, " ")
	}
	return export
}

// listExports returns the export of s, and then one for the period in which recordings may have been lost, if any.
func (s Selection) listExports() []incompleteExport {
	exports := []incompleteExport{newIncompleteExport(s)}
	if !s.LostBefore.IsZero() {
		lost := incompleteExport{Filter: exports[0].Filter, SearchFailure: lostFailure}
		lost.Filter.To = slices.MinFunc([]time.Time{lost.Filter.To, s.LostBefore}, time.Time.Compare)
		exports = append(exports, lost)
	}
	return exports
}

// repeatSearch returns e with a new search result. If the search returns an error, the earlier failure remains. If a
// recording that the failed search omitted may have expired since, a further element has expiredFailure.
func (e incompleteExport) repeatSearch(source Source) []incompleteExport {
	if e.SearchFailure == expiredFailure || e.SearchFailure == lostFailure {
		return []incompleteExport{e}
	}
	selection, err := selectRecordings(source, e.Filter, true)
	if e.isUnverified = err != nil; e.isUnverified {
		return []incompleteExport{e}
	}
	exports := selection.listExports()
	switch {
	case e.SearchFailure == "":
	case exports[0].SearchFailure != "":
		exports[0].FailedAt = e.FailedAt
	case !selection.latestExpiry.IsZero() && selection.latestExpiry.After(e.FailedAt.Add(-maxClockOffset)):
		return append(exports, incompleteExport{Filter: e.Filter, SearchFailure: expiredFailure})
	}
	return exports
}

// appendIncompleteExport merges overlapping periods, so that periodic exports during an outage leave one to repeat.
func appendIncompleteExport(exports []incompleteExport, added incompleteExport) []incompleteExport {
	for index := range exports {
		a, b := &exports[index].Filter, added.Filter
		if slices.Equal(a.Groups, b.Groups) && slices.Equal(a.Talkers, b.Talkers) &&
			!a.From.After(b.To) && !b.From.After(a.To) && exports[index].SearchFailure == added.SearchFailure {
			bounds := []time.Time{a.From, a.To, b.From, b.To}
			a.From, a.To = slices.MinFunc(bounds, time.Time.Compare), slices.MaxFunc(bounds, time.Time.Compare)
			if added.FailedAt.Before(exports[index].FailedAt) {
				exports[index].FailedAt = added.FailedAt
			}
			return exports
		}
	}
	return append(exports, added)
}

// countFailures returns the number of the index's errors that concern export.
func (d *outputDirectory) countFailures(export incompleteExport) (failureCount int) {
	if export.SearchFailure != "" {
		failureCount++
	}
	for _, entry := range export.entries {
		if d.getOrAddItem(entry).Failure != "" {
			failureCount++
		}
	}
	return failureCount
}

// saveIncompleteExports replaces the manifest's list with those of exports that are not known to be complete.
func (d *outputDirectory) saveIncompleteExports(exports []incompleteExport) error {
	remaining := []incompleteExport{}
	for _, export := range exports {
		if export.isUnverified || d.countFailures(export) > 0 {
			remaining = appendIncompleteExport(remaining, export)
		}
	}
	if len(remaining) == 0 && len(d.incompleteExports) == 0 {
		return nil
	}
	return d.appendLine(exportList{remaining})
}
