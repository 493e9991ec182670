package replication

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/recording/archive"
)

// awaitedCopies has the peers that may have the only copy of a record which this store has lost. While one of them is
// silent, the absence of a record here proves nothing. A peer is removed only when it confirms the replacement or
// leaves the ring.
type awaitedCopies struct {
	// requests has the zero ID while a store that opened empty, or in a new lineage, has not determined its peers.
	requests replacementRequests
	// stored is the state of the index. Its IDs follow the keys of requests.
	stored    archive.AwaitedPeers
	timer     *clock.Timer
	isPolling bool
	// isErased is the next value of stored.IsErased. It also holds for a new server, which only has had no earlier run.
	isErased bool
	// lineage is that of the volume, once it has opened.
	lineage uint64
	// failedVersions is the value of stored.FailedVersions when the store opened, if a new lineage is its only loss.
	// Otherwise it is nil.
	failedVersions map[wire.ID]uint64
	// currentFailedVersions is the next value of stored.FailedVersions.
	currentFailedVersions map[wire.ID]uint64
	// failedAtMillis has the Unix time at which this run first saw each of those as failed.
	failedAtMillis map[wire.ID]int64
}

func (s *Store) initializeAwaitedCopies() {
	s.awaited = awaitedCopies{
		requests: replacementRequests{}, currentFailedVersions: map[wire.ID]uint64{},
		failedAtMillis: map[wire.ID]int64{}, timer: s.env.Scheduler.NewTimer(s.pollAwaitedPeers),
	}
	for _, member := range s.Overlay.Members() {
		s.updateFailedVersion(member.ID)
	}
	s.Overlay.OnMemberChange(s.updateFailedVersion)
	if s.Overlay.Self().AwaitsCopies {
		s.awaited.timer.ResetAfter(maxCatchUpInterval)
	}
}

func (s *Store) updateFailedVersion(peer wire.ID) {
	a := &s.awaited
	if member, _ := s.Overlay.GetMember(peer); member.IsFailed {
		a.currentFailedVersions[peer] = member.Version
		a.failedAtMillis[peer] = cmp.Or(a.failedAtMillis[peer], s.Overlay.GetRingTime().UnixMilli())
	} else {
		delete(a.currentFailedVersions, peer)
		delete(a.failedAtMillis, peer)
	}
	s.scheduleFailedVersionsWrite()
}

// hasUnstoredFailure ignores the stored entries that are outdated, since their versions exempt no peer.
func (a *awaitedCopies) hasUnstoredFailure() bool {
	for peer, version := range a.currentFailedVersions {
		if storedVersion, isStored := a.stored.FailedVersions[peer]; !isStored || storedVersion != version {
			return true
		}
	}
	return false
}

func (s *Store) scheduleFailedVersionsWrite() {
	if s.writer.isOpen && s.awaited.hasUnstoredFailure() {
		s.writer.timer.ResetIfEarlier(s.getTime().Add(commitInterval))
	}
}

// loadAwaitedPeers runs when the store has opened.
func (s *Store) loadAwaitedPeers(stored archive.AwaitedPeers, lineage uint64, hasRecords bool) {
	a := &s.awaited
	a.stored, a.lineage, a.failedVersions = stored, lineage, stored.FailedVersions
	isOld := stored.Lineage != lineage && s.Overlay.HasDurableMarker(s.Overlay.SelfID())
	a.isErased = stored.IsErased || s.catchUp.unconfirmed == nil && (isOld || stored.Lineage == 0 && !hasRecords)
	if s.awaitCopiesSinceStart(stored.IDs...); !hasRecords || a.requests[wire.ID{}] != nil {
		a.failedVersions = nil
	}
	if stored.Lineage != lineage && s.catchUp.unconfirmed == nil {
		s.awaitCopiesSinceStart(wire.ID{})
	} else if stored.Lineage != lineage && hasRecords { // Without a commit, the next start has a new lineage.
		s.writer.timer.ResetIfEarlier(s.getTime())
	}
}

// awaitCopiesSinceStart adds peers for a loss that precedes this run, whose boot ID notifies them.
func (s *Store) awaitCopiesSinceStart(peers ...wire.ID) {
	for _, peer := range peers {
		if s.awaited.requests[peer] == nil {
			s.awaited.requests[peer] = &replacementRequest{isNotified: true}
		}
		if !peer.IsZero() {
			s.awaited.timer.ResetIfEarlier(s.getTime().Add(maxCatchUpInterval))
		}
	}
}

// awaitDiscardedCopies invalidates each confirmation of peers that is in transit.
func (s *Store) awaitDiscardedCopies(peers []wire.ID) {
	for _, peer := range peers {
		s.awaited.requests[peer] = &replacementRequest{}
		s.awaited.timer.ResetIfEarlier(s.getTime().Add(maxCatchUpInterval))
	}
}

// listPossiblePartners returns the peers that may have the other copies of records. A pass changes the
// partner of a record before it reads the audio, and to the zero ID if there is no candidate.
func (s *Store) listPossiblePartners(records []*wire.ArchiveRecord) []wire.ID {
	isPartner := map[wire.ID]bool{}
	for _, record := range records {
		isPartner[wire.ParseID(record.Partner)] = true
	}
	if len(s.repair.queue) > 0 {
		isPartner[s.repair.queue[0]] = true
	}
	if isPartner[wire.ID{}] {
		return s.Overlay.ListPeers()
	}
	return wire.SortedIDs(isPartner)
}

// resolveAwaitedPeers replaces the zero ID by peers.
func (s *Store) resolveAwaitedPeers(peers []wire.ID) {
	if s.awaited.requests[wire.ID{}] != nil {
		delete(s.awaited.requests, wire.ID{})
		s.awaitCopiesSinceStart(slices.DeleteFunc(peers, func(peer wire.ID) bool {
			member, _ := s.Overlay.GetMember(peer)
			version, hadFailed := s.awaited.failedVersions[peer]
			isNoPartner := s.awaited.failedVersions != nil && !s.areSeparate(s.Overlay.SelfID(), peer)
			return isNoPartner || hadFailed && member.Version == version
		})...)
		if s.countRequiredCopies() == 1 {
			s.reportLossOfOtherCopy()
		}
		s.scheduleAwaitedPeersWrite()
	}
}

// removeAwaitedPeer does nothing if a later loss has replaced request.
func (s *Store) removeAwaitedPeer(peer wire.ID, request *replacementRequest) {
	if s.awaited.requests[peer] == request {
		delete(s.awaited.requests, peer)
		s.scheduleAwaitedPeersWrite()
	}
}

func (s *Store) pollAwaitedPeers() {
	a, ring := &s.awaited, s.Overlay
	if len(a.requests) > 0 || ring.Self().AwaitsCopies {
		a.timer.ResetAfter(maxCatchUpInterval)
	}
	if a.isPolling || !ring.IsJoined() || !s.writer.isOpen {
		return
	}
	a.isPolling = true
	rpc.VisitWithLimit(maxCatchUpCalls, wire.SortedIDs(a.requests), func(peer wire.ID, finish func()) {
		request := a.requests[peer]
		switch member, isKnown := ring.GetMember(peer); {
		case request == nil || peer.IsZero():
			finish()
		case member.State == overlay.StateLeft || !isKnown && ring.KnowsRing():
			if member.LossNumber != 0 && s.areSeparate(ring.SelfID(), peer) {
				s.reportLossOfOtherCopy()
			}
			s.removeAwaitedPeer(peer, request)
			finish()
		default:
			s.requestReplacement(peer, request, func() {
				if request.isConfirmed {
					s.removeAwaitedPeer(peer, request)
				}
				finish()
			})
		}
	}, func() {
		a.isPolling = false
		ring.AnnounceAwaitsCopies(len(a.requests) > 0 && (a.requests[wire.ID{}] == nil || ring.Self().AwaitsCopies))
	})
}

// listAwaitedPeers returns the value of ArchiveResult.awaited_peers.
func (s *Store) listAwaitedPeers() (peers [][]byte) {
	const maxListedCount = 16
	if len(s.awaited.requests) > maxListedCount {
		return [][]byte{nil}
	}
	for _, peer := range wire.SortedIDs(s.awaited.requests) {
		peers = append(peers, peer.Bytes())
	}
	return peers
}

// scheduleAwaitedPeersWrite also stores the lineage, so that the next run can tell an unused store from an erased one.
func (s *Store) scheduleAwaitedPeersWrite() {
	a := &s.awaited
	a.isErased = a.isErased && len(a.requests) > 0
	if !slices.Equal(wire.SortedIDs(a.requests), a.stored.IDs) || s.writer.isOpen && a.stored.Lineage != a.lineage {
		s.writer.timer.ResetIfEarlier(s.getTime())
	}
}

// addAwaitedPeersWrite makes the index have the awaited peers no later than the other changes of batch.
func (s *Store) addAwaitedPeersWrite(batch *writeBatch) {
	a := &s.awaited
	isOutdated := s.writer.isOpen && (a.lineage != a.stored.Lineage || a.hasUnstoredFailure())
	if ids := wire.SortedIDs(a.requests); isOutdated || !slices.Equal(ids, a.stored.IDs) {
		peers := archive.AwaitedPeers{
			IDs: ids, Lineage: a.lineage, FailedVersions: maps.Clone(a.currentFailedVersions), IsErased: a.isErased,
		}
		batch.writes = append(batch.writes, &archive.Write{Action: archive.ActionSetAwaitedPeers, AwaitedPeers: peers})
	}
}

func (s *Store) finishAwaitedPeersWrite(batch writeBatch) {
	for _, write := range batch.writes {
		if write.Action == archive.ActionSetAwaitedPeers && write.Err == nil && s.writer.isOpen {
			s.awaited.stored = write.AwaitedPeers
			s.scheduleAwaitedPeersWrite()
		}
	}
	if s.writer.fault == nil && !s.stats.IsDiskFull {
		s.scheduleFailedVersionsWrite()
	}
}
