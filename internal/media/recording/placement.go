package recording

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	copyCount = 2
	// spareCountPerSite is how many servers of each site are candidates besides the replicas.
	spareCountPerSite = 4
	// refusalLifetime is how long a server that has reported a full or failed store gets no further copy.
	refusalLifetime = 3 * time.Second
	// A replica whose recordings take more than maxReplicaFill of their space ranks with the other candidates.
	maxReplicaFill = 0.9
)

// storageServerTable has what the choice of the servers that keep a record depends on.
type storageServerTable struct {
	storeStatuses map[wire.ID]storeStatus
	// permanentCount is the number of servers that are not leaving, or zero if it must be counted
	// again. Failed servers count, so an outage never lowers what "stored" means.
	permanentCount  int
	hasSeveralSites bool
}

// storeStatus is what a server said after the latest write. An unknown server counts as empty.
type storeStatus struct {
	fillRatio float32
	// refusal is diskFull or storeFailed, until refusedUntil.
	refusal      wire.RecordingRefusal
	refusedUntil clock.Time
}

// placementPolicy orders the candidates for a record's copies.
type placementPolicy uint8

const (
	// placeNewBurst prefers the replicas, which have sessions to each other, the emptiest first.
	placeNewBurst placementPolicy = iota
	// placeNewReport prefers the replicas in a fixed order, so that all servers merge into the same two copies.
	placeNewReport
	// placeReplacement prefers the emptiest server.
	placeReplacement
)

// placement is one attempt to make a record durable in two sites.
type placement struct {
	group     wire.ID
	policy    placementPolicy
	preferred []wire.ID
	// excluded have refused this record.
	excluded []wire.ID
	// send gives a copy to server. partner is the other storage server, or zero.
	send func(server, partner wire.ID, done func(wire.RecordingRefusal))
}

func isLeaving(member overlay.Member) bool {
	return member.State == overlay.StateDraining || member.State == overlay.StateLeft
}

// countRequiredCopies returns copyCount, unless the overlay has a single server.
func (s *Service) countRequiredCopies() int {
	if s.permanentCount == 0 {
		members := slices.DeleteFunc(s.layers.Overlay.Members(), isLeaving)
		isInOtherSite := func(member overlay.Member) bool { return member.Site != members[0].Site }
		s.permanentCount, s.hasSeveralSites = len(members), slices.ContainsFunc(members, isInOtherSite)
	}
	return min(max(s.permanentCount, 1), copyCount)
}

// areSeparate reports whether two servers may hold the two copies of a record.
func (s *Service) areSeparate(first, second wire.ID) bool {
	firstMember, _ := s.layers.Overlay.GetMember(first)
	secondMember, _ := s.layers.Overlay.GetMember(second)
	return s.countRequiredCopies() == copyCount && first != second &&
		(!s.hasSeveralSites || firstMember.Site != secondMember.Site)
}

func (s *Service) sharesHost(first, second wire.ID) bool {
	firstMember, _ := s.layers.Overlay.GetMember(first)
	secondMember, _ := s.layers.Overlay.GetMember(second)
	return firstMember.SharesHost(&secondMember)
}

// isAvailable reports whether server can commit now, as far as the overlay knows.
func (s *Service) isAvailable(server wire.ID) bool {
	ring := s.layers.Overlay
	member, isKnown := ring.GetMember(server)
	return isKnown && member.State == overlay.StateActive && ring.IsAlive(server) && !ring.IsDiskStalled(server)
}

func (s *Service) getRecentRefusal(server wire.ID) wire.RecordingRefusal {
	if status := s.storeStatuses[server]; s.getTime() < status.refusedUntil {
		return status.refusal
	}
	return accepted
}

// selectStorageServers returns up to countRequiredCopies separate servers that satisfy isEligible.
func (s *Service) selectStorageServers(p placement, isEligible func(wire.ID) bool) (selected []wire.ID) {
	selectFrom := func(candidates []wire.ID) (isComplete bool) {
		for _, mayShareHost := range []bool{false, true} {
			for _, server := range candidates {
				isSecond := len(selected) == 1 && s.areSeparate(selected[0], server) &&
					(mayShareHost || !s.sharesHost(selected[0], server))
				if (len(selected) == 0 || isSecond) && isEligible(server) {
					selected = append(selected, server)
				}
			}
		}
		return len(selected) == s.countRequiredCopies()
	}
	compareFill := func(a, b wire.ID) int {
		return cmp.Compare(s.storeStatuses[a].fillRatio, s.storeStatuses[b].fillRatio)
	}
	isNearlyFull := func(server wire.ID) bool { return s.storeStatuses[server].fillRatio > maxReplicaFill }
	replicas := slices.DeleteFunc(s.listReplicas(p.group), isNearlyFull)
	if p.policy == placeNewBurst {
		slices.SortStableFunc(replicas, compareFill)
	}
	if selectFrom(p.preferred) || p.policy != placeReplacement && selectFrom(replicas) {
		return selected
	}
	candidates := s.listReplicas(p.group)
	for _, site := range s.layers.Overlay.Sites() {
		for _, spare := range s.layers.Overlay.ListSuccessorsWhere(p.group, site, spareCountPerSite, isEligible) {
			candidates = append(candidates, spare.ID)
		}
	}
	slices.SortStableFunc(candidates, compareFill)
	selectFrom(candidates)
	return selected
}

// explainShortage returns why too few servers take a record. That is final only if it would be so even
// after every restart and stall has ended.
func (s *Service) explainShortage(p placement) wire.RecordingRefusal {
	refusal := unavailable
	mayAccept := func(server wire.ID) bool {
		member, _ := s.layers.Overlay.GetMember(server)
		refusal = cmp.Or(s.getRecentRefusal(server), refusal)
		return !member.IsFailed && !isLeaving(member) && s.getRecentRefusal(server) == accepted
	}
	if len(s.selectStorageServers(p, mayAccept)) == s.countRequiredCopies() {
		return unavailable
	}
	return refusal
}

// placeCopies sends the record to its storage servers, and selects again while one refuses. If too few
// remain, it still sends to the last one.
func (s *Service) placeCopies(p placement, done func(storedCount int, refusal wire.RecordingRefusal)) {
	servers := s.selectStorageServers(p, func(server wire.ID) bool {
		// A full store can keep a copy that it has.
		mayHaveCopy := p.policy == placeReplacement && slices.Contains(p.preferred, server)
		return s.isAvailable(server) && !slices.Contains(p.excluded, server) &&
			(mayHaveCopy || s.getRecentRefusal(server) == accepted)
	})
	excludedCount := len(p.excluded)
	countDown := newCountdown(len(servers), func() {
		switch p.preferred = servers; {
		case len(p.excluded) > excludedCount:
			s.placeCopies(p, done)
		case len(servers) < s.countRequiredCopies():
			done(len(servers), s.explainShortage(p))
		default:
			done(len(servers), accepted)
		}
	})
	for index, server := range servers {
		var partner wire.ID
		if len(servers) == copyCount {
			partner = servers[1-index]
		}
		p.send(server, partner, func(refusal wire.RecordingRefusal) {
			if refusal != accepted {
				p.excluded = append(p.excluded, server)
			}
			countDown()
		})
	}
}

func (s *Service) sendCopy(server wire.ID, request *wire.ArchiveCall_Copy, done func(wire.RecordingRefusal)) {
	s.sendWrite(server, &wire.ArchiveCall{Method: &wire.ArchiveCall_Copy_{Copy: request}}, done)
}

func (s *Service) sendReports(server wire.ID, request *wire.ArchiveCall_Reports, done func(wire.RecordingRefusal)) {
	if !s.isUpgraded(server) {
		done(unavailable)
		return
	}
	s.sendWrite(server, &wire.ArchiveCall{Method: &wire.ArchiveCall_Reports_{Reports: request}}, done)
}

func (s *Service) sendWrite(server wire.ID, request *wire.ArchiveCall, done func(wire.RecordingRefusal)) {
	s.call(server, request, func(result *wire.ArchiveResult) {
		status := s.storeStatuses[server]
		if result.Refusal == storeFailed && status.refusal != storeFailed && server != s.layers.Overlay.SelfID() {
			s.scheduleRepair(server, repairDelay)
		}
		if result.Refusal == diskFull || result.Refusal == storeFailed {
			status.refusal, status.refusedUntil = result.Refusal, s.getTime().Add(refusalLifetime)
		}
		status.fillRatio = cmp.Or(result.FillRatio, status.fillRatio)
		s.storeStatuses[server] = status
		done(result.Refusal)
	})
}
