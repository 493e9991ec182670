package fanout

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// talkAckAllowance is added to a round trip before a parent's acknowledgement is overdue.
	talkAckAllowance = 25 * time.Millisecond
	// proxyAllowance covers the round trip between a fan-out server and a replica.
	proxyAllowance = 40 * time.Millisecond
	// slowParentMargin is by how much a parent must exceed the shortest round trip to be avoided.
	slowParentMargin = 55 * time.Millisecond
	// failingAckDelay is the delay of an acknowledgement from which frames probably miss their deadline.
	failingAckDelay = 330 * time.Millisecond
	// maxBroadcastCopyCount is how many copies of a request may go to several parents each.
	maxBroadcastCopyCount = 5
)

// GetRoundTripRange returns the shortest and longest round trip to a responsive parent, or zeros.
func (s *Subscription) GetRoundTripRange() (shortest, longest time.Duration) {
	for _, parent := range s.parents {
		if parent.isResponsive() {
			roundTrip := parent.getReplyDelay(s.env.Scheduler.Now())
			shortest, longest = min(cmp.Or(shortest, roundTrip), roundTrip), max(longest, roundTrip)
		}
	}
	return shortest, longest
}

func (s *Subscription) isSlow(roundTrip time.Duration) bool {
	shortest, _ := s.GetRoundTripRange()
	return roundTrip > shortest+slowParentMargin
}

// LimitRoundTrip caps a round trip that is used in a timeout. A failing server inflates its own,
// and would otherwise postpone the moment at which it is bypassed.
func (s *Subscription) LimitRoundTrip(roundTrip time.Duration) time.Duration {
	shortest, _ := s.GetRoundTripRange()
	return min(roundTrip, cmp.Or(shortest, roundTrip)+2*slowParentMargin)
}

// SelectTalkTargets passes to send the sessions that must carry a talker's frames: parents in
// route order, until pathCount of them acknowledge on time and have all their listeners. Audio
// therefore moves to another replica without a failure detector or an election.
//
// expectsAck says that the frames request an acknowledgement. Those for an overdue parent must.
func (s *Subscription) SelectTalkTargets(pathCount int, expectsAck bool, send func(session *transport.Session, isFailover bool)) {
	now := s.env.Scheduler.Now()
	isFailover := false
	for index := range talkRankCount * len(s.parents) {
		parent, rank := s.parents[index%len(s.parents)], index/len(s.parents)
		session := parent.getSession()
		if session == nil || rank != parent.getTalkRank(now, session) {
			continue
		}
		timeout := s.LimitRoundTrip(session.RoundTripTime()) + talkAckAllowance + s.getProxyAllowance(parent)
		if s.IsCongested() {
			timeout += congestedSilence // A second path doubles the load.
		}
		isOverdue := parent.talkUnansweredSince != 0 && now.Sub(parent.talkUnansweredSince) >= timeout
		parent.recordTimeliness(now, isOverdue)
		isFailover = isFailover || isOverdue
		if parent.talkUnansweredSince == 0 && (expectsAck || isFailover) {
			parent.talkUnansweredSince = now
		}
		send(session, isFailover)
		if !isOverdue && parent.isConfirmed() && !parent.mayBeCutOff && (now >= parent.warmAt || s.route.GetDelegated()) {
			if pathCount--; pathCount == 0 {
				return
			}
		}
	}
}

func (s *Subscription) getProxyAllowance(parent *parent) time.Duration {
	if !parent.isAssigned || s.route.Delegated {
		return proxyAllowance
	}
	return 0
}

// RecordTalkAck notes that server acknowledged the frames before end, delay after they were sent, and
// reports whether that was timely. An overloaded server acknowledges steadily but late; the frames
// then move to another.
func (s *Subscription) RecordTalkAck(server wire.ID, end uint32, delay time.Duration) (isTimely bool) {
	parent := s.findParent(server)
	if parent == nil {
		return false
	}
	parent.talkUnansweredSince = 0
	if delay > failingAckDelay {
		parent.failingUntil = s.env.Scheduler.Now().Add(bypassDuration)
	}
	if s.isSlow(s.observeAckDelay(parent, end, delay) - proxyAllowance) {
		parent.slowUntil = s.env.Scheduler.Now().Add(bypassDuration)
	}
	return !s.isSlow(delay - proxyAllowance)
}

// SendRequest sends a control message to a parent that answers: to the best one for copyIndex 0,
// and to the others in turn for further copies. If none answers, or an earlier copy is overdue, it
// goes to every parent: at once at first, and then in turn, in case they are overloaded.
func (s *Subscription) SendRequest(kind wire.Kind, request proto.Message, copyIndex int, isOverdue bool, options transport.SendOptions) {
	var targets []*parent
	for _, candidate := range s.parents {
		switch {
		case !candidate.isConfirmed() || !candidate.isUsable(s.env.Scheduler.Now()) || candidate.mayBeCutOff:
		case kind == wire.KindFloorRequest && candidate.isLeader:
			// Any parent forwards a floor request, but the leader saves a hop.
			targets = slices.Insert(targets, 0, candidate)
		default:
			targets = append(targets, candidate)
		}
	}
	isBroadcast := len(targets) == 0 || isOverdue
	if isBroadcast {
		targets = s.parents
	}
	if len(targets) > 0 && (!isBroadcast || copyIndex >= maxBroadcastCopyCount) {
		targets = targets[copyIndex%len(targets):][:1]
	}
	if isOverdue {
		s.endDiscoveryBackoff()
	}
	for _, parent := range targets {
		if session := parent.getSession(); session != nil {
			session.SendProtoWithOptions(kind, request, options)
		}
	}
}

// GetPrimarySession returns the session to the parent that delivers a delegated group, or nil.
func (s *Subscription) GetPrimarySession() *transport.Session {
	if primary := s.getPrimary(s.env.Scheduler.Now()); primary != nil {
		return primary.getSession()
	}
	return nil
}

// ProbeParents refreshes each parent that has been silent for longer than silence, so that one
// that has failed or restarted is noticed before its next regular refresh.
func (s *Subscription) ProbeParents(silence time.Duration) {
	for _, parent := range s.parents {
		s.probeParent(parent, silence)
	}
}

func (s *Subscription) probeParent(parent *parent, silence time.Duration) {
	session := parent.getSession()
	if session != nil && parent.unansweredCount == 0 && s.env.Scheduler.Since(session.LastReceived()) > silence {
		parent.unansweredCount++ // The silence counts as a first attempt.
		s.RefreshParent(parent.id)
	}
}

// RefreshTalkOrder learns, before a burst, which replica should take its frames. Replicas do not
// announce each other's failure to their listeners. It asks two, since the first may have failed,
// and the next if the second is stalling.
func (s *Subscription) RefreshTalkOrder() {
	if s.route == nil || s.route.Delegated {
		return
	}
	for index, parent := range s.parents {
		if (index < 2 || s.parents[index-1].isStalling) && parent.unansweredCount == 0 {
			s.RefreshParent(parent.id)
		}
	}
}
