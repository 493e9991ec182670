package overlay

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// A failure verdict comes early, so that a range can turn to other servers. A range that has no others must instead
// wait for a server that keeps stalling, and needs its answer in each of the moments in which it runs.

const (
	minStallDuration = probeCount * probeInterval
	// An answer that takes maxStallDuration ends an outage, which predicts no further one.
	maxStallDuration = 3 * time.Second
	// stallMargin is the factor by which the next stall may exceed the longest recent one.
	stallMargin = 3
)

// recentStall is the longest delay of a peer's answers beyond the round trip, until stabilityPeriod has had none like it.
type recentStall struct {
	duration time.Duration
	seenAt   clock.Time
}

func (s *recentStall) addSample(now clock.Time, delay time.Duration) {
	if current := s.getDuration(now); delay >= current/2 && delay < maxStallDuration {
		*s = recentStall{max(current, delay), now}
	}
}

func (s *recentStall) getDuration(now clock.Time) time.Duration {
	if now.Sub(s.seenAt) >= stabilityPeriod {
		return 0
	}
	return s.duration
}

// ObserveAnswer records that a server has just answered after a wait since awaitedSince, unless that is zero.
func (o *Overlay) ObserveAnswer(id wire.ID, awaitedSince clock.Time) {
	link, now := o.links[id], o.env.Scheduler.Now()
	if link == nil || link.outbound == nil || awaitedSince <= link.restartSeenAt {
		return
	}
	delay := now.Sub(awaitedSince) - link.outbound.BaseRoundTripTime()
	link.stall.addSample(now, delay)
	if delay >= minStallDuration && awaitedSince > link.failedAt && link.unhealthySince == 0 { // No probe has met this stall.
		link.failedAt, link.previouslyFailedAt = now, link.failedAt
	}
}

// IsStalling reports whether a recent answer of the server was late enough for a failure verdict.
func (o *Overlay) IsStalling(id wire.ID) bool { return o.getRecentStall(id) >= minStallDuration }

func (o *Overlay) getRecentStall(id wire.ID) time.Duration {
	if link := o.links[id]; link != nil && link.stall.seenAt > link.restartSeenAt {
		return link.stall.getDuration(o.env.Scheduler.Now())
	}
	return 0
}

// EstimateStall returns how long a server may stay silent and then answer.
func (o *Overlay) EstimateStall(id wire.ID) time.Duration {
	return min(stallMargin*o.getRecentStall(id), maxStallDuration)
}

// MayAnswer reports whether a server is alive, or has been down for less than EstimateStall.
func (o *Overlay) MayAnswer(id wire.ID) bool {
	failureDuration := o.MeasureFailure(id)
	return o.IsAlive(id) || o.links[id] != nil && o.links[id].isDown && failureDuration < o.EstimateStall(id)
}

// Corroborate is Suspect for a server that another one has found to be down. A stall of this server then does not
// prolong the probe, although it leaves time for fewer pings.
func (o *Overlay) Corroborate(id wire.ID) {
	o.Suspect(id)
	if link := o.links[id]; link != nil && link.probeTimer.IsArmed() {
		if link.isCorroborated = true; o.isCorroboratedProbeOverdue(link) {
			link.probeTimer.ResetAfter(0)
		}
	}
}

// isCorroboratedProbeOverdue is false under load, which delays all answers and must cost no leadership.
func (o *Overlay) isCorroboratedProbeOverdue(link *link) bool {
	session := o.selectSession(link)
	if !link.isCorroborated || link.unansweredCount == 0 || session == nil {
		return false
	}
	probeDuration := o.env.Scheduler.Since(link.probeStartedAt)
	return probeDuration > minStallDuration+min(session.BaseRoundTripTime(), maxProbeRoundTrip) &&
		o.env.Scheduler.HasStalled(probeDuration) && !o.IsOverloaded() &&
		(o.isNearCapacity == nil || !o.isNearCapacity(o.self.ID, link.id))
}
