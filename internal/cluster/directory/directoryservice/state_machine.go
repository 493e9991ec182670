package directoryservice

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
)

// stateMachine is the directory's replica.StateMachine in one range. It reports the changes of its state
// to the Service.
type stateMachine struct {
	*shard.Shard
	service *Service
	// restoredGeneration is that of the last Restore.
	restoredGeneration uint64
}

func (s *Service) createStateMachine(r *replica.Range) replica.StateMachine {
	return &stateMachine{Shard: s.AddShard(r), service: s}
}

func (s *stateMachine) Apply(command []byte) []byte {
	s.SetGeneration(s.Replica.Generation())
	t := s.State.Apply(command)
	for _, call := range t.OpenedCalls {
		call.AppliedAt, call.IsAppliedOnTime = s.service.Env.Scheduler.Now(), !s.Replica.IsApplyingLate()
	}
	if t.HasExpiredCalls {
		s.notifyCallExpiry()
	}
	s.service.publishAudit(t.AuditRecords)
	s.service.notifyGroupObservers(slices.Compact(t.ChangedGroups))
	s.service.PushProfiles(wire.SortedIDs(t.ChangedProfiles))
	s.HandleStatusChange()
	return wire.MustMarshal(t.Result)
}

func (s *stateMachine) Query(request []byte) []byte {
	answer := s.AnswerQuery(request, s.service.FindEntry, s.Replica.Generation())
	if len(answer.RecordingAccess.GetMemberVersions()) > 0 && s.NeedsRepair() {
		query := &wire.DirectoryQuery{}
		_ = proto.Unmarshal(request, query) // AnswerQuery has parsed it.
		if group := wire.ParseID(query.GetRecordingAccess().GetGroup()); s.AwaitsCorrection(group) {
			answer.RecordingAccess = nil // A removed member may be back.
			s.service.CorrectGroup(s.Shard, group)
		}
	}
	if s.RestoreState.GetAwaitsRestore() {
		answer.AwaitedRange = new(uint32(s.Replica.ID()))
	}
	answer.Generation, answer.Version = s.Replica.Generation(), s.Version
	return wire.MustMarshal(answer)
}

func (s *stateMachine) Snapshot() []byte { return s.EncodeSnapshot() }

func (s *stateMachine) Restore(snapshot []byte) error {
	// Only an import starts a generation in the entry that is being applied.
	descriptor := s.Replica.Descriptor()
	startsGeneration := descriptor.Generation > s.restoredGeneration && descriptor.ConfigIndex == s.Replica.AppliedIndex()
	restored, isImport, err := s.DecodeSuccessor(snapshot, descriptor.Generation, startsGeneration)
	if err != nil {
		return err
	}
	if s.restoredGeneration = descriptor.Generation; isImport {
		s.CorrectedGeneration = descriptor.Generation
	}
	affectedGroups := s.Groups
	maps.Copy(affectedGroups, restored.Groups)
	for id, call := range restored.Calls {
		affectedGroups[id], call.AppliedAt = nil, s.service.Env.Scheduler.Now()
	}
	s.State = restored
	s.service.publishAudit(s.Audit)
	s.service.notifyGroupObservers(wire.SortedIDs(affectedGroups))
	s.service.PushProfiles(wire.SortedIDs(s.Handsets))
	s.HandleStatusChange()
	return nil
}

func (s *stateMachine) HandleStatusChange() {
	if s.Replica.ID().IsPinned() {
		return
	}
	if len(s.Outbox) > 0 && s.Replica.IsLeader() {
		s.service.outboxSender.Schedule()
	}
	if s.Replica.IsLeader() && s.Replica.Generation() > 0 {
		s.service.ScheduleRepair()
	}
	if s.NeedsRepair() {
		s.service.SchedulePass()
	}
	if s.Replica.ID() == state.RevocationRange {
		s.service.SchedulePush()
	}
}

func (s *stateMachine) Close() {
	if s.service.Shards[s.Replica.ID()] == s.Shard {
		delete(s.service.Shards, s.Replica.ID())
		s.service.RedirectRanges(func(rangeID wire.RangeID) bool { return rangeID == s.Replica.ID() })
	}
}
