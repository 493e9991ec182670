package transport

import (
	"net/netip"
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
	// A queue that drains at usableShare of the rate shows a sustained excess before the real one does.
	usableShare = 0.75
	// maxPredictedDelay is the assumed length of the link's queue.
	maxPredictedDelay = 100 * time.Millisecond
	// Announced datagrams that have not been sent after announcementLifetime have taken another path, such as TCP.
	announcementLifetime = 50 * time.Millisecond
)

// linkQueue predicts the queueing delay of the endpoint's own link from the datagrams that cross it.
type linkQueue struct {
	// interval is the time that the link needs per datagram, sent or received, or zero if it has no known limit.
	interval time.Duration
	emptyAt  clock.Time
	// usableEmptyAt is emptyAt at usableShare of the rate.
	usableEmptyAt clock.Time
	// peakDelay is the highest prediction since peakAt, which is at most delaySampleLifetime before the latest datagram.
	peakDelay                   time.Duration
	peakAt                      clock.Time
	backlogUntil, overflowUntil clock.Time

	// countExternal is the argument of SetExternalCounter, or nil. externalCount is its latest result.
	countExternal func() uint64
	externalCount uint64
	// announcedCount external datagrams have been charged before they were sent.
	announcedCount int
	announcedUntil clock.Time
}

func (q *linkQueue) predictDelay(now clock.Time) time.Duration { return max(q.emptyAt.Sub(now), 0) }

func (q *linkQueue) getPeakDelay(now clock.Time) time.Duration {
	if now.Sub(q.peakAt) > delaySampleLifetime {
		return q.predictDelay(now)
	}
	return q.peakDelay
}

// SetLinkInterval states the time that the link needs per datagram, sent or received. Initially it is zero, for no limit.
func (e *Endpoint) SetLinkInterval(interval time.Duration) { e.linkQueue.interval = interval }

// SetExternalCounter sets the source of the number of datagrams that other parts of the process have sent over the
// link, or received from it.
func (e *Endpoint) SetExternalCounter(count func() uint64) { e.linkQueue.countExternal = count }

// AnnounceExternalDatagrams charges the link now for count datagrams that the external counter is about to include.
func (e *Endpoint) AnnounceExternalDatagrams(count int) {
	if q := &e.linkQueue; q.interval > 0 {
		e.chargeExternalDatagrams()
		q.announcedCount, q.announcedUntil = q.announcedCount+count, e.now().Add(announcementLifetime)
		e.chargeLink(count)
	}
}

func (e *Endpoint) chargeExternalDatagrams() {
	q := &e.linkQueue
	if q.countExternal == nil {
		return
	}
	total := q.countExternal()
	count := int(total - q.externalCount)
	q.externalCount, e.stats.LinkDatagrams = total, e.stats.LinkDatagrams+uint64(count)
	chargedCount := min(count, q.announcedCount)
	if q.announcedCount -= chargedCount; e.now() >= q.announcedUntil {
		q.announcedCount = 0
	}
	e.chargeLink(count - chargedCount)
}

// chargeDatagram ignores the trains that measure the limit, whose queue is brief.
func (e *Endpoint) chargeDatagram(peer netip.AddrPort, datagram []byte) {
	switch {
	case machine.IsInProcess(peer):
	case len(datagram) > 0 && packetType(datagram[0]) == packetOpening:
		e.linkMonitor.drainedAt = max(e.linkMonitor.drainedAt, e.now().Add(maxPredictedDelay))
	default:
		e.stats.LinkDatagrams++
		e.chargeLink(1)
	}
}

func (e *Endpoint) chargeLink(datagramCount int) {
	q := &e.linkQueue
	if q.interval == 0 || datagramCount == 0 {
		return
	}
	now := e.now()
	q.emptyAt = now.Add(min(q.predictDelay(now)+time.Duration(datagramCount)*q.interval, maxPredictedDelay))
	usableDelay := min(max(q.usableEmptyAt.Sub(now), 0)+time.Duration(float64(datagramCount)*float64(q.interval)/usableShare), maxPredictedDelay)
	q.usableEmptyAt = now.Add(usableDelay)
	if predicted := q.predictDelay(now); predicted >= q.peakDelay || now.Sub(q.peakAt) > delaySampleLifetime {
		q.peakDelay, q.peakAt = predicted, now
	}
	delay := e.EstimateLinkDelay(now)
	if max(delay, usableDelay) >= minBacklogDelay {
		q.backlogUntil = now.Add(backlogMemory)
	}
	if delay >= minOverflowDelay {
		q.overflowUntil = now.Add(backlogMemory)
	}
}

// ComputeRoundSize returns how many of messageCount messages to send in each of at most roundCount rounds. That is
// at least minSize, except on a link with a known limit, where such rounds would displace audio.
func (e *Endpoint) ComputeRoundSize(messageCount, roundCount, minSize int) int {
	if e.linkQueue.interval > 0 {
		minSize = 1
	}
	return max(messageCount/roundCount+1, minSize)
}

// EstimateLinkDelay returns how long a datagram now waits for the link and in it, or zero if that has no known limit.
func (e *Endpoint) EstimateLinkDelay(now clock.Time) time.Duration {
	return e.linkQueue.predictDelay(now) + time.Duration(e.output.ordinaryCount)*e.linkQueue.interval
}

// HasLinkBacklog reports whether EstimateLinkDelay, or the delay at the usable rate, has reached minBacklogDelay within backlogMemory.
func (e *Endpoint) HasLinkBacklog() bool { return e.now() < e.linkQueue.backlogUntil }

// IsLinkOverflowing reports whether EstimateLinkDelay has reached minOverflowDelay within backlogMemory, and no stall of
// this process explains that.
func (e *Endpoint) IsLinkOverflowing() bool {
	return e.now() < e.linkQueue.overflowUntil && !e.env.Scheduler.HasStalled(backlogMemory+delaySampleLifetime)
}
