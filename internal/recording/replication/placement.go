package replication

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
)

const (
	// CopyCount is the number of servers that keep a record.
	CopyCount = 2
	// spareCountPerSite is how many servers of each site are candidates besides the replicas.
	spareCountPerSite = 4
	// refusalLifetime is how long a server that has reported a full or failed store gets no further copy.
	refusalLifetime = 3 * time.Second
	// maxSilentCount is how many servers may leave one placement unanswered. Each costs a handshake and a probe, and
	// when all are slow the search would cover the ring.
	maxSilentCount = 8
	// A replica whose recordings take more than maxReplicaFill of their space ranks with the other candidates.
	maxReplicaFill = 0.9
)

// storageServerTable has what the choice of the servers that keep a record depends on.
type storageServerTable struct {
	storeStatuses map[wire.ID]storeStatus
	// rule.copyCount is zero if the rule must be derived again.
	rule separationRule
}

// separationRule says what "stored" means. It follows from the servers that are not leaving. Failed servers
// count, so an outage never weakens it.
type separationRule struct {
	copyCount                      int
	separatesSites, separatesHosts bool
}

func (r separationRule) permits(first, second *overlay.Member) bool {
	return r.copyCount == CopyCount && first.ID != second.ID &&
		(!r.separatesSites || first.Site != second.Site) && (!r.separatesHosts || !first.SharesHost(second))
}

// storeStatus is what a server said after the latest write. An unknown server counts as empty.
type storeStatus struct {
	fillRatio float32
	// refusal is diskFull or storeFailed, until refusedUntil.
	refusal      wire.RecordingRefusal
	refusedUntil clock.Time
}

// PlacementPolicy orders the candidates for a record's copies.
type PlacementPolicy uint8

const (
	// PlaceNewBurst prefers the replicas, which have sessions to each other, the emptiest first.
	PlaceNewBurst PlacementPolicy = iota
	// PlaceNewReport prefers the replicas in a fixed order, so that all servers merge into the same two copies.
	PlaceNewReport
	// placeReplacement prefers the emptiest server.
	placeReplacement
)

// Placement is one attempt to make a record durable in two sites.
type Placement struct {
	Group     wire.ID
	Policy    PlacementPolicy
	Preferred []wire.ID
	// refusals has the servers that have refused this record.
	refusals map[wire.ID]wire.RecordingRefusal
	// Send gives a copy to server. partner is the other storage server, or zero.
	Send func(server, partner wire.ID, done func(wire.RecordingRefusal))
}

func isLeaving(member overlay.Member) bool {
	return member.State == overlay.StateDraining || member.State == overlay.StateLeft
}

// getSeparationRule returns the strictest rule under which every server has a partner.
func (s *Store) getSeparationRule() separationRule {
	if s.rule.copyCount != 0 {
		return s.rule
	}
	members := slices.DeleteFunc(s.Overlay.Members(), isLeaving)
	isInOtherSite := func(member overlay.Member) bool { return member.Site != members[0].Site }
	s.rule = separationRule{min(max(len(members), 1), CopyCount), slices.ContainsFunc(members, isInOtherSite), true}
	s.rule.separatesHosts = !slices.ContainsFunc(members, func(first overlay.Member) bool {
		return !slices.ContainsFunc(members, func(second overlay.Member) bool {
			return s.rule.permits(&first, &second)
		})
	})
	return s.rule
}

func (s *Store) countRequiredCopies() int { return s.getSeparationRule().copyCount }

// areSeparate reports whether two servers may hold the two copies of a record.
func (s *Store) areSeparate(first, second wire.ID) bool {
	firstMember, _ := s.Overlay.GetMember(first)
	secondMember, _ := s.Overlay.GetMember(second)
	return s.getSeparationRule().permits(&firstMember, &secondMember)
}

// IsAvailable reports whether server can commit now, as far as the overlay knows.
func (s *Store) IsAvailable(server wire.ID) bool {
	ring := s.Overlay
	member, isKnown := ring.GetMember(server)
	return isKnown && member.State == overlay.StateActive && ring.IsAlive(server) && !ring.IsDiskStalled(server)
}

func (s *Store) getRecentRefusal(server wire.ID) wire.RecordingRefusal {
	if status := s.storeStatuses[server]; s.getTime() < status.refusedUntil {
		return status.refusal
	}
	return accepted
}

// selectStorageServers returns up to countRequiredCopies separate servers that satisfy isEligible.
func (s *Store) selectStorageServers(p Placement, isEligible func(wire.ID) bool) (selected []wire.ID) {
	maySelect := func(server wire.ID) bool {
		return (len(selected) == 0 || len(selected) == 1 && s.areSeparate(selected[0], server)) && isEligible(server)
	}
	compareFill := func(a, b wire.ID) int {
		return cmp.Compare(s.storeStatuses[a].fillRatio, s.storeStatuses[b].fillRatio)
	}
	var replicas []wire.ID
	if p.Policy != placeReplacement {
		isNearlyFull := func(server wire.ID) bool { return s.storeStatuses[server].fillRatio > maxReplicaFill }
		replicas = slices.DeleteFunc(s.Locations.ListReplicas(p.Group), isNearlyFull)
	}
	if p.Policy == PlaceNewBurst {
		slices.SortStableFunc(replicas, compareFill)
	}
	for _, server := range slices.Concat(p.Preferred, replicas) {
		if maySelect(server) {
			selected = append(selected, server)
		}
	}
	for len(selected) < s.countRequiredCopies() {
		candidates := slices.DeleteFunc(s.Locations.ListReplicas(p.Group), func(server wire.ID) bool {
			return !maySelect(server)
		})
		for _, site := range s.Overlay.Sites() {
			for _, spare := range s.Overlay.ListSuccessorsWhere(p.Group, site, spareCountPerSite, maySelect) {
				candidates = append(candidates, spare.ID)
			}
		}
		if len(candidates) == 0 {
			break
		}
		selected = append(selected, slices.MinFunc(candidates, compareFill))
	}
	return selected
}

// explainShortage returns why too few servers take a record. That is final only if it would be so even
// after every restart and stall has ended.
func (s *Store) explainShortage(p Placement) wire.RecordingRefusal {
	refusal := unavailable
	mayAccept := func(server wire.ID) bool {
		member, _ := s.Overlay.GetMember(server)
		latest := cmp.Or(s.getRecentRefusal(server), p.refusals[server])
		if latest == diskFull || latest == storeFailed {
			refusal = latest
			return false
		}
		return !member.IsFailed && !isLeaving(member)
	}
	if len(s.selectStorageServers(p, mayAccept)) == s.countRequiredCopies() {
		return unavailable
	}
	return refusal
}

// PlaceCopies sends the record to its storage servers, and selects again while one refuses. If too few
// remain, it still sends to the last one.
func (s *Store) PlaceCopies(p Placement, done func(storedCount int, refusal wire.RecordingRefusal)) {
	isEligible := func(server wire.ID) bool {
		// A full store can keep a copy that it has.
		mayHaveCopy := p.Policy == placeReplacement && slices.Contains(p.Preferred, server)
		return s.IsAvailable(server) && p.refusals[server] == accepted &&
			(mayHaveCopy || s.getRecentRefusal(server) == accepted)
	}
	servers := s.selectStorageServers(p, isEligible)
	// A talker discards its burst after a final refusal, so that must not rest only on earlier answers.
	if len(servers) < s.countRequiredCopies() && p.Policy == PlaceNewBurst {
		replicas := s.Locations.ListReplicas(p.Group)
		servers = s.selectStorageServers(p, func(server wire.ID) bool {
			return isEligible(server) ||
				slices.Contains(replicas, server) && s.IsAvailable(server) && p.refusals[server] == accepted
		})
	}
	refusalCount := len(p.refusals)
	rpc.VisitAll(servers, func(server wire.ID, finish func()) {
		var partner wire.ID
		if len(servers) == CopyCount {
			partner = servers[1-slices.Index(servers, server)]
		}
		p.Send(server, partner, func(refusal wire.RecordingRefusal) {
			if refusal != accepted {
				if p.refusals == nil {
					p.refusals = map[wire.ID]wire.RecordingRefusal{}
				}
				p.refusals[server] = refusal
			}
			finish()
		})
	}, func() {
		switch p.Preferred = servers; {
		case len(p.refusals) > refusalCount && s.isSearchFutile(p):
			hasRefused := func(server wire.ID) bool { return p.refusals[server] != accepted }
			done(len(slices.DeleteFunc(slices.Clone(servers), hasRefused)), unavailable)
		case len(p.refusals) > refusalCount:
			s.PlaceCopies(p, done)
		case len(servers) < s.countRequiredCopies():
			done(len(servers), s.explainShortage(p))
		default:
			done(len(servers), accepted)
		}
	})
}

// isSearchFutile reports whether the silence of the stores so far suggests that further ones would be silent too.
func (s *Store) isSearchFutile(p Placement) bool {
	silentCount := 0
	for _, refusal := range p.refusals {
		if refusal == unavailable {
			silentCount++
		}
	}
	return silentCount >= maxSilentCount || silentCount > 0 && s.Overlay.IsOverloaded()
}

// SendCopy asks server to commit a burst.
func (s *Store) SendCopy(server wire.ID, request *wire.ArchiveCall_Copy, done func(wire.RecordingRefusal)) {
	request.PartnerBootId = s.getBootID(wire.ParseID(request.Partner))
	s.sendWrite(server, &wire.ArchiveCall{Method: &wire.ArchiveCall_Copy_{Copy: request}}, done)
}

// SendReports asks server to commit reports.
func (s *Store) SendReports(server wire.ID, request *wire.ArchiveCall_Reports, done func(wire.RecordingRefusal)) {
	request.PartnerBootId = s.getBootID(wire.ParseID(request.Partner))
	s.sendWrite(server, &wire.ArchiveCall{Method: &wire.ArchiveCall_Reports_{Reports: request}}, done)
}

func (s *Store) sendWrite(server wire.ID, request *wire.ArchiveCall, done func(wire.RecordingRefusal)) {
	s.Call(server, request, func(result *wire.ArchiveResult) {
		status := s.storeStatuses[server]
		if result.Refusal == storeFailed && status.refusal != storeFailed && server != s.Overlay.SelfID() {
			s.verifyPartner(server, repairDelay)
		}
		if result.Refusal == diskFull || result.Refusal == storeFailed {
			status.refusal, status.refusedUntil = result.Refusal, s.getTime().Add(refusalLifetime)
		}
		status.fillRatio = cmp.Or(result.FillRatio, status.fillRatio)
		s.storeStatuses[server] = status
		done(result.Refusal)
	})
}
