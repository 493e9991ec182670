package transport

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// journal/link-backlog.md has the measurements behind these thresholds.
const (
	// From minBacklogDelay on, the repairs of late frames would fill the link within a few hundred milliseconds.
	minBacklogDelay = 25 * time.Millisecond
	// From minOverflowDelay on, the link will drop datagrams before its peers can react.
	minOverflowDelay = 45 * time.Millisecond
	// backlogMemory is how long both states outlast their delay. It covers several batches of every stream.
	backlogMemory = 500 * time.Millisecond
	// maxPredictedDelay is the assumed length of the link's queue.
	maxPredictedDelay = 100 * time.Millisecond
	// The least excess delay of delaySampleCount consecutive timed datagrams is that of the link which they share.
	delaySampleCount = 8
	// delaySampleLifetime is the age from which a sample says nothing about the current queue.
	delaySampleLifetime = 250 * time.Millisecond
)

// LinkLimit describes the packet limit of an endpoint's own link. The zero value means no known limit.
type LinkLimit struct {
	// Interval is the time that the link needs per datagram, sent or received. UsableInterval includes a margin.
	Interval, UsableInterval time.Duration
	// MayCauseDelay is false while a delay that all peers have in common must have another cause.
	MayCauseDelay bool
}

// virtualQueue is a link's queue as the endpoint's own datagram counts predict it.
type virtualQueue struct{ emptyAt clock.Time }

func (q *virtualQueue) addDatagram(now clock.Time, interval time.Duration) {
	q.emptyAt = now.Add(min(q.getDelay(now)+interval, maxPredictedDelay))
}

func (q *virtualQueue) getDelay(now clock.Time) time.Duration { return max(q.emptyAt.Sub(now), 0) }

// linkQueue estimates the queueing delay of the endpoint's own link.
type linkQueue struct {
	limit                       LinkLimit
	atFullRate, atUsableRate    virtualQueue
	backlogUntil, overflowUntil clock.Time

	delays      [delaySampleCount]time.Duration
	sampledAt   [delaySampleCount]clock.Time
	oldestIndex int
}

// addDatagram ignores the trains that measure the limit, whose queue is brief.
func (q *linkQueue) addDatagram(now clock.Time, peer netip.AddrPort, datagram []byte) {
	if q.limit.Interval == 0 || machine.IsInProcess(peer) || len(datagram) > 0 && packetType(datagram[0]) == packetOpening {
		return
	}
	q.atFullRate.addDatagram(now, q.limit.Interval)
	q.atUsableRate.addDatagram(now, q.limit.UsableInterval)
	delay := q.estimateDelay(now)
	if max(delay, q.atUsableRate.getDelay(now)) >= minBacklogDelay {
		q.backlogUntil = now.Add(backlogMemory)
	}
	if delay >= minOverflowDelay {
		q.overflowUntil = now.Add(backlogMemory)
	}
}

func (q *linkQueue) addDelaySample(now clock.Time, excessDelay time.Duration) {
	q.delays[q.oldestIndex], q.sampledAt[q.oldestIndex] = excessDelay, now
	q.oldestIndex = (q.oldestIndex + 1) % delaySampleCount
}

func (q *linkQueue) estimateDelay(now clock.Time) time.Duration {
	predicted := q.atFullRate.getDelay(now)
	if q.limit.Interval == 0 || !q.limit.MayCauseDelay || now.Sub(q.sampledAt[q.oldestIndex]) > delaySampleLifetime {
		return predicted
	}
	return max(predicted, slices.Min(q.delays[:])) // The limit may have fallen.
}

// SetLinkLimit replaces the limit, which is initially the zero value.
func (e *Endpoint) SetLinkLimit(limit LinkLimit) { e.linkQueue.limit = limit }

// ComputeRoundSize returns how many of messageCount messages to send in each of at most roundCount rounds. That is
// at least minSize, except on a link with a known limit, where such rounds would displace audio.
func (e *Endpoint) ComputeRoundSize(messageCount, roundCount, minSize int) int {
	if e.linkQueue.limit.Interval > 0 {
		minSize = 1
	}
	return max(messageCount/roundCount+1, minSize)
}

// EstimateLinkDelay returns how long a datagram now waits in the link, or zero if that has no known limit.
func (e *Endpoint) EstimateLinkDelay(now clock.Time) time.Duration {
	return e.linkQueue.estimateDelay(now)
}

// HasLinkBacklog reports whether the link's delay at its usable rate has reached minBacklogDelay within backlogMemory.
func (e *Endpoint) HasLinkBacklog() bool { return e.now() < e.linkQueue.backlogUntil }

// IsLinkOverflowing reports whether EstimateLinkDelay has reached minOverflowDelay within backlogMemory, and no stall of
// this process explains that.
func (e *Endpoint) IsLinkOverflowing() bool {
	return e.now() < e.linkQueue.overflowUntil && !e.env.Scheduler.HasStalled(backlogMemory+delaySampleLifetime)
}
