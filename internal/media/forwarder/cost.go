package forwarder

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/media/subscription"
)

// What a burst costs a server in datagrams per second, sent plus received, on a link with 1% loss.
// The estimate matters only until the server has measured the burst.
const (
	datagramsPerListener = 18
	// A group with relays has shorter batches.
	datagramsPerListenerWithRelays = 25
	// datagramsPerSource covers the incoming frames, their acknowledgements and the lease renewals.
	datagramsPerSource = 40
)

// minReportedGrowth is the number of new subscribers whose cost is negligible.
const minReportedGrowth = 12

// EstimateDemand implements admission.Topology.
func (s *Service) EstimateDemand(burst admission.Burst) (demand admission.Demand) {
	t := s.getOrCreateStream(burst.Group)
	// Any server can have listeners of any group on its pages.
	listenerCounts := t.countListenersByServer()
	for _, server := range wire.SortedIDs(listenerCounts) {
		cost := admission.Cost{Server: server, DatagramRate: t.estimateFanoutRate(listenerCounts[server])}
		cost.IsGateway = !slices.ContainsFunc(t.layout.fanoutServers, func(member overlay.Member) bool { return member.ID == server })
		demand.FanoutServers = append(demand.FanoutServers, cost)
	}
	if len(t.layout.fanoutServers) > 0 {
		return demand
	}
	// Every listener subscribes to every replica, but only the one that the talker uses forwards.
	var rate float64
	for _, child := range t.subscribers {
		if !child.isLocal() && child.mode != subscription.ModeStandby {
			rate += datagramsPerListener
		}
	}
	for _, replica := range t.layout.replicas[:t.layout.liveCount] {
		demand.LiveReplicas = append(demand.LiveReplicas, replica.ID)
	}
	usable := t.listUsableReplicas(burst)
	for index, replica := range slices.Concat(usable, t.listOfferedReplicas(burst.StallingReplicas)) {
		cost := admission.Cost{Server: replica, DatagramRate: rate + t.estimateFanoutRate(listenerCounts[replica]), IsStalling: index >= len(usable)}
		demand.Replicas = append(demand.Replicas, cost)
	}
	return demand
}

func (t *stream) estimateFanoutRate(listenerCount int) float64 {
	if t.layout.usesRelays && !t.lacksRelays {
		return datagramsPerSource + datagramsPerListenerWithRelays*float64(listenerCount)
	}
	return datagramsPerSource + datagramsPerListener*float64(listenerCount)
}

// listOfferedReplicas returns those of tags that have their listeners. A replica that has restarted since looks idle, but has none.
func (t *stream) listOfferedReplicas(tags []uint32) (offered []wire.ID) {
	for _, tag := range tags[:min(len(tags), len(t.service.replicaBuffer))] {
		for _, replica := range t.layout.replicas[:t.layout.liveCount] {
			if wire.ComputeProcessTag(replica.ID, replica.BootID) == tag && !t.service.load.IsWarmingUp(replica.ID) {
				offered = append(offered, replica.ID)
			}
		}
	}
	return offered
}

// listUsableReplicas returns those that the talker prefers. Without any, it returns the first one of the talker's route.
func (t *stream) listUsableReplicas(burst admission.Burst) []wire.ID {
	if usable := t.listOfferedReplicas(burst.UsableReplicas); len(usable) > 0 {
		return usable
	}
	for _, child := range t.subscribers {
		if child.id == burst.Talker && child.mode != subscription.ModeStandby && len(t.layout.replicas) > 0 {
			return []wire.ID{t.listReplicas(child.site)[0].ID}
		}
	}
	return []wire.ID{t.service.ring.SelfID()}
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
		// A listener of all replicas is in the cost of the one that the talker uses, even while it needs a bridge.
		usesAllReplicas := t.isSource() && !t.isDelegated(child) && !child.isLocal()
		if !child.isServer && !usesAllReplicas && child.requestedMode == subscription.ModeAll && (child.relay == nil || isLinkLimited) {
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
