package recording

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// A pass checks one page of bursts at a time. With the pause after each, it copies at most 10 MB/s.
	repairPageSize  = 256
	repairPageBytes = 1 << 20
	repairPause     = 100 * time.Millisecond
	// repairDelay lets a server that has just started join the ring first.
	repairDelay       = time.Second
	maxRepairInterval = time.Minute
	// allPartners is the prefix of every server's ID.
	allPartners = ""
)

// repair keeps each stored burst in two sites. Each copy names the server of the other, so a pass
// visits only the bursts that are shared with a server which has restarted, failed or left.
type repair struct {
	// due has the passes that must start, by the prefix of the partner's ID.
	due        map[string]clock.Time
	isRunning  bool
	retryCount int
	timer      *clock.Timer
	members    map[wire.ID]memberStatus
	// hasPartnerInSite says that both copies of some burst are in this site, which was the only one.
	hasPartnerInSite bool
}

// memberStatus has the properties of a server whose change starts a pass.
type memberStatus struct {
	bootID             uint64
	isGone, isDraining bool
}

func (r *repair) countPasses() int {
	if r.isRunning {
		return len(r.due) + 1
	}
	return len(r.due)
}

func getMemberStatus(member overlay.Member) memberStatus {
	return memberStatus{member.BootID, member.IsFailed || member.State == overlay.StateLeft, member.State == overlay.StateDraining}
}

func (s *Service) initializeRepair() {
	s.repair = repair{due: map[string]clock.Time{}, members: map[wire.ID]memberStatus{}}
	s.repair.timer = s.env.Scheduler.NewTimer(s.startPass)
	// This server may have missed any change while it was down.
	s.scheduleRepair([]byte(allPartners), repairDelay)
	s.layers.Overlay.OnMemberChange(s.handleMemberChange)
}

func (s *Service) handleMemberChange(server wire.ID) {
	member, _ := s.layers.Overlay.GetMember(server)
	previous, current := s.repair.members[server], getMemberStatus(member)
	s.repair.members[server] = current
	if server == s.layers.Overlay.SelfID() && member.State != overlay.StateActive {
		s.scheduleLazyCommit()
	}
	// A server that has returned may be what a pass waits for.
	if s.repair.retryCount > 0 && s.layers.Overlay.IsAlive(server) {
		s.repair.retryCount = 0
		for _, prefix := range slices.Sorted(maps.Keys(s.repair.due)) {
			s.scheduleRepair([]byte(prefix), repairDelay)
		}
	}
	if current == previous {
		return
	}
	s.permanentCount = 0
	switch self := s.layers.Overlay.Self(); {
	case server == self.ID && current.isDraining:
		s.scheduleRepair([]byte(allPartners), 0)
	case s.repair.hasPartnerInSite && member.Site != self.Site && !isLeaving(member):
		s.repair.hasPartnerInSite = false
		s.scheduleRepair([]byte(allPartners), repairDelay)
	case current.bootID != previous.bootID || current.isGone:
		s.scheduleRepair(server.Bytes(), repairDelay)
		s.scheduleRepair(wire.ID{}.Bytes(), repairDelay)
	}
}

// notePartner runs for each copy that this server stores or confirms.
func (s *Service) notePartner(server wire.ID) {
	partner, isKnown := s.layers.Overlay.GetMember(server)
	isInSite := isKnown && partner.Site == s.layers.Overlay.Self().Site
	s.repair.hasPartnerInSite = s.repair.hasPartnerInSite || isInSite
	// The sender may have known fewer servers than this one.
	if s.countRequiredCopies() == copyCount && (server.IsZero() || isInSite && s.hasSeveralSites) {
		s.retryRepair(server.Bytes())
	}
}

// IsDrained reports whether a draining server has given every burst to two others.
func (s *Service) IsDrained() bool {
	self := s.repair.members[s.layers.Overlay.SelfID()]
	return self.isGone || self.isDraining && s.repair.countPasses() == 0
}

func (s *Service) scheduleRepair(prefix []byte, delay time.Duration) {
	r, startAt := &s.repair, s.getTime().Add(delay)
	if earlier, isDue := r.due[string(prefix)]; !isDue || startAt < earlier {
		r.due[string(prefix)] = startAt
	}
	r.timer.ResetIfEarlier(startAt)
}

func (s *Service) startPass() {
	r := &s.repair
	if r.isRunning {
		return
	}
	if !s.layers.Overlay.IsJoined() {
		r.timer.ResetAfter(repairDelay)
		return
	}
	for _, prefix := range slices.Sorted(maps.Keys(r.due)) {
		if r.due[prefix] > s.getTime() {
			r.timer.ResetIfEarlier(r.due[prefix])
			continue
		}
		if delete(r.due, prefix); prefix == allPartners {
			clear(r.due)
		}
		r.isRunning = true
		s.repairPage([]byte(prefix), nil)
		return
	}
	if len(r.due) == 0 {
		r.retryCount = 0
	}
}

func (s *Service) repairPage(prefix, cursor []byte) {
	var records []*wire.BurstRecord
	s.readArchive(func(_ *wire.ArchiveResult, now int64) (err error) {
		records, cursor, err = s.archive.ListCopies(prefix, cursor, repairPageSize, repairPageBytes, now)
		return err
	}, func(result *wire.ArchiveResult) {
		if result.Refusal != accepted {
			records, cursor = nil, nil
			s.retryRepair(prefix)
		}
		remainingCount := len(records) + 1
		countDown := func() {
			switch remainingCount--; {
			case remainingCount > 0:
			case cursor != nil:
				s.env.Scheduler.AfterFunc(repairPause, func() { s.repairPage(prefix, cursor) })
			default:
				s.repair.isRunning = false
				s.repair.timer.ResetAfter(0)
			}
		}
		for _, record := range records {
			s.repairBurst(record, countDown)
		}
		countDown()
	})
}

func (s *Service) retryRepair(prefix []byte) {
	if _, isDue := s.repair.due[string(prefix)]; !isDue {
		s.scheduleRepair(prefix, s.env.ComputeBackoff(repairDelay, maxRepairInterval, s.repair.retryCount))
		s.repair.retryCount++
	}
}

// repairBurst confirms the other copy of a burst, and makes a new one if it is gone.
func (s *Service) repairBurst(record *wire.BurstRecord, done func()) {
	ring, partnerID := s.layers.Overlay, wire.ParseID(record.Partner)
	finish := func(refusal wire.RecordingRefusal) {
		if refusal != accepted {
			s.retryRepair(partnerID.Bytes())
		}
		done()
	}
	partner, isKnown := ring.GetMember(partnerID)
	// A restart moves nothing, so a partner is awaited until the hold-down has passed.
	isAbsent := !ring.IsAlive(partnerID) || partner.State == overlay.StateStopping
	isAwaited := isKnown && isAbsent && !getMemberStatus(partner).isGone && !isLeaving(ring.Self())
	if isAwaited || ring.Self().State == overlay.StateStopping {
		finish(unavailable)
		return
	}
	id := wire.GroupID(record.Info.Group)
	preferred := []wire.ID{ring.SelfID(), partnerID}
	s.placeCopies(id, preferred, nil, func(storageServers []wire.ID, index int, done func(wire.RecordingRefusal)) {
		s.offerCopy(storageServers, index, record.Info, done)
	}, finish)
}

// offerCopy sends the audio only if the storage server lacks it.
func (s *Service) offerCopy(storageServers []wire.ID, index int, info *wire.BurstInfo, done func(wire.RecordingRefusal)) {
	s.sendCopy(storageServers, index, &wire.ArchiveCall_Copy{Info: info}, func(refusal wire.RecordingRefusal) {
		if refusal != notFound {
			done(refusal)
			return
		}
		s.readStoredBurst(wire.GroupID(info.Group), info.Token, func(result *wire.ArchiveResult) {
			if len(result.Audio) == 0 {
				done(unavailable)
				return
			}
			s.stats.CopiesRestored++
			s.sendCopy(storageServers, index, &wire.ArchiveCall_Copy{Info: result.Bursts[0], Audio: result.Audio, IsUrgent: true}, done)
		})
	})
}
