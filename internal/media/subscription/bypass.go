package subscription

import (
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// bypassDuration outlasts the interval to the next refresh, whose reply shows whether the path is still slow.
	bypassDuration = RefreshInterval + 2*time.Second
	// maxExtraRoundTrip is by how much a replica's answer may be later than another's before its frames are too late.
	maxExtraRoundTrip = 250 * time.Millisecond
	// bypassPollInterval is how often the answers to the probes of a silence are compared.
	bypassPollInterval = 20 * time.Millisecond
)

// bridgeState describes the bursts of a replica that this node cannot reach, which the primary forwards.
type bridgeState struct {
	// token is the latest burst that a hint has attributed to such a replica.
	token      uint64
	replacedAt clock.Time
}

// replaceBridge lets another replica forward a burst that does not arrive. The primary may answer although it is cut off,
// which takes it up to 2 s to notice.
func (r *Receiver) replaceBridge(now clock.Time) {
	primary := r.getPrimary()
	if primary == nil || !r.config.Self.IsZero() || r.route.GetDelegated() {
		return
	}
	for _, other := range r.parents {
		if other != primary && other.isAssigned && other.canDeliver() {
			r.bridge.replacedAt, other.bypassedUntil = now, 0
			r.bypassParent(now, primary)
			return
		}
	}
}

// checkSilentSource runs while a burst makes no progress, and returns when it must run again. If another replica answers
// and the source does not, the source is bypassed. That outlasts its answers, since its path may be slow or flapping.
func (r *Receiver) checkSilentSource(now clock.Time) clock.Time {
	if r.bridge.token == r.buffer.burst.Token && r.bridge.replacedAt <= r.buffer.lastArrival {
		r.replaceBridge(now)
	}
	source := r.findParent(r.source)
	switch {
	case source == nil || r.route.GetDelegated() || source.unansweredCount == 0 || source.isBypassed(now) || source.IsLoaded():
		return clock.Never
	case source.IsClearlyOvertaken():
		r.bypassParent(now, source)
		return clock.Never
	}
	return now.Add(bypassPollInterval)
}

func (s *Subscription) bypassParent(now clock.Time, bypassed *parent) {
	bypassed.bypassedUntil = now.Add(bypassDuration)
	s.timer.ResetAt(now)
}

// checkLateReply runs before a reply that took roundTrip is confirmed. A late one must not end a bridge.
func (s *Subscription) checkLateReply(now clock.Time, sender *parent, roundTrip time.Duration) {
	primary := s.getPrimary()
	wasOvertaken := now < s.silentBurstUntil && sender.IsClearlyOvertaken() && !sender.IsLoaded() && !s.route.GetDelegated()
	isLate := primary != nil && roundTrip > primary.RoundTrip()+maxExtraRoundTrip
	// A source that returns in the middle of a burst may be behind a flapping link.
	hasReturned := sender != primary && !sender.isResponsive()
	if wasOvertaken && (isLate || hasReturned) || sender.isBypassed(now) && isLate {
		s.bypassParent(now, sender)
	}
}

func (p *parent) isBypassed(now clock.Time) bool { return now < p.bypassedUntil }
