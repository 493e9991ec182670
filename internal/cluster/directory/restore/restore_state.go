package restore

import (
	"maps"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
)

// FetchRestoreState reads what a range stores about its losses, which may be nil.
func (r *Repairer) FetchRestoreState(rangeID wire.RangeID, done func(*wire.RestoreState, error)) {
	r.FetchAnswer(rangeID, newRollbackQuery(nil), func(answer *wire.DirectoryAnswer, err error) {
		done(answer.Rollback.GetRestore(), err)
	})
}

// ContinueEmpty ends a range's wait for its restore without a backup. It is a conflict if the range never waited.
func (r *Repairer) ContinueEmpty(rangeID wire.RangeID, done func(error)) {
	storeCommand := func(err error) {
		if err != nil {
			done(err)
			return
		}
		command := &wire.DirectoryCommand{Restore: &wire.RestoreCommand{ContinuesEmpty: true}}
		r.StoreCommand(rangeID, command, func(_ *wire.DirectoryResult, err error) { done(err) })
	}
	r.FetchRestoreState(rangeID, func(current *wire.RestoreState, err error) {
		switch {
		case err != nil || !current.GetAwaitsRestore() && current.GetEmptiedAtMs() != 0:
			done(err)
		case !current.GetAwaitsRestore():
			done(apierror.New(apierror.CodeConflict, "range %d awaits no restore", rangeID))
		default:
			r.revocations.StoreRolesEntry(rangeID, storeCommand)
		}
	})
}

// ReplacedChanges describes what a replaced state has confirmed, and its range lacks.
type ReplacedChanges struct {
	// Fork is the forced recovery, and has the replaced state's version.
	Fork *wire.RestoreState_Fork
	// Groups and Handsets name those that have changed since, sorted.
	Groups, Handsets []string
}

// ReportReplacedState makes a range repeat the removals of a state that a forced recovery has replaced. The audit log
// must have that state's entries. The result is nil if the range lacks none of its changes.
func (r *Repairer) ReportReplacedState(kept *replica.ReplacedState, done func(*ReplacedChanges, error)) {
	r.fetchFork(kept, func(fork *wire.RestoreState_Fork, err error) {
		if fork == nil {
			done(nil, err)
			return
		}
		replaced, _, err := decodeExported(kept.Exported)
		if replaced == nil || replaced.Version <= fork.Version {
			done(nil, err)
			return
		}
		fork.ReplacedVersion = replaced.Version
		changes, command := listChangesSince(replaced, fork), &wire.RestoreCommand{Conflict: fork}
		r.StoreCommand(kept.RangeID, &wire.DirectoryCommand{Restore: command}, func(_ *wire.DirectoryResult, err error) {
			done(changes, err)
		})
	})
}

// fetchFork passes to done the forced recovery that has replaced kept, or nil if there was none. One during which a
// server had protocol version 3 is not stored. Its version is then that of the range's rollback, or zero, which
// precedes every change, if a restore has replaced that rollback.
func (r *Repairer) fetchFork(kept *replica.ReplacedState, done func(*wire.RestoreState_Fork, error)) {
	r.FetchAnswer(kept.RangeID, newRollbackQuery(nil), func(answer *wire.DirectoryAnswer, err error) {
		rollback := answer.Rollback.GetRollback()
		if fork := state.FindFork(answer.Rollback.GetRestore(), kept.RebuildGeneration); fork != nil || rollback == nil {
			done(fork, err)
			return
		}
		r.Host.FetchRebuildGeneration(kept.RangeID, rollback.Generation, func(generation uint64, err error) {
			switch {
			case generation <= kept.RebuildGeneration:
				done(nil, err)
			case generation == rollback.Generation:
				done(&wire.RestoreState_Fork{Generation: generation, Version: rollback.Version}, nil)
			default:
				done(&wire.RestoreState_Fork{Generation: generation}, nil)
			}
		})
	})
}

// MarkReplaced returns a replaced state whose import repeats the removals that its range has had since forkVersion,
// also those that precede the state's own changes.
func MarkReplaced(exported []byte, forkVersion uint64) ([]byte, error) {
	replaced, encode, err := decodeExported(exported)
	if replaced == nil {
		return exported, err
	}
	replaced.Rollback = &wire.Rollback{
		Version: min(replaced.GetCompleteVersion(), forkVersion), HasLostGroups: replaced.Rollback.GetHasLostGroups(),
	}
	return encode(), nil
}

func listChangesSince(replaced *state.State, fork *wire.RestoreState_Fork) *ReplacedChanges {
	groups, handsets := map[string]bool{}, map[string]bool{}
	for _, group := range replaced.ListAllIncarnations() {
		if group.Version > fork.Version {
			groups[group.Name] = true
		}
	}
	for _, record := range replaced.Handsets {
		if record.AccessVersion > fork.Version {
			handsets[record.Name] = true
		}
	}
	return &ReplacedChanges{
		Fork: fork, Groups: slices.Sorted(maps.Keys(groups)), Handsets: slices.Sorted(maps.Keys(handsets)),
	}
}
