package admission

import (
	"time"

	"ringtalk/internal/network/transport"
)

const (
	// maxNominalShare is the capacity of a fast host over machine.Load.NominalDatagramRate.
	maxNominalShare = 3
	// During a handover, a burst takes maxPathCount paths.
	maxPathCount         = 2
	maxTrainPostponement = 2 * time.Minute
	// An incident brings a server its listeners faster than trains can test the link, and fills it so that they cannot.
	// The link is therefore tested in advance for reservedSessionCount further sessions, the share of two fan-out servers.
	reservedSessionCount = 128
)

// updateLinkCapacity tests the link only up to the rate that sessionCount peers and an incident can cause, and that the
// processors can reach. A server that has shed its listeners ignores the former, since they would return.
func (s *Service) updateLinkCapacity(sessionCount int) {
	g := &s.gauge
	reachableRate := max(ordinaryLimit*g.processorCapacity.median, maxNominalShare*g.latest.NominalDatagramRate)
	streamRate := datagramsPerStream * g.packetsPerDatagram.median
	s.probe.callRate = float64(sessionCount) * streamRate
	reservedRate := maxPathCount * reservedSessionCount * streamRate
	neededRate := selectLimit(maxPathCount*s.probe.callRate+reservedRate, reachableRate*g.packetsPerDatagram.median)
	isShedding := s.isShedding(s.ring.SelfID())
	if isShedding {
		neededRate = max(neededRate, reachableRate*g.packetsPerDatagram.median)
	}
	neededRate = selectLimit(neededRate, s.statedLinkRate)
	s.neededLinkRate = neededRate
	s.applyLinkLimit()
	isRestricting := (s.reportedLoad >= nearCapacityLoad || isShedding) && g.getCapacity() == g.linkCapacity
	switch {
	case isRestricting && isShedding, s.link.congestedCount >= sustainedSampleCount, s.env.Scheduler.Now() < s.link.trialUntil:
		s.probe.endBackoff(retestInterval)
	case isRestricting:
		s.probe.endBackoff(busyRetestInterval)
	}
	// A train would overflow an interface that has dropped packets.
	if max(s.link.rate, minCongestedRate) >= neededRate || s.link.isCongested() || s.drops.getLimit() > 0 || !s.probe.isAttemptDue() {
		return
	}
	// A mass connection makes the long trains of all servers of a host due together, and they would keep it saturated.
	if s.ring.GetStarvation() > 0 && !isRestricting && s.link.rate >= reservedRate {
		s.probe.nextAttemptAt = s.env.Scheduler.Now().Add(time.Duration(s.env.Random.Int64N(int64(maxTrainPostponement))))
		return
	}
	// Under a false limit the server seems full, and only the first echo shows whether it is.
	if peers := s.listProbePeers(); len(peers) > 0 && (isRestricting || !s.isFull()) {
		s.probe.startAttempt(peers, s.IsBusy())
	}
}

// applyLinkLimit passes the lowest of the limits to admission and to the output queue.
func (s *Service) applyLinkLimit() {
	packetRate := selectLimit(selectLimit(s.link.getLimit(s.neededLinkRate), s.statedLinkRate), s.drops.getLimit())
	s.gauge.setLinkLimit(packetRate)
	if s.env.Scheduler.Now() < s.link.trialUntil {
		packetRate = selectLimit(packetRate, s.link.trialRate)
	}
	s.endpoint.SetLinkInterval(s.gauge.computeLinkInterval(packetRate))
}

// handleCongestion slows the output before the link's queue is full. Behind a full one, frames are too old for any remedy.
func (s *Service) handleCongestion(congestion transport.LinkCongestion) (isPlausible bool) {
	packetRate := congestion.CarriedRate / s.gauge.getOwnLinkShare()
	// At a low rate the link is faulty rather than full, unless it has never carried much more.
	isFaulty := packetRate < minCongestedRate && packetRate < s.link.getUncongestedLimit()/2
	if !s.mayHaveQueue || s.env.Scheduler.ContentionDelay() >= minSaturatedDelay/2 || isFaulty || float64(s.gauge.bursts.rate) < minStreamShare*congestion.CarriedRate {
		return false
	}
	if congestion.IsConfirmed {
		s.env.Logger.Info("the link has a queue; slowing the output", "carried_packet_rate", int(packetRate))
		s.link.addCongestion(s.env.Scheduler.Now(), packetRate)
		s.applyLinkLimit()
	}
	return true
}

func (s *Service) listProbePeers() (peers []*transport.Session) {
	servers := s.topology.ListControllers()
	if len(servers) == 0 {
		servers = s.ring.ListNeighbors()
	}
	for _, server := range servers {
		peer := s.ring.GetSession(server)
		// A session that began behind the queue of a returning server has an inflated round trip, and could refute a true limit.
		isUnreliable := s.link.isConclusive() && s.IsWarmingUp(server)
		if peer != nil && !isUnreliable && s.ring.IsAlive(server) {
			peers = append(peers, peer)
		}
	}
	return peers
}
