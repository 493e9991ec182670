package admission

import "ringtalk/internal/base/wire"

const (
	// datagramsPerStream is about what one listener stream costs per second. The overhead corrects any error.
	datagramsPerStream = 20
	// An entry expires after maxSilentSampleCount samples without frames. That outlasts the time from a reservation to
	// the first frames of a talker on a slow link.
	maxSilentSampleCount = 4
	// A burst's request, its grant and the acknowledgements of its first frames fall into startSampleCount samples.
	startSampleCount = 2
)

// Stream describes a group whose frames have reached this server during a sample.
type Stream struct {
	Group wire.ID
	// ListenerCount is the mean number of handsets to which each frame was sent. In the first sample of a burst,
	// IsMeasured is false, and it is the number of subscribers.
	ListenerCount        int
	IsMeasured, HasEnded bool
}

// ledger has an entry for each burst that this server carries or has reserved. A burst counts from its reservation to
// its end, whatever delays its frames. One without a reservation counts once it is sustained, because after any delay
// talkers briefly send through a second server as well. The zero value is empty.
type ledger struct {
	entries map[wire.ID]*ledgerEntry
	// rate is the sum of the entries that count, and startingRate that of the recent reservations. Both are in
	// datagrams per second, and are integers so that the order of the sum does not matter.
	rate, startingRate int
	// maxRate and maxStartingRate are their largest terms.
	maxRate, maxStartingRate int
}

type ledgerEntry struct {
	rate                           int
	sampleCount, silentSampleCount int
	isReserved, hasStarted         bool
}

func (e *ledgerEntry) getCountedRate() int {
	if e.isReserved || e.sampleCount >= sustainedSampleCount {
		return e.rate
	}
	return 0
}

func (e *ledgerEntry) getStartingRate() int {
	if e.isReserved && e.sampleCount < startSampleCount {
		return e.rate
	}
	return 0
}

func (l *ledger) getOrCreateEntry(group wire.ID) *ledgerEntry {
	if l.entries == nil {
		l.entries = map[wire.ID]*ledgerEntry{}
	}
	if l.entries[group] == nil {
		l.entries[group] = &ledgerEntry{}
	}
	return l.entries[group]
}

// reserve replaces the group's earlier burst.
func (l *ledger) reserve(group wire.ID, datagramRate int) {
	entry := l.getOrCreateEntry(group)
	l.rate += datagramRate - entry.getCountedRate()
	l.startingRate += datagramRate - entry.getStartingRate()
	l.maxRate, l.maxStartingRate = max(l.maxRate, datagramRate), max(l.maxStartingRate, datagramRate)
	*entry = ledgerEntry{rate: datagramRate, isReserved: true}
}

// addSample counts every stream at once if hasBacklog, since the link then has no room even for a brief one.
func (l *ledger) addSample(streams []Stream, hasBacklog bool) {
	for _, entry := range l.entries {
		entry.sampleCount++
		entry.silentSampleCount++
	}
	for _, stream := range streams {
		switch entry := l.getOrCreateEntry(stream.Group); {
		case !stream.HasEnded:
			entry.hasStarted, entry.silentSampleCount, entry.sampleCount = true, 0, max(entry.sampleCount, 1)
			if hasBacklog && !entry.isReserved {
				entry.sampleCount = max(entry.sampleCount, sustainedSampleCount)
			}
			if stream.IsMeasured || !entry.isReserved {
				entry.rate = stream.ListenerCount * datagramsPerStream
			}
		case entry.hasStarted || !entry.isReserved: // Otherwise the reservation is that of the group's next burst.
			delete(l.entries, stream.Group)
		}
	}
	l.rate, l.startingRate, l.maxRate, l.maxStartingRate = 0, 0, 0, 0
	for group, entry := range l.entries {
		wasBrief := !entry.isReserved && entry.silentSampleCount > 0 && entry.sampleCount <= sustainedSampleCount
		if wasBrief || entry.silentSampleCount > maxSilentSampleCount {
			delete(l.entries, group)
			continue
		}
		l.rate += entry.getCountedRate()
		l.startingRate += entry.getStartingRate()
		l.maxRate, l.maxStartingRate = max(l.maxRate, entry.getCountedRate()), max(l.maxStartingRate, entry.getStartingRate())
	}
}
