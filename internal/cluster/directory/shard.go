package directory

import (
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
)

// shard is the directory's replica.StateMachine in one range. It reports the changes of its state
// to the Service.
type shard struct {
	*state
	service *Service
	replica *replica.Range
	// restoredGeneration is that of the last Restore.
	restoredGeneration uint64
	// publishedGeneration is the latest one in which the revocation list was found to agree with the records.
	publishedGeneration uint64
	// isProposingReceipts is set while a proposal of outbox receipts is pending.
	isProposingReceipts bool
	// repair is nil until this server leads the range after a rollback.
	repair *repairProgress
	// correctedGeneration is the latest one in which this server saw the first corrections of the groups.
	correctedGeneration uint64
}

func (s *Service) createShard(r *replica.Range) replica.StateMachine {
	created := &shard{state: newState(s.overlay.RangeCount()), service: s, replica: r}
	s.shards[r.ID()] = created
	return created
}

func (s *shard) Apply(command []byte) []byte {
	s.isRecovered, s.generation = s.replica.Generation() > 0, s.replica.Generation()
	t := s.apply(command)
	s.service.publishAudit(t.auditRecords)
	s.service.notifyGroupObservers(slices.Compact(t.changedGroups))
	s.service.registrar.pushProfiles(wire.SortedIDs(t.changedProfiles))
	s.HandleStatusChange()
	return marshal(t.result)
}

func (s *shard) Query(request []byte) []byte {
	answer := s.answerQuery(request, s.service.revocations.entries, s.replica.Generation())
	if len(answer.RecordingAccess.GetMemberVersions()) > 0 && s.awaitsCorrection() {
		answer.RecordingAccess = nil // A removed member may be back.
	}
	answer.Generation, answer.Version = s.replica.Generation(), s.version
	return marshal(answer)
}

func (s *shard) Snapshot() []byte { return s.encodeSnapshot() }

func (s *shard) Restore(snapshot []byte) error {
	restored, err := decodeSnapshot(snapshot, s.rangeCount)
	if err != nil {
		return err
	}
	// Only an import starts a generation in the entry that is being applied. A generation is a Unix time.
	descriptor := s.replica.Descriptor()
	if restored.isImport || descriptor.Generation > s.restoredGeneration && descriptor.ConfigIndex == s.replica.AppliedIndex() {
		restored.keepLaterHistory(s.state, int64(descriptor.Generation+1)*1000)
	}
	if restored.isImport {
		restored.keepLaterGroups(s.state, int64(descriptor.Generation)*1000)
		s.correctedGeneration = descriptor.Generation
	}
	restored.keepLaterAccess(s.state)
	restored.requiresVersion3 = restored.requiresVersion3 || s.requiresVersion3
	s.restoredGeneration, restored.isImport = descriptor.Generation, false
	affectedGroups := s.groups
	maps.Copy(affectedGroups, restored.groups)
	s.state = restored
	s.service.publishAudit(s.audit)
	s.service.notifyGroupObservers(wire.SortedIDs(affectedGroups))
	s.service.registrar.pushProfiles(wire.SortedIDs(s.handsets))
	s.HandleStatusChange()
	return nil
}

func (s *shard) HandleStatusChange() {
	if len(s.outbox) > 0 && s.replica.IsLeader() {
		s.service.outboxSender.schedule()
	}
	if s.replica.IsLeader() && s.replica.Generation() > 0 {
		s.service.revocations.scheduleRepair()
	}
	if s.needsRepair() {
		s.service.repairer.schedule()
	}
	if s.replica.ID() == revocationRange {
		s.service.revocations.schedulePush()
	}
}

func (s *shard) Close() {
	if s.service.shards[s.replica.ID()] == s {
		delete(s.service.shards, s.replica.ID())
		s.service.registrar.redirectRanges(func(rangeID wire.RangeID) bool { return rangeID == s.replica.ID() })
	}
}

// newRevision qualifies one of the state's versions with the range's generation.
func (s *shard) newRevision(version uint64) *wire.DirectoryRevision {
	return &wire.DirectoryRevision{Generation: s.replica.Generation(), Version: version}
}
