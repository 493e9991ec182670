package directoryservice

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

// Scope is what a request may change.
type Scope struct {
	Groups   []directory.GroupChange
	Handsets []directory.HandsetChange
	// Incident, unless empty, is the requested name of an incident.
	Incident string
	// HasSetting selects the overlay's settings, and HasAllRanges the deletion of any handsets.
	HasSetting, HasAllRanges bool
	// IsBatch means that each change succeeds or fails by itself, so that a range without a majority is no error.
	IsBatch bool
}

// PrepareBase reads the present revisions of the ranges of scope. It changes nothing.
func (s *Service) PrepareBase(scope Scope, done func(directory.Base, error)) {
	if scope.Incident != "" {
		s.ResolveIncidentName(scope.Incident, func(name string) {
			scope.Incident, scope.Groups = "", append(scope.Groups, directory.GroupChange{Name: name})
			s.PrepareBase(scope, done)
		})
		return
	}
	base := directory.Base{
		Secret: make([]byte, directory.BaseSecretSize), Revisions: map[wire.RangeID]*directory.BaseRevision{},
	}
	if _, err := io.ReadFull(s.Env.Entropy, base.Secret); err != nil {
		done(base, fmt.Errorf("generate the secret of a base: %w", err))
		return
	}
	isTarget, errs := s.findScopeRanges(scope), shard.RangeErrors{}
	readRevision := func(rangeID wire.RangeID, finish func()) {
		fetch := s.FetchUnlessMajorityIsDown
		if isTarget[rangeID] {
			fetch = s.FetchAnswer
		}
		fetch(rangeID, &wire.DirectoryQuery{}, func(answer *wire.DirectoryAnswer, err error) {
			if base.Revisions[rangeID] = nil; err == nil {
				base.Revisions[rangeID] = &directory.BaseRevision{Generation: answer.Generation, Version: answer.Version}
			} else if isTarget[rangeID] && !scope.IsBatch {
				errs[rangeID] = err
			}
			finish()
		})
	}
	rpc.VisitWithLimit(shard.MaxRangeReads, slices.Sorted(maps.Keys(isTarget)), readRevision,
		func() { done(base, errs.GetFirst()) })
}

// findScopeRanges maps each range of scope to whether the request fails without it. A deletion ends the memberships
// that it reaches in any case.
func (s *Service) findScopeRanges(scope Scope) map[wire.RangeID]bool {
	isTarget := map[wire.RangeID]bool{}
	addRange := func(rangeID wire.RangeID, isRequired bool) { isTarget[rangeID] = isTarget[rangeID] || isRequired }
	for _, change := range scope.Groups {
		addRange(s.FindRange(wire.GroupID(change.Name)), true)
		if change.Retention != nil {
			for _, substitute := range incident.ListSubstituteNames(change.Name) {
				addRange(s.FindRange(wire.GroupID(substitute)), false)
			}
		}
	}
	for _, change := range scope.Handsets {
		addRange(s.FindRange(wire.HandsetID(change.Name)), change.Mode != directory.ModeDelete)
		scope.HasAllRanges = scope.HasAllRanges || change.Mode == directory.ModeDelete
	}
	if scope.HasSetting {
		addRange(state.RevocationRange, true)
	}
	if scope.HasAllRanges {
		for _, rangeID := range s.ListRanges() {
			addRange(rangeID, false)
		}
	}
	return isTarget
}

// deriveFromBase returns 32 bytes that are equal in all attempts of the request, and unpredictable for others.
func (s *Service) deriveFromBase(purpose string) []byte {
	digest := hmac.New(sha256.New, s.origin.Base.Secret)
	digest.Write([]byte(purpose))
	return digest.Sum(nil)
}

// getBaseRevision returns the revision of a range in the Origin's Base, which must not be nil.
func (s *Service) getBaseRevision(rangeID wire.RangeID) (*wire.DirectoryRevision, error) {
	switch revision, isPrepared := s.origin.Base.Revisions[rangeID]; {
	case !isPrepared:
		return nil, shard.WrapRangeError(rangeID, directory.ErrOutdatedBase)
	case revision == nil:
		return nil, shard.WrapRangeError(rangeID, replica.ErrNoQuorum)
	default:
		return &wire.DirectoryRevision{Generation: revision.Generation, Version: revision.Version}, nil
	}
}

// storeOnBase is storeInOrder for an Origin with a Base.
func (s *Service) storeOnBase(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
	var err error
	if command.Base, err = s.getBaseRevision(rangeID); err != nil {
		done(&wire.DirectoryResult{}, err)
		return
	}
	// The attempts of a request share its ID, so that one can complete the work of another. A code is the exception:
	// once the range has discarded the result, storing it again would undo its redemption.
	if slices.ContainsFunc(command.Changes, hasCode) {
		command.RequestId = s.Env.Random.Uint64() | 1
	}
	s.StoreCommand(rangeID, command, func(result *wire.DirectoryResult, err error) {
		if result.IsSuperseded {
			err = shard.WrapRangeError(rangeID, directory.ErrOutdatedBase)
		}
		done(result, err)
	})
}

func hasCode(change *wire.DirectoryChange) bool { return len(change.GetHandset().GetCodeHash()) > 0 }

// checkOnBase passes to done whether the answer of any range to its command satisfies isSelected. It skips the ranges
// that do not answer, and all if the Origin has no Base.
func (s *Service) checkOnBase(
	commands map[wire.RangeID]*wire.DirectoryCommand, isSelected func(*wire.DirectoryAnswer) bool, done func(bool),
) {
	maps.DeleteFunc(commands, func(rangeID wire.RangeID, _ *wire.DirectoryCommand) bool {
		return s.origin.Base == nil || s.origin.Base.Revisions[rangeID] == nil
	})
	isFound := false
	s.FetchRanges(slices.Sorted(maps.Keys(commands)), func(rangeID wire.RangeID) *wire.DirectoryQuery {
		command := commands[rangeID]
		command.Base, _ = s.getBaseRevision(rangeID)
		command.RequestId = s.getRequestID()
		return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Check{Check: command}}
	}, func(answer *wire.DirectoryAnswer) {
		isFound = isFound || isSelected(answer)
	}, func(shard.RangeErrors) { done(isFound) })
}

// FetchIsApplied reports whether an earlier attempt with the Origin's Base has applied a command.
func (s *Service) FetchIsApplied(done func(bool)) {
	commands := map[wire.RangeID]*wire.DirectoryCommand{}
	if s.origin.Base != nil {
		for rangeID := range s.origin.Base.Revisions {
			commands[rangeID] = &wire.DirectoryCommand{}
		}
	}
	s.checkOnBase(commands, (*wire.DirectoryAnswer).GetHasOwnResult, done)
}

// checkDeletions reports whether one of handsets has changed since the Origin's Base. Its record is the last thing that
// a deletion writes, so it would otherwise refuse only after the handset has lost its groups.
func (s *Service) checkDeletions(handsets []string, done func(isOutdated bool)) {
	commands := map[wire.RangeID]*wire.DirectoryCommand{}
	for _, name := range handsets {
		rangeID := s.FindRange(wire.HandsetID(name))
		commands[rangeID] = cmp.Or(commands[rangeID], &wire.DirectoryCommand{})
		commands[rangeID].Changes = append(commands[rangeID].Changes, directory.HandsetChange{Name: name}.Encode())
	}
	s.checkOnBase(commands, (*wire.DirectoryAnswer).GetIsSuperseded, done)
}

// checkRemovals reports whether a range would refuse one of removals as outdated. The other ranges would otherwise
// apply theirs, although the deletion fails.
func (s *Service) checkRemovals(removals []directory.GroupChange, done func(isOutdated bool)) {
	if s.origin.Base == nil {
		done(false)
		return
	}
	commands := map[wire.RangeID]*wire.DirectoryCommand{}
	for _, removal := range removals {
		rangeID := s.FindRange(wire.GroupID(removal.Name))
		commands[rangeID] = cmp.Or(commands[rangeID], &wire.DirectoryCommand{})
		commands[rangeID].Changes = append(commands[rangeID].Changes, removal.Encode())
	}
	s.checkOnBase(commands, (*wire.DirectoryAnswer).GetIsSuperseded, done)
}

// verifyCodes refuses the outcomes of part whose codes an earlier attempt has stored, and a later change has replaced.
func (s *Service) verifyCodes(part *batchPart, done func()) {
	var names []string
	for _, change := range part.changes {
		names = append(names, change.GetHandset().GetName())
	}
	s.FetchHandsetsByName(names, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		for index, outcome := range part.outcomes {
			issued := part.changes[index].GetHandset()
			if outcome.EnrollmentCode != "" && !bytes.Equal(records[issued.Name].GetCodeHash(), issued.CodeHash) {
				*outcome = directory.Outcome{Err: cmp.Or(errs[issued.Name], newReplacedCodeError())}
			}
		}
		done()
	})
}

func newReplacedCodeError() error {
	return apierror.New(apierror.CodeConflict, "an earlier attempt applied this change, and other changes have "+
		"followed it; if its enrollment code is lost, issue a new one")
}

// FindPreparedIncidentName returns the first of name and its substitutes whose range is in the Origin's Base. It is
// safe to call from any goroutine.
func (s *Service) FindPreparedIncidentName(name string) string {
	for _, candidate := range append([]string{name}, incident.ListSubstituteNames(name)...) {
		if s.origin.Base.Revisions[s.FindRange(wire.GroupID(candidate))] != nil {
			return candidate
		}
	}
	return name
}
