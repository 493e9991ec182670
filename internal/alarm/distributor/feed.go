package distributor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// maxRecordBytes keeps an update within one datagram. A record has recordOverheadBytes of framing.
	maxRecordBytes      = transport.MaxUnfragmentedSize - 32
	recordOverheadBytes = 3
	// maxFlightCount bounds the unconfirmed updates. The backlog may use half, so that it delays no change.
	maxFlightCount = 32
	// backlogAge is how long after its resolution an alarm is still sent to a new peer. A server pulls older ones.
	// For that long after a server has learned of the resolution, or has started, its date may be maxClockError older.
	backlogAge    = time.Hour
	maxClockError = clock.Day
	// immediateInterval is the least time between two transmissions of changes.
	immediateInterval = 10 * time.Millisecond
	// retryMargin is added to 1.5 round trips. The timeout doubles from the third attempt, or after promptDuration.
	retryMargin      = 30 * time.Millisecond
	maxRetryInterval = time.Second
	// The copies of an overdue update are minCopyInterval apart, and use at most 64 kbit/s.
	minCopyInterval = 40 * time.Millisecond
	copyTimePerByte = 125 * time.Microsecond
	// From the second timeout on, copyProbeCount datagrams of probeSize bytes precede each copy.
	copyProbeCount = 12
	probeSize      = 64
)

// recipient is the other end of a feed.
type recipient interface {
	sendUpdate(update *wire.AlarmUpdate)
	getRoundTripTime() time.Duration
	// getBatchInterval returns the least time between two transmissions of changes.
	getBatchInterval() time.Duration
	// needsChange reports whether the latest change of changed may be unknown to the recipient.
	needsChange(changed *entry) bool
	// handleTimeout reports that the recipient has left retryCount transmissions unanswered.
	handleTimeout(retryCount int)
}

// flight is an unconfirmed update, with the changes whose index is in (after, last].
type flight struct {
	updateID    uint64
	after, last uint64
	isBacklog   bool
	sentAt      clock.Time
}

// feed delivers the table to one server or console reliably: each change, and as a backlog the
// records that existed when the feed started. A retransmission carries the current records, so a
// feed needs constant memory however long its recipient is unreachable.
type feed struct {
	service   *Service
	recipient recipient
	timer     *clock.Timer
	// runID is that of the recipient, or zero before it has answered.
	runID uint64
	// The changes after sentIndex, and the backlog from backlogIndex to backlogEnd, are still to be sent.
	sentIndex, backlogIndex, backlogEnd uint64
	// The unsent changes are sent at changesDueAt, but not before nextBatchAt.
	changesDueAt, nextBatchAt clock.Time
	flights                   []flight
	retryCount                int
	// unansweredSince is when the first of the retryCount transmissions was sent.
	unansweredSince clock.Time
	// promptDuration is how long the retransmissions continue before their timeout doubles.
	promptDuration time.Duration
	// sendProbe sends a datagram without content. It is required if promptDuration is not zero.
	sendProbe func()
	// nextCopyAt is the earliest time for the next copy of the latest update.
	nextCopyAt clock.Time
}

func newFeed(service *Service, target recipient) *feed {
	f := &feed{service: service, recipient: target}
	f.timer = service.env.Scheduler.NewTimer(f.transmit)
	f.restart()
	return f
}

// restart makes the whole table the backlog. The answer to the keepalive starts its transmission.
func (f *feed) restart() {
	lastIndex := f.service.table.lastIndex
	f.sentIndex, f.backlogIndex, f.backlogEnd, f.flights, f.retryCount = lastIndex, 0, lastIndex, nil, 0
	f.timer.ResetAfter(0)
}

// skipBacklog makes a new feed send only the changes after afterIndex.
func (f *feed) skipBacklog(afterIndex uint64) { f.sentIndex, f.backlogEnd = afterIndex, 0 }

// observeRun restarts the feed if the recipient has restarted.
func (f *feed) observeRun(runID uint64) {
	if f.runID != 0 && f.runID != runID {
		f.restart()
	}
	f.runID = runID
}

// isCurrent reports whether the recipient has confirmed the backlog.
func (f *feed) isCurrent() bool {
	isBacklogFlight := func(candidate flight) bool { return candidate.isBacklog }
	return f.runID != 0 && f.backlogIndex == f.backlogEnd && !slices.ContainsFunc(f.flights, isBacklogFlight)
}

// scheduleChanges sends the unsent changes after delay, unless they are due sooner.
func (f *feed) scheduleChanges(delay time.Duration) {
	f.changesDueAt = min(f.changesDueAt, f.service.env.Scheduler.Now().Add(delay))
	f.timer.ResetIfEarlier(max(f.changesDueAt, f.nextBatchAt))
}

// sendKeepalive sends an empty update, which is repeated like any other.
func (f *feed) sendKeepalive() {
	if len(f.flights) == 0 {
		f.startFlight(flight{}, nil)
		f.timer.ResetAfter(0)
	}
}

func (f *feed) handleReceipt(receipt *wire.AlarmReceipt) {
	f.observeRun(receipt.RunId)
	f.flights = slices.DeleteFunc(f.flights, func(sent flight) bool { return sent.updateID == receipt.UpdateId })
	f.retryCount = 0
	f.timer.ResetAfter(0)
}

func (f *feed) transmit() {
	now, lastIndex := f.service.env.Scheduler.Now(), f.service.table.lastIndex
	f.repeatOverdueFlights(now)
	if now >= max(f.changesDueAt, f.nextBatchAt) {
		flightCount := len(f.flights)
		for f.sentIndex < lastIndex && len(f.flights) < maxFlightCount {
			f.sentIndex = f.sendChanges(flight{after: f.sentIndex, last: lastIndex})
		}
		if len(f.flights) > flightCount {
			f.nextBatchAt = now.Add(f.recipient.getBatchInterval())
		}
	}
	if f.runID == 0 && len(f.flights) == 0 {
		f.startFlight(flight{}, nil)
	}
	for f.runID != 0 && f.backlogIndex < f.backlogEnd && len(f.flights) < maxFlightCount/2 {
		f.backlogIndex = f.sendChanges(flight{after: f.backlogIndex, last: f.backlogEnd, isBacklog: true})
	}
	if f.sentIndex == lastIndex {
		f.changesDueAt = clock.Never
	} else if len(f.flights) < maxFlightCount {
		f.timer.ResetIfEarlier(max(f.changesDueAt, f.nextBatchAt))
	}
	if len(f.flights) > 0 {
		f.timer.ResetIfEarlier(f.flights[0].sentAt.Add(f.getRetryTimeout()))
	}
	f.sendDueCopy(now)
}

// sendDueCopy repeats a sole overdue update between its timeouts, until promptDuration has passed. An idle recipient
// gets few other datagrams, so a run of losses would otherwise last for as many round trips.
func (f *feed) sendDueCopy(now clock.Time) {
	if f.retryCount == 0 || len(f.flights) != 1 || now.Sub(f.unansweredSince) >= f.promptDuration {
		return
	}
	records, _ := f.collectRecords(f.flights[0], func(int) bool { return true })
	if len(records) == 0 {
		return
	}
	if now >= f.nextCopyAt {
		probeCount := min(f.retryCount-1, 1) * copyProbeCount
		for range probeCount {
			f.sendProbe()
		}
		f.sendUpdate(f.flights[0].updateID, records)
		f.nextCopyAt = f.nextCopyAt.Add(copyTimePerByte * time.Duration(probeCount*probeSize))
	}
	f.timer.ResetIfEarlier(f.nextCopyAt)
}

func (f *feed) getRetryTimeout() time.Duration {
	const maxDoublingCount = 5
	timeout := f.recipient.getRoundTripTime()*3/2 + retryMargin
	promptCount := max(int(f.promptDuration/timeout), 1)
	return min(timeout<<min(max(f.retryCount-promptCount, 0), maxDoublingCount), maxRetryInterval)
}

// repeatOverdueFlights keeps f.flights ordered by sentAt. A recipient that has stopped answering gets
// only one update per timeout.
func (f *feed) repeatOverdueFlights(now clock.Time) {
	const maxFullRetryCount = 3
	timeout, overdueCount := f.getRetryTimeout(), 0
	for overdueCount < len(f.flights) && now.Sub(f.flights[overdueCount].sentAt) >= timeout {
		overdue := &f.flights[overdueCount]
		if overdueCount == 0 && f.retryCount == 0 {
			f.unansweredSince = overdue.sentAt
		}
		overdue.sentAt = now
		if overdueCount == 0 || f.retryCount < maxFullRetryCount {
			records, _ := f.collectRecords(*overdue, func(int) bool { return true })
			f.sendUpdate(overdue.updateID, records)
		}
		overdueCount++
	}
	if overdueCount > 0 {
		f.flights = append(f.flights[overdueCount:], f.flights[:overdueCount]...)
		f.retryCount++
		f.recipient.handleTimeout(f.retryCount)
	}
}

// sendChanges sends as much of span as fits into one datagram, and returns the last index covered.
func (f *feed) sendChanges(span flight) uint64 {
	records, last := f.collectRecords(span, func(byteCount int) bool { return byteCount <= maxRecordBytes })
	if span.last = last; len(records) > 0 {
		f.startFlight(span, records)
	}
	return last
}

// collectRecords returns the first records of span that fit, at least one, and the last index covered.
func (f *feed) collectRecords(span flight, fits func(byteCount int) bool) (records []*wire.AlarmRecord, last uint64) {
	byteCount := 0
	for _, next := range f.service.table.listChanges(span.after, span.last) {
		if next.isSuperseded() || !f.isNeeded(next, span.isBacklog) {
			continue
		}
		if byteCount += proto.Size(next.entry.record) + recordOverheadBytes; len(records) > 0 && !fits(byteCount) {
			return records, next.index - 1
		}
		records = append(records, next.entry.record)
	}
	return records, span.last
}

func (f *feed) isNeeded(candidate change, isBacklog bool) bool {
	if isBacklog {
		return f.service.isInBacklog(candidate)
	}
	return !candidate.entry.isFromHistory && f.recipient.needsChange(candidate.entry)
}

func (s *Service) isInBacklog(candidate change) bool {
	maxAge := backlogAge
	if s.env.Scheduler.Since(max(candidate.mergedAt, s.startedAt)) < backlogAge {
		maxAge += maxClockError
	}
	return !s.isResolvedBefore(candidate.entry.record, maxAge)
}

func (f *feed) startFlight(span flight, records []*wire.AlarmRecord) {
	f.service.lastUpdateID++
	span.updateID, span.sentAt = f.service.lastUpdateID, f.service.env.Scheduler.Now()
	f.flights = append(f.flights, span)
	f.sendUpdate(span.updateID, records)
}

func (f *feed) sendUpdate(updateID uint64, records []*wire.AlarmRecord) {
	f.service.stats.UpdatesSent++
	update := &wire.AlarmUpdate{RunId: f.service.runID, UpdateId: updateID, Records: records}
	if f.promptDuration > 0 {
		f.nextCopyAt = f.service.env.Scheduler.Now().Add(max(minCopyInterval, copyTimePerByte*time.Duration(proto.Size(update))))
	}
	f.recipient.sendUpdate(update)
}
