package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/media/subscription"
)

// What a burst costs a server in datagrams per second, sent plus received, on a link with 1% loss.
// The estimate matters only until the server has measured the burst.
const (
	datagramsPerListener = 18
	// A large group has shorter batches. A page costs as much, since a write to it counts as two datagrams.
	datagramsPerDelegatedListener = 25
	// datagramsPerSource covers the incoming frames, their acknowledgements and the lease renewals.
	datagramsPerSource = 40
)

// minReportedGrowth is the number of new subscribers whose cost is negligible.
const minReportedGrowth = 12

// EstimateBurstCosts implements admission.Topology.
func (s *Service) EstimateBurstCosts(group, talker wire.ID) (costs []admission.Cost) {
	t := s.getOrCreateStream(group)
	// Any server can have listeners of any group on its pages.
	listenerCounts := t.countListenersByServer()
	for _, server := range wire.SortedIDs(listenerCounts) {
		rate := datagramsPerSource + datagramsPerDelegatedListener*float64(listenerCounts[server])
		costs = append(costs, admission.Cost{Server: server, DatagramRate: rate})
	}
	if len(t.layout.fanoutServers) > 0 {
		return costs
	}
	// Every listener subscribes to every replica, but only the one nearest to the talker forwards.
	source := s.ring.SelfID()
	isTalker := func(child *subscriber) bool { return child.id == talker && child.mode != subscription.ModeStandby }
	if index := slices.IndexFunc(t.subscribers, isTalker); index >= 0 {
		if replicas := t.listReplicas(t.subscribers[index].site); len(replicas) > 0 {
			source = replicas[0].ID
		}
	}
	index := slices.IndexFunc(costs, func(cost admission.Cost) bool { return cost.Server == source })
	if index < 0 {
		index, costs = len(costs), append(costs, admission.Cost{Server: source, DatagramRate: datagramsPerSource})
	}
	for _, child := range t.subscribers {
		if !child.isLocal() && child.mode != subscription.ModeStandby {
			costs[index].DatagramRate += datagramsPerListener
		}
	}
	return costs
}

// countListenersByServer returns how many handsets each server sends every batch, whichever replica accepts it. It has
// the fan-out servers, and the other servers that have such listeners.
func (t *stream) countListenersByServer() map[wire.ID]int {
	counts := map[wire.ID]int{}
	for _, server := range t.layout.fanoutServers {
		counts[server.ID] = 0
	}
	if count := t.countDirectListeners(); count > 0 {
		counts[t.service.ring.SelfID()] = count
	}
	for _, child := range t.subscribers {
		if child.isServer && child.listenerCount > 0 {
			counts[child.id] = int(child.listenerCount)
		}
	}
	return counts
}

// countDirectListeners includes the children of relays on a limited link, where a short queue makes all of them send
// NACKs and so receive directly.
func (t *stream) countDirectListeners() (count int) {
	isLinkLimited := t.service.isLinkLimited()
	for _, child := range t.subscribers {
		if !child.isServer && child.requestedMode == subscription.ModeAll && (child.relay == nil || isLinkLimited) {
			count++
		}
	}
	return count
}

// refreshListenerCount tells the replicas at once if the count that they have is wrong by a factor of two.
func (t *stream) refreshListenerCount() {
	if len(t.layout.fanoutServers) > 0 {
		count := t.countDirectListeners()
		if max(count, t.reportedListenerCount) > 2*min(count, t.reportedListenerCount)+membersPerServer {
			t.upstream.Refresh()
		}
	}
}

// reportSubscriberGrowth keeps the replicas' count within an eighth during a mass join, since a limited link has no
// slack for the error that refreshListenerCount permits.
func (t *stream) reportSubscriberGrowth() {
	if t.upstream != nil && len(t.layout.fanoutServers) > 0 && t.service.isLinkLimited() &&
		len(t.subscribers) > t.reportedSubscriberCount*9/8+minReportedGrowth {
		t.upstream.Refresh()
	}
}

func (s *Service) isLinkLimited() bool { return s.load.GetLinkInterval() > 0 }

// ListControllers implements admission.Topology.
func (s *Service) ListControllers() []wire.ID {
	servers := map[wire.ID]struct{}{}
	for rangeID, streams := range s.rangeStreams {
		if slices.ContainsFunc(streams, func(t *stream) bool { return len(t.subscribers) > 0 }) {
			for _, replica := range s.ring.LocateRange(rangeID).Replicas {
				servers[replica.Server] = struct{}{}
			}
		}
	}
	delete(servers, s.ring.SelfID())
	return wire.SortedIDs(servers)
}

// GetSentAudio implements admission.Topology.
func (s *Service) GetSentAudio() time.Duration {
	return time.Duration(s.stats.FramesSent) * wire.FrameDuration
}

// HasPendingNotices implements admission.Topology. The warm-up of a new replica covers a short delay.
func (s *Service) HasPendingNotices() bool {
	return s.nextNoticeAt.Sub(s.env.Scheduler.Now()) > warmUpDuration/4
}

// HasNewReplica implements admission.Topology.
func (s *Service) HasNewReplica() bool {
	for _, since := range s.sourceSince {
		if s.env.Scheduler.Since(since) < subscription.RefreshInterval {
			return true
		}
	}
	return len(s.sourceSince) == 0
}
