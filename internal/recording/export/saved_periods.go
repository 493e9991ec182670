package export

import (
	"slices"
	"time"
)

// maxSavedPeriodCount bounds savedPeriods. Forgetting one can only cause a needless warning.
const maxSavedPeriodCount = 16

// savedPeriods has closed filters, of which the directory's index has every burst or a warning. The last is the latest.
type savedPeriods []Filter

// addSelection returns p with the part of s in which no further burst can appear.
func (p savedPeriods) addSelection(s Selection) savedPeriods {
	added := s.filter
	if added.To.IsZero() || time.Since(added.To) < maxClockOffset {
		// Only the start of a burst is a time of the servers' clocks.
		if len(s.Entries) == 0 {
			return p
		}
		if latest := s.Entries[len(s.Entries)-1].StartedAt; added.To.IsZero() || latest.Before(added.To) {
			added.To = latest
		}
	}
	if len(s.inProgress) > 0 && !added.To.Before(s.inProgress[0].StartedAt) {
		added.To = s.inProgress[0].StartedAt.Add(-time.Millisecond)
	}
	var periods savedPeriods
	for _, period := range p {
		if period.overlaps(added) {
			added.extendPeriod(period)
		} else {
			periods = append(periods, period)
		}
	}
	return append(periods[max(len(periods)+1-maxSavedPeriodCount, 0):], added)
}

// findUnsavedExpiry returns the latest expiry of a burst that may have matched s and is outside p, or zero.
func (p savedPeriods) findUnsavedExpiry(source Source, s Selection) time.Time {
	includesAll := func(saved, selected []string) bool {
		isAbsent := func(name string) bool { return !slices.Contains(saved, name) }
		return len(saved) == 0 || len(selected) > 0 && !slices.ContainsFunc(selected, isAbsent)
	}
	remainder := s.filter
	for _, period := range slices.SortedFunc(slices.Values(p), func(a, b Filter) int { return a.From.Compare(b.From) }) {
		if includesAll(period.Groups, remainder.Groups) && includesAll(period.Talkers, remainder.Talkers) &&
			!period.From.After(remainder.From) && !period.To.Before(remainder.From) {
			remainder.From = period.To.Add(time.Millisecond)
		}
	}
	if s.latestExpiry.IsZero() || remainder.From.Equal(s.filter.From) {
		return s.latestExpiry
	}
	if !remainder.To.IsZero() && remainder.To.Before(remainder.From) {
		return time.Time{}
	}
	unsaved, err := selectRecordings(source, remainder, true)
	if err != nil {
		return s.latestExpiry
	}
	return unsaved.latestExpiry
}
