package subscription

import (
	"net/netip"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/network/transport"
)

// Short names of the subscription modes.
const (
	ModeNone    = wire.SubscribeMode_SUBSCRIBE_MODE_NONE
	ModeStandby = wire.SubscribeMode_SUBSCRIBE_MODE_STANDBY
	ModeSource  = wire.SubscribeMode_SUBSCRIBE_MODE_SOURCE
	ModeAll     = wire.SubscribeMode_SUBSCRIBE_MODE_ALL
)

// maxUnansweredCount is how many Subscribe messages time out before a parent's subscription is in doubt.
const maxUnansweredCount = 3

// Connector opens and closes sessions to servers.
type Connector interface {
	// Connect starts to use a server. Calls are counted.
	Connect(server wire.ID, address netip.AddrPort)
	// Disconnect cancels one call of Connect.
	Disconnect(server wire.ID)
}

// parent is the subscription at one server. The health of that server is in the embedded Estimator,
// which all groups share.
type parent struct {
	*path.Estimator
	// isAssigned is false for an entry server and for a parent of an earlier route. Such a parent
	// is kept until the assigned ones deliver.
	isAssigned bool
	isLeader   bool
	// isBackup says that an unassigned parent stays, because too few assigned ones are usable.
	isBackup bool
	// unreachableAt is when the silence of an assigned parent becomes a reason for a backup, or zero.
	unreachableAt clock.Time

	requestedMode, confirmedMode wire.SubscribeMode
	// minNonce is the earliest nonce whose reply confirms the current request.
	minNonce         clock.Time
	unansweredCount  int
	sentAt, nextSend clock.Time
	// countedAt is when the latest request in unansweredCount was sent, or zero.
	countedAt clock.Time
	// promptRetryAt is when the latest request is repeated unless the link or the parent is silent.
	promptRetryAt clock.Time

	report  parentReport
	renewal renewal
	// reportedBootID is the latest boot ID other than that of report which a route gave.
	reportedBootID uint64

	// isolatedUntil is until when a talker's frames need another path besides this one.
	isolatedUntil clock.Time
	// bypassedUntil is until when another replica must forward the frames that this one accepts.
	bypassedUntil clock.Time
	// deliveredAt is when the parent last sent frames, as it had without a pause from deliveringSince.
	deliveredAt, deliveringSince clock.Time
	acknowledgedToken            uint64
	acknowledgedAt               clock.Time
	// talkAckedAt is when it last acknowledged frames of this node.
	talkAckedAt clock.Time
	// repair is that of the current gap, and nackedAt the time of its latest attempt.
	repair   repair.Episode
	nackedAt clock.Time
}

// parentReport holds the facts of a parent's latest reply.
type parentReport struct {
	bootID          uint64
	observedAddress string
	// isSelfAssigned says that the route of the reply lists the parent, or that another parent's does and it has yet to reply.
	isSelfAssigned    bool
	mayBeCutOff       bool
	isLeaving         bool
	needsLargeBatches bool
	lacksRelays       bool
	// isCold says that some listeners may not have subscribed to this replica. It expects them by warmAt.
	isCold bool
	warmAt clock.Time
}

func (p *parent) isResponsive() bool { return p.unansweredCount <= maxUnansweredCount }

// countAttempt counts a request unless the previous one may still be answered, as it may after a refresh or if mayBeQueued.
func (p *parent) countAttempt(now clock.Time, mayBeQueued bool) {
	timeout := p.RoundTrip()
	if mayBeQueued {
		timeout = stalledRetryInterval
	}
	if p.countedAt == 0 || now.Sub(p.countedAt) >= timeout {
		p.unansweredCount, p.countedAt = p.unansweredCount+1, now
	}
}

func (p *parent) isConfirmed() bool { return p.isResponsive() && p.confirmedMode != ModeNone }

// scheduleRefresh makes the next update send a Subscribe, and disregards replies to earlier ones.
func (p *parent) scheduleRefresh(now clock.Time) { p.nextSend, p.minNonce = now, clock.Never }

// wasSuspended reports whether a Subscribe is so overdue that this node has not been running. Replies
// that have waited meanwhile are outdated.
func (p *parent) wasSuspended(now clock.Time) bool { return now.Sub(p.nextSend) > maxRetryInterval }

// listCandidates returns the parents that satisfy isEligible, in the order of the route. The result is
// valid until the next call.
func (s *Subscription) listCandidates(isEligible func(*parent) bool) []path.Candidate {
	s.candidates = s.candidates[:0]
	for _, parent := range s.parents {
		if isEligible(parent) {
			isCutOff := parent.report.mayBeCutOff || !parent.isResponsive() || parent.isBypassed(s.env.Scheduler.Now())
			s.candidates = append(s.candidates, path.Candidate{Estimator: parent.Estimator, IsCutOff: isCutOff, IsPartial: !parent.isConfirmed()})
		}
	}
	return s.candidates
}

func (p *parent) hasSession() bool { return p.Session() != nil }

func (s *Subscription) buildKey(kind wire.Kind, number uint64) path.RequestKey {
	return path.RequestKey{Kind: kind, Group: s.config.Group, Number: number}
}

// GetPrimarySession returns the session to the parent that delivers a delegated group, or nil.
func (s *Subscription) GetPrimarySession() *transport.Session {
	if primary := s.getPrimary(); primary != nil {
		return primary.Session()
	}
	return nil
}

// ProbeSilence is ProbeParents for a burst that has made no progress since silenceStart. The replies to an
// earlier probe cannot explain that, so such a probe does not delay this one.
func (s *Subscription) ProbeSilence(silenceStart clock.Time) {
	if s.probedAt <= silenceStart && !s.config.Link.IsReliable {
		s.nextProbe = 0
	}
	if slices.ContainsFunc(s.parents, (*parent).IsHandshakeQueued) {
		s.config.Link.ExpediteHandshakes() // The only parents that have a session may have failed.
	}
	s.ProbeParents()
}

// ProbeParents refreshes the parents together, at most once per maxRetryInterval. Their replies show
// which of them is slow, cut off or restarted, long before the next regular refresh would.
func (s *Subscription) ProbeParents() {
	s.expedite(s.env.Scheduler.Now())
	if now := s.env.Scheduler.Now(); now >= s.nextProbe {
		if s.probedAt, s.nextProbe = now, now.Add(maxRetryInterval); s.config.Link.IsReliable {
			s.nextProbe = now.Add(RefreshInterval / 3)
		}
		for _, parent := range s.parents {
			if parent.unansweredCount == 0 && (!parent.HasFullLink() || now.Sub(parent.sentAt) > path.FullLinkRetryInterval) {
				parent.unansweredCount++ // The reason for the probe counts as a first attempt.
				s.RefreshParent(parent.Peer())
			}
		}
	}
}
