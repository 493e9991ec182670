package subscription

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/network/transport"
)

const (
	// ProxyAllowance covers the round trip between a fan-out server and a replica.
	ProxyAllowance = 40 * time.Millisecond
	// maxBroadcastCopyCount is how many copies of a request may go to several parents each.
	maxBroadcastCopyCount = 5
)

// listCandidates returns the parents that satisfy isEligible, in the order of the route. The result is
// valid until the next call.
func (s *Subscription) listCandidates(isEligible func(*parent) bool) []path.Candidate {
	s.candidates = s.candidates[:0]
	for _, parent := range s.parents {
		if isEligible(parent) {
			s.candidates = append(s.candidates, path.Candidate{
				Estimator: parent.Estimator, IsCutOff: parent.report.mayBeCutOff || !parent.isResponsive(), IsPartial: !parent.isConfirmed(),
			})
		}
	}
	return s.candidates
}

func (p *parent) hasSession() bool { return p.Session() != nil }

// GetRoundTripRange returns the shortest and longest typical round trip to a parent, or zeros.
func (s *Subscription) GetRoundTripRange() (shortest, longest time.Duration) {
	return s.measureParents((*path.Estimator).RoundTrip)
}

// measureParents returns the range of getDelay over the parents in the best state but for Probing.
func (s *Subscription) measureParents(getDelay func(*path.Estimator) time.Duration) (shortest, longest time.Duration) {
	bestState := path.Failed
	for _, parent := range s.parents {
		bestState = min(bestState, parent.State())
	}
	for _, parent := range s.parents {
		if parent.State() <= max(bestState, path.Probing) {
			delay := getDelay(parent.Estimator)
			shortest, longest = min(cmp.Or(shortest, delay), delay), max(longest, delay)
		}
	}
	return shortest, longest
}

// EstimateWorstListener returns the least time that this node's frames need to a listener in another
// site whose link is like this one, and that listener's least round trip to the server that repairs them.
// Queues do not count, so that they cause no smaller batches, which would lengthen them.
func (s *Subscription) EstimateWorstListener() (transitTime, repairTime time.Duration) {
	shortest, longest := s.measureParents((*path.Estimator).MinRoundTrip)
	if s.route.GetDelegated() {
		return longest, longest // The frames may cross between sites to a replica, and again from it.
	}
	return (shortest + longest) / 2, longest
}

// SelectTalkPaths returns the paths that must carry a talker's frames, so that requiredCount of them
// acknowledge on time and have all their listeners. Audio therefore moves to another replica without
// a failure detector or an election. The result is valid until the next call of any method.
func (s *Subscription) SelectTalkPaths(requiredCount int) []path.Candidate {
	candidates := s.listCandidates((*parent).hasSession)
	for index := range candidates {
		isCold := !s.route.GetDelegated() && s.env.Scheduler.Now() < s.findParent(candidates[index].Peer()).report.warmAt
		candidates[index].IsPartial = candidates[index].IsPartial || isCold
	}
	return path.Select(candidates, requiredCount)
}

// IsHealthyReplica reports whether server is a healthy parent that accepts frames itself.
func (s *Subscription) IsHealthyReplica(server wire.ID) bool {
	parent := s.findParent(server)
	return parent != nil && parent.isAssigned && !s.route.GetDelegated() && !parent.report.mayBeCutOff && parent.State() == path.Healthy
}

// ExpectTalkAck records that server must acknowledge the frames before end.
func (s *Subscription) ExpectTalkAck(server wire.ID, end uint32) {
	parent, allowance := s.findParent(server), time.Duration(0)
	if !parent.isAssigned || s.route.Delegated {
		allowance = ProxyAllowance
	}
	parent.Expect(s.buildKey(wire.KindTalk, uint64(end)), allowance)
}

// HandleTalkAck records server's acknowledgement of a batch of batchSize frames.
func (s *Subscription) HandleTalkAck(server wire.ID, ack wire.FrameRange, batchSize int) {
	if parent := s.findParent(server); parent != nil {
		if ack.CopyCount == wire.AckNearCapacity {
			parent.ObserveNearCapacity()
		}
		excess := parent.Confirm(s.buildKey(wire.KindTalk, uint64(ack.End)))
		if excess > path.MinQueueingDelay && ack.CopyCount != wire.AckOfRetransmission {
			parent.ObserveQueue(batchSize, excess, ack.CopyCount == wire.AckOfOriginal)
			if ack.CopyCount != wire.AckOfOriginal {
				s.ProbeParents() // The replies show whether another server would be better.
			}
		}
	}
}

func (s *Subscription) buildKey(kind wire.Kind, number uint64) path.RequestKey {
	return path.RequestKey{Kind: kind, Group: s.config.Group, Number: number}
}

// SendRequest sends a control message to the best parent for copyIndex 0, and to the others in turn
// for further copies. If an earlier copy is overdue, it goes to every parent: at once at first, and
// then in turn, in case they are overloaded.
func (s *Subscription) SendRequest(kind wire.Kind, request proto.Message, copyIndex int, isOverdue bool, options transport.SendOptions) {
	candidates := s.listCandidates((*parent).hasSession)
	// Any parent forwards a floor request, but the leader saves a hop.
	leaderIndex := slices.IndexFunc(candidates, func(candidate path.Candidate) bool { return s.findParent(candidate.Peer()).isLeader })
	if kind == wire.KindFloorRequest && leaderIndex > 0 {
		candidates[0], candidates[leaderIndex] = candidates[leaderIndex], candidates[0]
	}
	targets := path.Select(candidates, 1)
	switch {
	case len(targets) == 0:
	case isOverdue && copyIndex < maxBroadcastCopyCount && !s.config.Link.IsStalled():
		targets = candidates
	case copyIndex > 0:
		targets = candidates[copyIndex%len(candidates):][:1]
	}
	for _, target := range targets {
		target.Session().SendProtoWithOptions(kind, request, options)
	}
	if isOverdue {
		s.endDiscoveryBackoff()
	}
}

// GetPrimarySession returns the session to the parent that delivers a delegated group, or nil.
func (s *Subscription) GetPrimarySession() *transport.Session {
	if primary := s.getPrimary(); primary != nil {
		return primary.Session()
	}
	return nil
}

// ProbeParents refreshes the parents together, at most once per maxRetryInterval. Their replies show
// which of them is slow, cut off or restarted, long before the next regular refresh would.
func (s *Subscription) ProbeParents() {
	if now := s.env.Scheduler.Now(); now >= s.nextProbe {
		s.nextProbe = now.Add(maxRetryInterval)
		for _, parent := range s.parents {
			if parent.unansweredCount == 0 {
				parent.unansweredCount++ // The reason for the probe counts as a first attempt.
				s.RefreshParent(parent.Peer())
			}
		}
	}
}

// GetIntensity returns the lowest intensity of repair that any parent calls for.
func (s *Subscription) GetIntensity() (intensity repair.Intensity) {
	for _, parent := range s.parents {
		intensity = max(intensity, parent.GetIntensity())
	}
	return intensity
}
