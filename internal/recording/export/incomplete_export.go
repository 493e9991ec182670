package export

import (
	"slices"
	"strings"
	"time"

	"ringtalk/internal/recording/query"
)

// maxClockOffset is how far the servers' clocks, which date the bursts, may be from the local one.
const maxClockOffset = 5 * time.Minute

// unfinishedFailure is stored before an export fetches anything, and remains if it does not reach its end.
const unfinishedFailure = "recordings may be absent, because an export did not finish"

// silentSitePrefix starts a SearchFailure that later exports repeat until the site answers. Like a burst in progress, it
// fails only the export of a period that has ended.
const silentSitePrefix = "bursts of a fallback group may be absent until a later export reaches its site: "

// No repetition can resolve these values of SearchFailure.
const (
	expiredFailure = "recordings may be absent, because some expired while their servers did not answer"
	lostFailure    = "recordings may be absent, because both of their servers may have been lost"
	expiredNotice  = "recordings that may have matched have expired, and are absent"
	callsNotice    = "the private calls of other handsets are omitted, because only an operator may export them"
)

// incompleteExport is an export that had failures, or bursts in progress. Later exports into its directory repeat it
// until it has none.
type incompleteExport struct {
	Filter Filter `json:"filter"`
	// SearchFailure is empty if the search listed every recording.
	SearchFailure string `json:"search_error,omitempty"`
	// FailedAt is the time of the first of the consecutive searches with a SearchFailure.
	FailedAt time.Time `json:"failed_at,omitzero"`

	// entries is the result of the current run's search. isUnverified means that a later run must search again.
	entries      []query.Entry
	isUnverified bool
}

// isWarning reports whether e describes a limit of the servers' data, which fails no export.
func (e incompleteExport) isWarning() bool {
	return e.awaitsSite() || slices.Contains([]string{lostFailure, expiredNotice, callsNotice}, e.SearchFailure)
}

func (e incompleteExport) awaitsSite() bool {
	return strings.HasPrefix(e.SearchFailure, silentSitePrefix)
}

// closePeriod sets a missing To, so that a repetition does not select all later bursts.
func (f Filter) closePeriod() Filter {
	if f.To.IsZero() {
		f.To = selectLaterTime(f.From, time.Now()).Add(maxClockOffset)
	}
	return f
}

func newUnfinishedExport(filter Filter) incompleteExport {
	return incompleteExport{Filter: filter.closePeriod(), SearchFailure: unfinishedFailure, FailedAt: time.Now().UTC()}
}

// listExports returns the export of s, and then one for each other cause of absent recordings except their expiry.
func (s Selection) listExports() []incompleteExport {
	filter := s.filter.closePeriod()
	exports := []incompleteExport{{Filter: filter, entries: s.Entries}}
	if len(s.UnreachableServers) > 1 {
		exports[0].FailedAt = time.Now().UTC()
		exports[0].SearchFailure = "recordings may be absent, because these servers did not answer: " +
			strings.Join(s.UnreachableServers, " ")
	} else if len(s.unreachableSites) > 0 {
		exports[0].FailedAt, exports[0].SearchFailure = time.Now().UTC(), silentSitePrefix+s.unreachableSites.FormatNames()
	}
	if s.omitsCalls {
		exports = append(exports, incompleteExport{Filter: filter, SearchFailure: callsNotice})
	}
	if count := len(s.inProgress); count > 0 {
		pending := incompleteExport{Filter: filter, isUnverified: true}
		pending.Filter.From, pending.Filter.To = s.inProgress[0].StartedAt, s.inProgress[count-1].StartedAt
		exports = append(exports, pending)
	}
	if !s.LostBefore.IsZero() {
		filter.To = slices.MinFunc([]time.Time{filter.To, s.LostBefore}, time.Time.Compare)
		exports = append(exports, incompleteExport{Filter: filter, SearchFailure: lostFailure})
	}
	return exports
}

// listExportsWithExpiry also names the bursts that expired before s, unless an export of saved had fetched them.
func (s Selection) listExportsWithExpiry(source Source, saved savedPeriods) []incompleteExport {
	exports := s.listExports()
	// A period without a start always ends at the retention.
	if (len(s.Entries) == 0 || !s.filter.From.IsZero()) && !saved.findUnsavedExpiry(source, s).IsZero() {
		exports = append(exports, incompleteExport{Filter: exports[0].Filter, SearchFailure: expiredNotice})
	}
	return exports
}

// repeatSearch returns e with a new search result. If the search returns an error, the earlier failure remains. If a
// recording that the failed search omitted may have expired since, a further element has expiredFailure.
func (e incompleteExport) repeatSearch(source Source, saved savedPeriods) []incompleteExport {
	if e.SearchFailure == expiredFailure || e.isWarning() && !e.awaitsSite() {
		return []incompleteExport{e}
	}
	selection, err := selectRecordings(source, e.Filter, true)
	if e.isUnverified = err != nil; e.isUnverified {
		return []incompleteExport{e}
	}
	exports := selection.listExports()
	switch {
	case e.SearchFailure == "" || e.awaitsSite():
	case exports[0].SearchFailure != "" && !exports[0].awaitsSite():
		exports[0].FailedAt = e.FailedAt
	default:
		if expiry := saved.findUnsavedExpiry(source, selection); !expiry.IsZero() && expiry.After(e.FailedAt.Add(-maxClockOffset)) {
			return append(exports, incompleteExport{Filter: e.Filter, SearchFailure: expiredFailure})
		}
	}
	return exports
}

// overlaps reports whether two closed filters have the same names and a common instant.
func (f Filter) overlaps(other Filter) bool {
	return slices.Equal(f.Groups, other.Groups) && slices.Equal(f.Talkers, other.Talkers) &&
		!f.From.After(other.To) && !other.From.After(f.To)
}

func (f *Filter) extendPeriod(other Filter) {
	bounds := []time.Time{f.From, f.To, other.From, other.To}
	f.From, f.To = slices.MinFunc(bounds, time.Time.Compare), slices.MaxFunc(bounds, time.Time.Compare)
}

// appendIncompleteExport merges overlapping periods, so that periodic exports during an outage leave one to repeat.
func appendIncompleteExport(exports []incompleteExport, added incompleteExport) []incompleteExport {
	for index := range exports {
		if export := &exports[index]; export.Filter.overlaps(added.Filter) && export.SearchFailure == added.SearchFailure {
			if export.Filter.extendPeriod(added.Filter); added.FailedAt.Before(export.FailedAt) {
				export.FailedAt = added.FailedAt
			}
			return exports
		}
	}
	return append(exports, added)
}

// countFailures returns the number of the index's errors that concern export, without the warnings.
func (d *outputDirectory) countFailures(export incompleteExport) (failureCount int) {
	if export.SearchFailure != "" && !export.isWarning() {
		failureCount++
	}
	for _, entry := range export.entries {
		if d.getOrAddItem(entry).hasFailed() {
			failureCount++
		}
	}
	return failureCount
}

// saveExportList makes those of exports that are not known to be complete the manifest's list, durably.
func (d *outputDirectory) saveExportList(exports []incompleteExport) error {
	d.IncompleteExports = []incompleteExport{}
	for _, export := range exports {
		if export.isUnverified || export.isWarning() || d.countFailures(export) > 0 {
			d.IncompleteExports = appendIncompleteExport(d.IncompleteExports, export)
		}
	}
	if err := d.appendLine(d.exportList); err != nil {
		return err
	}
	return d.manifest.Sync()
}

// saveUnfinishedExport adds an export of filter to the manifest's list.
func (d *outputDirectory) saveUnfinishedExport(filter Filter) error {
	exports := append(slices.Clone(d.IncompleteExports), newUnfinishedExport(filter))
	for index := range exports {
		exports[index].isUnverified = true
	}
	return d.saveExportList(exports)
}
