package state

import (
	"errors"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// No change precedes a restore: a range that starts empty in place of a lost one only takes access away, until it
// has its backup or an operator gives that up. So an import never meets a second group or handset of the same name.

// maxForkCount bounds the forced recoveries that a range remembers.
const maxForkCount = 16

// ErrEmptiedSinceBackup refuses the import of a snapshot from before RestoreCommand.ContinuesEmpty.
var ErrEmptiedSinceBackup = errors.New("'restore --empty' has started the range anew since this backup; " +
	"restore the other ranges with --range, or all into a new overlay of 'init --authority'")

// EncodeLostState returns the state with which a lost range continues. generation is that of its forced recovery, or
// zero in an overlay that replaces a lost one.
func EncodeLostState(generation uint64) *wire.RangeModuleState {
	lost := New(1)
	if lost.RestoreState = (&wire.RestoreState{AwaitsRestore: true}); generation > 0 {
		lost.PrepareRebuild(generation)
	}
	return &wire.RangeModuleState{Module: uint32(wire.ModuleDirectory), State: lost.EncodeSnapshot()}
}

// PrepareRebuild implements replica.Rebuilder.
func (s *State) PrepareRebuild(generation uint64) { s.addFork(generation, s.Version) }

func (s *State) addFork(generation, version uint64) {
	if s.RestoreState == nil {
		s.RestoreState = &wire.RestoreState{}
	}
	fork := &wire.RestoreState_Fork{Generation: generation, Version: version}
	s.RestoreState.Forks = appendBounded(s.RestoreState.Forks, fork, maxForkCount)
}

// FindFork returns the forced recovery that has replaced the replicas of rebuildGeneration, or nil.
func FindFork(restoreState *wire.RestoreState, rebuildGeneration uint64) *wire.RestoreState_Fork {
	isLater := func(fork *wire.RestoreState_Fork) bool { return fork.Generation > rebuildGeneration }
	if index := slices.IndexFunc(restoreState.GetForks(), isLater); index >= 0 {
		return restoreState.Forks[index]
	}
	return nil
}

// CheckRestorable returns ErrEmptiedSinceBackup unless a range with current may import a snapshot with imported.
func CheckRestorable(current, imported *wire.RestoreState) error {
	if current.GetEmptiedAtMs() > imported.GetEmptiedAtMs() {
		return ErrEmptiedSinceBackup
	}
	return nil
}

// keepRestoreState gives an imported state the RestoreState of previous. The backup of a range that itself awaited
// its restore does not end the wait.
func (s *State) keepRestoreState(previous *State, generation uint64) error {
	if err := CheckRestorable(previous.RestoreState, s.RestoreState); err != nil {
		return err
	}
	endsWait := !s.RestoreState.GetAwaitsRestore()
	if s.RestoreState = previous.RestoreState; endsWait {
		s.endRestoreWait(generation)
	}
	return nil
}

func (s *State) endRestoreWait(generation uint64) {
	if current := s.RestoreState; current.GetAwaitsRestore() {
		s.RestoreState = &wire.RestoreState{EmptiedAtMs: current.EmptiedAtMs, Forks: current.Forks}
		if len(current.Forks) == 0 {
			s.RestoreState.FirstGeneration = &generation
		}
	}
}

// isCrewByDefault reports whether every certificate that the records lack is one of the replaced overlay. The range's
// roles entry in the revocation list makes those crew, so a new crew needs no entry of its own.
func (t *Transaction) isCrewByDefault() bool {
	current := t.RestoreState
	return current != nil && current.FirstGeneration != nil && *current.FirstGeneration == t.generation
}

// checkRestoreWait refuses a change that may give access while the range awaits its restore.
func (t *Transaction) checkRestoreWait(change *wire.DirectoryChange) *apierror.Error {
	if !t.RestoreState.GetAwaitsRestore() {
		return nil
	}
	if group := change.GetGroup(); group != nil && len(group.ResentMembers) == 0 {
		return directory.NewRestoreWaitError("group", group.Group.GetName())
	}
	handset := change.GetHandset()
	if mode := handset.GetMode(); handset != nil &&
		mode != wire.HandsetChange_MODE_REVOKE && mode != wire.HandsetChange_MODE_DELETE {
		return directory.NewRestoreWaitError("handset", handset.Name)
	}
	return nil
}

// applyRestoreCommand accepts nil.
func (t *Transaction) applyRestoreCommand(command *wire.RestoreCommand) {
	if command.GetContinuesEmpty() && t.RestoreState.GetAwaitsRestore() {
		t.endRestoreWait(t.generation)
		t.RestoreState.EmptiedAtMs = t.TimeMillis
	}
	if conflict := command.GetConflict(); conflict != nil {
		t.reopenRepair(conflict)
	}
}

// reopenRepair makes the leader repeat the removals of a replaced state, which the audit log has by now.
func (t *Transaction) reopenRepair(conflict *wire.RestoreState_Fork) {
	if FindFork(t.RestoreState, conflict.Generation-1) == nil { // The recovery preceded protocol version 4.
		t.addFork(conflict.Generation, conflict.Version)
	}
	fork := FindFork(t.RestoreState, conflict.Generation-1)
	if fork == nil || t.Rollback == nil || conflict.ReplacedVersion <= max(fork.Version, fork.ReplacedVersion) {
		return
	}
	fork.ReplacedVersion = conflict.ReplacedVersion
	t.Rollback.Version, t.Rollback.IsRepaired = min(t.GetCompleteVersion(), fork.Version), false
	// A restore since the fork may have brought a deleted group back on purpose.
	t.Rollback.ImportPlan, t.Rollback.RepeatsDeletions = nil, fork.Generation == t.generation
	t.Rollback.ConflictCount++
}

// RepeatDeletion deletes a handset from a backup, as a command at version has done since. An import then treats the
// name's next holder as a handset that the backup lacks.
func (s *State) RepeatDeletion(record *wire.HandsetRecord, version uint64) {
	t := &Transaction{State: s, TimeMillis: int64(version / 1000)}
	t.setDisplayName(record, "")
	t.replaceCode(record, nil, 0)
	record.IsDefined, record.Role, record.Tags, record.ExpiresAtMs = false, "", nil, 0
	record.IsRevoked, record.DeletionVersion, record.SelectionProfile = true, version, nil
	record.LastIssuedAtS = max(record.LastIssuedAtS, int64(version/VersionsPerSecond))
}

// ListAllIncarnations returns the open, closed and deleted groups.
func (s *State) ListAllIncarnations() []*Group {
	return append(ListByID(s.Groups), slices.Concat(ListByID(s.closedGroups)...)...)
}
