package path

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/repair"
)

const (
	// congestionMemory is how long one late batch, or one statement of load, describes a path.
	congestionMemory = time.Second
	// stallRecoveryTime is how long a stall of this process is the probable cause of a silence.
	stallRecoveryTime = 150 * time.Millisecond
	// fullLinkMemory outlasts the interval to the next refresh, whose reply confirms or ends that state.
	fullLinkMemory = 20 * time.Second
	// backlogMemory outlasts a run of lost batches, and leaves time for a failover within 1 s.
	backlogMemory = 500 * time.Millisecond
	// FullLinkRetryInterval separates the attempts of a request for which no user waits, in that state.
	FullLinkRetryInterval = 3 * time.Second
)

// congestion is the evidence of queues on the path to one peer. It says nothing about the other peers.
type congestion struct {
	// delayedUntil and nearCapacityUntil are congestionMemory after the latest ObserveQueue and ObserveNearCapacity.
	delayedUntil, nearCapacityUntil clock.Time
	linkFullUntil, backlogUntil     clock.Time
}

// ObserveQueue records that a batch was late by excess, which is above MinQueueingDelay.
// mayBeOwn says that the peer knows no cause.
func (e *Estimator) ObserveQueue(excess time.Duration, mayBeOwn bool) {
	now, state := e.link.scheduler.Now(), &e.congestion
	state.delayedUntil, e.link.delayedUntil = now.Add(congestionMemory), now.Add(congestionMemory)
	if mayBeOwn && e.stall == 0 && e.degradedUntil == 0 {
		e.link.observeOwnDelay(excess)
	}
}

// ObserveNearCapacity records the peer's statement that it is near its capacity.
func (e *Estimator) ObserveNearCapacity() {
	e.congestion.nearCapacityUntil = e.link.scheduler.Now().Add(congestionMemory)
}

// ReportLink records whether the peer says that its link is full.
func (e *Estimator) ReportLink(isFull bool) {
	if e.congestion.linkFullUntil = 0; isFull {
		e.congestion.linkFullUntil = e.link.scheduler.Now().Add(fullLinkMemory)
	}
}

// ReportBacklog records whether the peer says that its link has a queue.
func (e *Estimator) ReportBacklog(hasBacklog bool) {
	if e.congestion.backlogUntil = 0; hasBacklog {
		e.congestion.backlogUntil = e.link.scheduler.Now().Add(backlogMemory)
	}
}

// HasBacklog reports whether a queue at the peer, by its recent statement, or at this node explains why frames or
// acknowledgements are late.
func (e *Estimator) HasBacklog() bool {
	return e.link.scheduler.Now() < e.congestion.backlogUntil || e.link.scheduler.HasBacklog()
}

// HasFullLink reports whether a repeated request to the peer would displace another datagram.
func (e *Estimator) HasFullLink() bool { return e.link.scheduler.Now() < e.congestion.linkFullUntil }

// GetIntensity returns how many datagrams a repair may take. Attempts for frames that are merely late add
// to the load that delays them, so evidence of lateness lowers it, as do the peer's statement and a local stall.
func (e *Estimator) GetIntensity() repair.Intensity {
	switch {
	case e.HasFullLink(), e.HasBacklog(), e.link.IsMostlyLate(),
		e.isNearCapacity() && e.link.scheduler.Now() < e.congestion.delayedUntil:
		return repair.Minimal
	case e.isNearCapacity() || e.link.scheduler.HasStalled(stallRecoveryTime):
		return repair.Reduced
	}
	return repair.Full
}

// IsLoaded reports whether the peer has said that its own load may delay its answers.
func (e *Estimator) IsLoaded() bool { return e.isNearCapacity() || e.HasFullLink() }

// IsClearlyOvertaken reports whether another peer has answered a later request for longer than distance explains.
func (e *Estimator) IsClearlyOvertaken() bool {
	return e.IsOvertaken() && e.link.scheduler.Since(e.requests[0].overtakenAt) > overtakeMargin
}

// mayBeCongested reports whether a further stream on this path would probably be late, or delay others.
func (e *Estimator) mayBeCongested() bool {
	congestedUntil := max(e.congestion.delayedUntil, e.congestion.nearCapacityUntil)
	return e.isBusy || e.link.scheduler.Now() < congestedUntil
}

func (e *Estimator) isNearCapacity() bool {
	return e.link.scheduler.Now() < e.congestion.nearCapacityUntil
}
