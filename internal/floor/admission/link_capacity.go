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
)

// updateLinkCapacity tests the link only up to the rate that sessionCount peers can cause, and that the
// processors can reach. A server that has shed its listeners ignores the former, since they would return.
func (s *Service) updateLinkCapacity(sessionCount int) {
	g := &s.gauge
	reachableRate := max(ordinaryLimit*g.processorCapacity.median, maxNominalShare*g.latest.NominalDatagramRate)
	s.probe.callRate = float64(sessionCount) * datagramsPerStream * g.packetsPerDatagram.median
	neededRate := selectLimit(maxPathCount*s.probe.callRate, reachableRate*g.packetsPerDatagram.median)
	isShedding := s.isShedding(s.ring.SelfID())
	if isShedding {
		neededRate = max(neededRate, reachableRate*g.packetsPerDatagram.median)
	}
	neededRate = selectLimit(neededRate, s.statedLinkRate)
	g.setLinkLimit(selectLimit(s.link.getLimit(neededRate), s.statedLinkRate))
	isRestricting := (s.reportedLoad >= nearCapacityLoad || isShedding) && g.getCapacity() == g.linkCapacity
	switch {
	case isRestricting && isShedding, s.link.congestedCount >= sustainedSampleCount:
		s.probe.endBackoff(retestInterval)
	case isRestricting:
		s.probe.endBackoff(busyRetestInterval)
	}
	if max(s.link.rate, minCongestedRate) >= neededRate || s.link.isCongested() || !s.probe.isAttemptDue() {
		return
	}
	// A mass connection makes the trains of all servers of a host due together, and they would keep it saturated.
	if s.ring.GetStarvation() > 0 && !isRestricting {
		s.probe.nextAttemptAt = s.env.Scheduler.Now().Add(time.Duration(s.env.Random.Int64N(int64(maxTrainPostponement))))
		return
	}
	// Under a false limit the server seems full, and only the first echo shows whether it is.
	if peers := s.listProbePeers(); len(peers) > 0 && (isRestricting || !s.isFull()) {
		s.probe.startAttempt(peers, s.IsBusy())
	}
}

func (s *Service) listProbePeers() (peers []*transport.Session) {
	servers := s.topology.ListControllers()
	if len(servers) == 0 && s.isShedding(s.ring.SelfID()) {
		servers = s.ring.ListNeighbors() // Without trains, the limit would expire and the listeners return.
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
