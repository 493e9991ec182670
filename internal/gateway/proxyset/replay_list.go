package proxyset

import "slices"

// maxMissedBursts is how many missed bursts a ReplayList remembers.
const maxMissedBursts = 100

// BurstID identifies a burst. The zero value means none.
type BurstID struct {
	Group string
	Token uint64
}

// ReplayList decides what a user who has only one replay key hears next.
type ReplayList struct {
	// Latest is the last burst that was received live.
	Latest BurstID
	missed []BurstID
}

// AddMissed takes the burst of an EventBurstMissed, and reports whether it was not listed yet.
func (l *ReplayList) AddMissed(burst BurstID) (isNew bool) {
	if isNew = !slices.Contains(l.missed, burst); isNew {
		l.missed = append(l.missed, burst)
		l.missed = l.missed[max(len(l.missed)-maxMissedBursts, 0):]
	}
	return isNew
}

// CountMissed returns the number of missed bursts that TakeNext has not returned.
func (l *ReplayList) CountMissed() int { return len(l.missed) }

// TakeNext removes and returns the oldest missed burst, or else returns Latest.
func (l *ReplayList) TakeNext() (burst BurstID, isFound bool) {
	if burst = l.Latest; len(l.missed) > 0 {
		burst, l.missed = l.missed[0], l.missed[1:]
	}
	return burst, burst != BurstID{}
}
