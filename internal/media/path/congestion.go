package path

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/repair"
)

const (
	// minCostlyDelay is the excess delay from which a batch has caused a needless final phase.
	minCostlyDelay = 80 * time.Millisecond
	// One part in lateShareInverse of the audio may be late without consequence. An excess of
	// reducedLateDuration takes more than one late batch.
	lateShareInverse    = 10
	reducedLateDuration = 120 * time.Millisecond
	minimalLateDuration = 320 * time.Millisecond
	// stallRecoveryTime is how long a stall of this process is the probable cause of a silence.
	stallRecoveryTime = 150 * time.Millisecond
	maxLateDuration   = 2 * minimalLateDuration
	// fullLinkMemory outlasts the interval to the next refresh, whose reply confirms or ends that state.
	fullLinkMemory = 20 * time.Second
	// backlogMemory outlasts a run of lost batches, and leaves time for a failover within 1 s.
	backlogMemory = 500 * time.Millisecond
	// FullLinkRetryInterval separates the attempts of a request for which no user waits, in that state.
	FullLinkRetryInterval = 3 * time.Second
)

// lateAudio is a leaky bucket of the audio that has arrived late.
type lateAudio struct{ emptyAt clock.Time }

func (a *lateAudio) addBatch(now clock.Time, frameCount int, excess time.Duration) {
	if excess > minCostlyDelay {
		duration := min(a.getDuration(now)+time.Duration(frameCount)*wire.FrameDuration, maxLateDuration)
		a.emptyAt = now.Add(lateShareInverse * duration)
	}
}

func (a *lateAudio) getDuration(now clock.Time) time.Duration {
	return max(a.emptyAt.Sub(now), 0) / lateShareInverse
}

// congestion is the evidence of queues on the path to one peer. It says nothing about the other peers.
type congestion struct {
	// delayedUntil and nearCapacityUntil are congestionMemory after the latest ObserveQueue and ObserveNearCapacity.
	delayedUntil, nearCapacityUntil clock.Time
	lateAudio                       lateAudio
	linkFullUntil, backlogUntil     clock.Time
}

// ObserveQueue records that a batch of frameCount frames was late by excess, which is above MinQueueingDelay.
// mayBeOwn says that the peer knows no cause.
func (e *Estimator) ObserveQueue(frameCount int, excess time.Duration, mayBeOwn bool) {
	now, state := e.link.scheduler.Now(), &e.congestion
	state.delayedUntil, e.link.delayedUntil = now.Add(congestionMemory), now.Add(congestionMemory)
	state.lateAudio.addBatch(now, frameCount, excess)
	if mayBeOwn && e.stall == 0 && e.degradedUntil == 0 {
		e.link.observeOwnDelay(frameCount, excess)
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

// HasBacklog reports whether the peer's recent statement explains why its frames or acknowledgements are late.
func (e *Estimator) HasBacklog() bool { return e.link.scheduler.Now() < e.congestion.backlogUntil }

// HasFullLink reports whether a repeated request to the peer would displace another datagram.
func (e *Estimator) HasFullLink() bool { return e.link.scheduler.Now() < e.congestion.linkFullUntil }

// GetIntensity returns how many datagrams a repair may take. Attempts for frames that are merely late add
// to the load that delays them, so sustained lateness lowers it, as do the peer's statement and a local stall.
func (e *Estimator) GetIntensity() repair.Intensity {
	switch lateDuration := e.getLateDuration(); {
	case e.HasFullLink(), e.HasBacklog(),
		lateDuration > minimalLateDuration || e.isNearCapacity() && e.link.scheduler.Now() < e.congestion.delayedUntil:
		return repair.Minimal
	case lateDuration > reducedLateDuration || e.isNearCapacity() || e.link.scheduler.HasStalled(stallRecoveryTime):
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

// IsPersistentlyLate reports whether more audio has been late on this path than one stall explains.
func (e *Estimator) IsPersistentlyLate() bool {
	return e.congestion.lateAudio.getDuration(e.link.scheduler.Now()) > minimalLateDuration
}

// mayBeCongested reports whether a further stream on this path would probably be late, or delay others.
func (e *Estimator) mayBeCongested() bool {
	congestedUntil := max(e.congestion.delayedUntil, e.congestion.nearCapacityUntil)
	return e.isBusy || e.link.scheduler.Now() < congestedUntil
}

// IsRationed reports whether the peer limits its repairs by itself, and has no lasting queue that they would lengthen.
func (e *Estimator) IsRationed() bool {
	return e.isNearCapacity() && e.getLateDuration() <= minimalLateDuration
}

func (e *Estimator) isNearCapacity() bool {
	return e.link.scheduler.Now() < e.congestion.nearCapacityUntil
}

func (e *Estimator) getLateDuration() time.Duration {
	now := e.link.scheduler.Now()
	return max(e.congestion.lateAudio.getDuration(now), e.link.lateAudio.getDuration(now))
}
