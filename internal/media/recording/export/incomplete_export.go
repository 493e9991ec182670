package export

import (
	"slices"
	"strings"
	"time"

	"ringtalk/internal/media/recording"
)

// maxClockOffset is how far the servers' clocks, which date the bursts, may be ahead of the local one.
const maxClockOffset = 5 * time.Minute

// incompleteExport is an export that had failures. Later exports into its directory repeat it until it has none.
type incompleteExport struct {
	Filter Filter `json:"filter"`
	// SearchFailure is empty if the search listed every recording.
	SearchFailure string `json:"search_error,omitempty"`

	// entries is the result of the current run's search, unless that returned an error and isUnverified is set.
	entries      []recording.Entry
	isUnverified bool
}

// newIncompleteExport closes an open period, so that a repetition does not select all later bursts.
func newIncompleteExport(selection Selection) incompleteExport {
	export := incompleteExport{Filter: selection.filter, entries: selection.Entries}
	if export.Filter.To.IsZero() {
		export.Filter.To = slices.MaxFunc([]time.Time{export.Filter.From, time.Now()}, time.Time.Compare).Add(maxClockOffset)
	}
	if len(selection.UnreachableServers) > 1 {
		export.SearchFailure = "recordings may be absent, because these servers did not answer: " +
			strings.Join(selection.UnreachableServers, " ")
	}
	return export
}

// repeatSearch returns e with a new search result. If the search returns an error, the earlier failure remains.
func (e incompleteExport) repeatSearch(source Source) incompleteExport {
	selection, err := selectRecordings(source, e.Filter, true)
	if e.isUnverified = err != nil; e.isUnverified {
		return e
	}
	return newIncompleteExport(selection)
}

// appendIncompleteExport merges overlapping periods, so that periodic exports during an outage leave one to repeat.
func appendIncompleteExport(exports []incompleteExport, added incompleteExport) []incompleteExport {
	for index := range exports {
		a, b := &exports[index].Filter, added.Filter
		if slices.Equal(a.Groups, b.Groups) && slices.Equal(a.Talkers, b.Talkers) &&
			!a.From.After(b.To) && !b.From.After(a.To) && exports[index].SearchFailure == added.SearchFailure {
			bounds := []time.Time{a.From, a.To, b.From, b.To}
			a.From, a.To = slices.MinFunc(bounds, time.Time.Compare), slices.MaxFunc(bounds, time.Time.Compare)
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
