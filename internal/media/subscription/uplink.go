package subscription

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
)

const (
	// ProxyAllowance covers the round trip between a fan-out server and a replica.
	ProxyAllowance = 40 * time.Millisecond
	// maxBroadcastCopyCount is how many copies of a request may go to several parents each.
	maxBroadcastCopyCount = 5
	// isolationMemory is how long one wire.AckOfIsolatedReplica describes a parent.
	isolationMemory = 500 * time.Millisecond
)

// Uplink selects the parents of a Subscription that get a talker's frames and a node's requests.
type Uplink struct{ subscription *Subscription }

// Uplink returns the sending side of the subscription.
func (s *Subscription) Uplink() Uplink { return Uplink{s} }

// GetRoundTripRange returns the shortest and longest typical round trip to a parent, or zeros.
func (u Uplink) GetRoundTripRange() (shortest, longest time.Duration) {
	return u.measureParents((*path.Estimator).RoundTrip)
}

// measureParents returns the range of getDelay over the parents in the best state but for Probing.
func (u Uplink) measureParents(getDelay func(*path.Estimator) time.Duration) (shortest, longest time.Duration) {
	bestState := path.Failed
	for _, parent := range u.subscription.parents {
		bestState = min(bestState, parent.State())
	}
	for index, parent := range u.subscription.parents {
		// The second standby of a delegated route carries no frames while an earlier parent is usable.
		isSpare := index > 1 && longest > 0 && parent.isAssigned && u.subscription.route.GetDelegated()
		if !isSpare && parent.State() <= max(bestState, path.Probing) {
			delay := getDelay(parent.Estimator)
			shortest, longest = min(cmp.Or(shortest, delay), delay), max(longest, delay)
		}
	}
	return shortest, longest
}

// EstimateWorstListener returns the least time that this node's frames need to a listener in another
// site whose link is like this one, and that listener's least round trip to the server that repairs them.
// Queues do not count, so that they cause no smaller batches, which would lengthen them.
func (u Uplink) EstimateWorstListener() (transitTime, repairTime time.Duration) {
	shortest, longest := u.measureParents((*path.Estimator).MinRoundTrip)
	if u.subscription.route.GetDelegated() {
		return longest, longest // The frames may cross between sites to a replica, and again from it.
	}
	return (shortest + longest) / 2, longest
}

// EstimateMaxTransitTime is the transitTime of EstimateWorstListener. While the route or the round trip to a parent
// is unknown, it assumes that a replica is in another site than the servers that have answered.
func (u Uplink) EstimateMaxTransitTime() time.Duration {
	transitTime, _ := u.EstimateWorstListener()
	transitTime = max(transitTime, u.suspectSlowerLink())
	isComplete, nearest := u.subscription.route != nil, time.Duration(0)
	for _, parent := range u.subscription.parents {
		if parent.hasSession() {
			nearest = min(cmp.Or(nearest, parent.MinRoundTrip()), parent.MinRoundTrip())
		} else if parent.isResponsive() {
			isComplete = false
		}
	}
	if isComplete {
		return transitTime
	}
	return max(transitTime, nearest+ProxyAllowance)
}

// suspectSlowerLink returns the newest round trip to any parent if it is far above the least one, or else zero. After
// a handshake during the burst, such a link shortens the lifetime of frames by that much. A server's full link explains the sample.
func (u Uplink) suspectSlowerLink() time.Duration {
	var newest *transport.Session
	for _, parent := range u.subscription.parents {
		if session := parent.Session(); session != nil && (newest == nil || session.LastReceived() > newest.LastReceived()) {
			newest = session
		}
	}
	// A session that began after the change has no earlier round trip to compare with.
	showsStep := func(other *parent) bool {
		session := other.Session()
		return session != nil && session.IsDelayStep(min(session.PredictRoundTripTime(), newest.PredictRoundTripTime()))
	}
	if u.HasFullLink() || !slices.ContainsFunc(u.subscription.parents, showsStep) {
		return 0
	}
	return min(newest.PredictRoundTripTime()+ProxyAllowance, transport.MaxLiveRoundTrip)
}

// PreferReplica makes replica the first choice of SelectTalkPaths. Zero restores the order of the route. A grant names
// only a replica that has its listeners, and a stalling one only if the others have no room.
func (u Uplink) PreferReplica(replica wire.ID) {
	u.subscription.preferredReplica = replica
	if parent := u.subscription.findParent(replica); parent != nil {
		parent.report.isCold, u.subscription.toleratedStall = false, parent.Stall()
	}
}

// SelectTalkPaths returns the paths that must carry a talker's frames, so that requiredCount of them
// acknowledge on time and have all their listeners. Audio therefore moves to another replica without
// a failure detector or an election. The result is valid until the next call of any method.
func (u Uplink) SelectTalkPaths(requiredCount int) []path.Candidate {
	return u.selectTalkPaths(requiredCount, false)
}

// SelectTailPaths is SelectTalkPaths for the last frames of a burst, which expire earlier on a substitute.
func (u Uplink) SelectTailPaths(requiredCount int) []path.Candidate {
	return u.selectTalkPaths(requiredCount, true)
}

func (u Uplink) selectTalkPaths(requiredCount int, isUrgent bool) []path.Candidate {
	s := u.subscription
	for _, parent := range s.parents {
		if parent.hasSession() && !s.route.GetDelegated() && parent.report.isCold && s.env.Scheduler.Now() >= parent.report.warmAt {
			// If its listeners are late, the route of the reply names the replica last.
			parent.report.warmAt = clock.Never
			s.RefreshParent(parent.Peer())
		}
	}
	candidates := u.listTalkCandidates()
	for index, candidate := range candidates {
		if candidate.Peer() == s.preferredReplica && !candidate.IsPartial {
			copy(candidates[1:], candidates[:index])
			candidate.ToleratedStall = s.toleratedStall
			candidates[0] = candidate
		}
	}
	for index := range candidates {
		candidates[index].IsUrgent = isUrgent
	}
	selected := path.Select(candidates, requiredCount)
	if old := s.findUnreplacedIngress(); old != nil {
		index := slices.IndexFunc(candidates, func(candidate path.Candidate) bool { return candidate.Estimator == old.Estimator })
		if index >= len(selected) {
			retained := candidates[index]
			copy(candidates[1:], candidates[:index])
			candidates[0] = retained
			return candidates[:len(selected)+1]
		}
	}
	return selected
}

// findUnreplacedIngress returns the replica that has left the route while it was acknowledging frames, until one of the
// route has acknowledged some, or else nil. The talker may be unable to reach its next choice.
func (s *Subscription) findUnreplacedIngress() (old *parent) {
	for _, parent := range s.parents {
		switch {
		case s.route == nil || s.route.Delegated, parent.isAssigned && parent.talkAckedAt > s.routeChangedAt:
			return nil
		case !parent.isAssigned && parent.talkAckedAt != 0 && s.env.Scheduler.Since(parent.talkAckedAt) < maxHiddenSilence:
			old = parent
		}
	}
	return old
}

// ListUsableReplicas returns UsableReplicas and StallingReplicas of wire.FloorRequest.
func (u Uplink) ListUsableReplicas() (usableTags, stallingTags []uint32) {
	if u.subscription.route.GetDelegated() {
		return nil, nil
	}
	listTags := func(candidates []path.Candidate) (tags []uint32) {
		for _, candidate := range candidates {
			tags = append(tags, wire.ComputeProcessTag(candidate.Peer(), u.subscription.findParent(candidate.Peer()).report.bootID))
		}
		return tags
	}
	equivalent, stalling := path.ListUsable(u.listTalkCandidates())
	return listTags(equivalent), listTags(stalling)
}

// listTalkCandidates counts a cold replica as partial only until it expects its listeners.
func (u Uplink) listTalkCandidates() []path.Candidate {
	s := u.subscription
	candidates := s.listCandidates((*parent).hasSession)
	for index := range candidates {
		now, parent := s.env.Scheduler.Now(), s.findParent(candidates[index].Peer())
		isCold := !s.route.GetDelegated() && parent.report.isCold && now < parent.report.warmAt
		isRetiring := !parent.isAssigned && s.route != nil // Its listeners leave it.
		candidates[index].IsPartial = candidates[index].IsPartial || isCold || isRetiring || now < parent.isolatedUntil
	}
	return candidates
}

// IsHealthyReplica reports whether server is a healthy parent that accepts frames itself.
func (u Uplink) IsHealthyReplica(server wire.ID) bool {
	parent := u.subscription.findParent(server)
	return parent != nil && parent.isAssigned && !u.subscription.route.GetDelegated() && !parent.report.mayBeCutOff && parent.State() == path.Healthy
}

// ExpectTalkAck records that server must acknowledge the frames before end.
func (u Uplink) ExpectTalkAck(server wire.ID, end uint32) {
	s := u.subscription
	parent, allowance := s.findParent(server), time.Duration(0)
	if !parent.isAssigned || s.route.Delegated {
		allowance = ProxyAllowance
	}
	parent.Expect(s.buildKey(wire.KindTalk, uint64(end)), allowance)
}

// HandleTalkAck records server's acknowledgement of a batch.
func (u Uplink) HandleTalkAck(server wire.ID, ack wire.TalkAck) {
	s := u.subscription
	if parent := s.findParent(server); parent != nil {
		parent.talkAckedAt = s.env.Scheduler.Now()
		parent.ReportBacklog(ack.HasBacklog)
		if ack.Cause == wire.AckNearCapacity {
			parent.ObserveNearCapacity()
		}
		if ack.Cause == wire.AckOfIsolatedReplica {
			parent.isolatedUntil = s.env.Scheduler.Now().Add(isolationMemory)
		}
		excess := parent.Confirm(s.buildKey(wire.KindTalk, uint64(ack.End)))
		if ack.Cause != wire.AckOfRetransmission {
			s.config.Link.ObserveOriginal(excess - path.MinQueueingDelay)
		}
		if excess > path.MinQueueingDelay && ack.Cause != wire.AckOfRetransmission {
			parent.ObserveQueue(excess, ack.Cause == wire.AckOfOriginal)
			// The replies show whether another server would be better. The queue in front of one server otherwise
			// looks like a stall of this node's link for as long as it grows.
			if !ack.HasBacklog && (ack.Cause != wire.AckOfOriginal || s.config.Link.IsMostlyLate()) {
				s.ProbeParents()
			}
		}
	}
}

// SendRequest sends a control message to the best parent for copyIndex 0, and to the others in turn
// for further copies. If an earlier copy is overdue, it goes to every parent: at once at first, and
// then in turn, in case they are overloaded.
func (u Uplink) SendRequest(kind wire.Kind, request proto.Message, copyIndex int, isOverdue bool, options transport.SendOptions) {
	s := u.subscription
	candidates := s.listCandidates((*parent).hasSession)
	// Any parent forwards a floor request, but the leader saves a hop.
	leaderIndex := slices.IndexFunc(candidates, func(candidate path.Candidate) bool { return s.findParent(candidate.Peer()).isLeader })
	if kind == wire.KindFloorRequest && leaderIndex > 0 {
		candidates[0], candidates[leaderIndex] = candidates[leaderIndex], candidates[0]
	}
	targets := path.Select(candidates, 1)
	switch {
	case len(targets) == 0:
	case isOverdue && copyIndex < maxBroadcastCopyCount && !s.config.Link.IsStalled() &&
		(options.IsProtected || !u.HasFullLink()):
		targets = candidates
	case copyIndex > 0 || s.config.Link.IsStalled():
		// Toward a full link a press has only a few attempts, so none goes to a parent that has probably failed.
		isOvertaken := func(candidate path.Candidate) bool { return candidate.IsClearlyOvertaken() }
		if u.HasFullLink() && slices.ContainsFunc(candidates, func(candidate path.Candidate) bool { return !isOvertaken(candidate) }) {
			candidates = slices.DeleteFunc(candidates, isOvertaken)
		}
		targets = candidates[copyIndex%len(candidates):][:1]
	}
	for _, target := range targets {
		target.Session().SendProtoWithOptions(kind, request, options)
	}
	if isOverdue {
		s.endDiscoveryBackoff()
	}
}

// BroadcastRequest sends an overdue control message to every parent.
func (u Uplink) BroadcastRequest(kind wire.Kind, request proto.Message, options transport.SendOptions) {
	for _, target := range u.subscription.listCandidates((*parent).hasSession) {
		target.Session().SendProtoWithOptions(kind, request, options)
	}
	u.subscription.endDiscoveryBackoff()
}

// HasFullLink reports whether the link of any parent is full.
func (u Uplink) HasFullLink() bool {
	return slices.ContainsFunc(u.subscription.parents, (*parent).HasFullLink)
}

// LacksRelays reports whether a busy parent gains less from its relays than it would from full batches.
func (u Uplink) LacksRelays() bool {
	return slices.ContainsFunc(u.subscription.parents, func(target *parent) bool { return target.report.lacksRelays })
}

// NeedsLargeBatches reports whether the datagrams of small batches might overload a parent.
func (u Uplink) NeedsLargeBatches() bool {
	return u.subscription.config.Link.IsCongested() || slices.ContainsFunc(u.subscription.parents, func(target *parent) bool {
		return target.report.needsLargeBatches || target.IsLoaded() || target.HasBacklog()
	})
}
