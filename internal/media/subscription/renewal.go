package subscription

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
)

// A server renews all of its unchanged subscriptions at one parent with one wire.SubscriptionRenewal. The answer only
// postpones their refreshes, so whatever a renewal loses or omits is refreshed RefreshInterval after its last confirmation.

// renewal is what a parent has confirmed.
type renewal struct {
	// reply is the latest one, without its route. It is nil unless it had a tag and named the route in force.
	reply *wire.SubscribeReply
	// confirmedAt is the send time of the latest request for which reply was the answer.
	confirmedAt clock.Time
	// refreshAt equals parent.nextSend unless something other than the interval requires a Subscribe.
	refreshAt      clock.Time
	routeChangedAt clock.Time
	// listenerCount and isLinkQueueing are those of the latest Subscribe.
	listenerCount  uint32
	isLinkQueueing bool
}

// enableRenewal runs after reply has been processed, which has scheduled the next refresh for periodicAt.
func (s *Subscription) enableRenewal(sender *parent, reply *wire.SubscribeReply, periodicAt clock.Time) {
	sender.renewal.reply = nil
	if reply.RenewalTag != 0 && reply.Route != nil && s.route != nil && sender.nextSend == periodicAt && hasSameAssignment(reply.Route, s.route) {
		reply.Route, sender.renewal.reply, sender.renewal.routeChangedAt = nil, reply, s.routeChangedAt
		s.postponeRefresh(sender, clock.Time(reply.Nonce))
	}
}

func (s *Subscription) postponeRefresh(confirmed *parent, confirmedAt clock.Time) {
	// The phase spreads the refreshes after a lost renewal over a quarter of the interval.
	refreshAt := max(confirmedAt.Add(RefreshInterval-s.refreshPhase/4), s.env.Scheduler.Now().Add(maxRetryInterval))
	confirmed.renewal.confirmedAt, confirmed.renewal.refreshAt, confirmed.nextSend = confirmedAt, refreshAt, refreshAt
	s.timer.ResetAfter(0)
}

// findRenewableParent returns the parent at server if only the interval would cause its next Subscribe, or else nil.
func (s *Subscription) findRenewableParent(server wire.ID) *parent {
	found := s.findParent(server)
	if found == nil || found.renewal.reply == nil || found.nextSend != found.renewal.refreshAt || found.unansweredCount > 0 ||
		found.renewal.routeChangedAt != s.routeChangedAt || !found.isAssigned || found.confirmedMode != found.requestedMode {
		return nil
	}
	return found
}

// GetRenewalTag returns the tag that renews the subscription at server, or zero if it needs a Subscribe. Only the replies
// to those show that a slow path has recovered. listenerCount is what a Subscribe would state now.
func (s *Subscription) GetRenewalTag(server wire.ID, listenerCount uint32) uint64 {
	found := s.findRenewableParent(server)
	if found == nil || found.State() != path.Healthy || found.isBypassed(s.env.Scheduler.Now()) ||
		found.renewal.listenerCount != listenerCount || found.renewal.isLinkQueueing != s.isLinkQueueing() {
		return 0
	}
	return found.renewal.reply.RenewalTag
}

// HandleRenewal processes the answer of server, for whose tags hasTag is true. It returns the reply that this confirms, or nil.
func (s *Subscription) HandleRenewal(server wire.ID, answer *wire.SubscriptionRenewal, hasTag func(uint64) bool) *wire.SubscribeReply {
	found := s.findRenewableParent(server)
	if found == nil || !hasTag(found.renewal.reply.RenewalTag) || clock.Time(answer.Nonce) < found.renewal.confirmedAt {
		return nil
	}
	s.postponeRefresh(found, clock.Time(answer.Nonce))
	found.ReportHost(time.Duration(answer.StallMs)*time.Millisecond, answer.IsBusy)
	found.report.needsLargeBatches = answer.NeedsLargeBatches || answer.IsBusy
	found.ReportLink(answer.IsLinkFull)
	return found.renewal.reply
}

// GetFloorReport returns the latest report of server, or nil, and a time at or after which it was true.
func (s *Subscription) GetFloorReport(server wire.ID) (*wire.FloorReport, clock.Time) {
	if found := s.findParent(server); found != nil {
		return found.renewal.reply.GetFloorReport(), found.renewal.confirmedAt
	}
	return nil, 0
}
