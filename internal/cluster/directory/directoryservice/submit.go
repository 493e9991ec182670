package directoryservice

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// ChangeGroups applies the changes on behalf of actor, with one log entry per range, and reports
// one Outcome for each. Changes of the same group apply in order.
func (s *Service) ChangeGroups(actor string, changes []directory.GroupChange, done func([]directory.Outcome)) {
	b := s.newBatch(actor, len(changes))
	for index, change := range changes {
		b.outcomes[index].Err = change.Validate()
		if b.outcomes[index].Err == nil {
			encoded := change.EncodeForActor(actor)
			encoded.GetGroup().KeepsNamedInputs = s.Overlay.ClusterVersion() >= wire.ProtocolVersion5
			b.add(index, s.FindRange(wire.GroupID(change.Name)), encoded)
			for _, observer := range s.submitObservers {
				observer(change)
			}
		}
	}
	b.submit(done)
}

// ChangeHandsets is like ChangeGroups for handsets. A handset is deleted only after it has been removed
// from every group. If a range does not answer, it is revoked instead, and its Outcome says so.
func (s *Service) ChangeHandsets(actor string, changes []directory.HandsetChange, done func([]directory.Outcome)) {
	var deletedNames []string
	for _, change := range changes {
		if change.Mode == directory.ModeDelete && change.Validate() == nil {
			deletedNames = append(deletedNames, change.Name)
		}
	}
	s.endMemberships(actor, deletedNames, func(wasMember map[string]bool, removalErr error) {
		if errors.Is(removalErr, directory.ErrOutdatedBase) && len(wasMember) == 0 {
			done(slices.Repeat([]directory.Outcome{{Err: removalErr}}, len(changes)))
			return
		}
		s.submitHandsetChanges(actor, changes, removalErr == nil, func(outcomes []directory.Outcome) {
			revocations := s.newBatch(actor, 0)
			revocations.outcomes = outcomes
			for index, change := range changes {
				switch outcome := &outcomes[index]; {
				case change.Mode != directory.ModeDelete:
				case errors.Is(outcome.Err, directory.ErrOutdatedBase) && wasMember[change.Name]:
					outcome.Err = fmt.Errorf("handset %q has left groups, but is not deleted: %w", change.Name, directory.ErrPartlyOutdated)
				case errors.Is(removalErr, directory.ErrOutdatedBase) && outcome.Err == nil:
					outcome.Err = fmt.Errorf("handset %q is revoked, but may still be in groups: %w", change.Name, directory.ErrPartlyOutdated)
				case removalErr != nil && outcome.Err == nil:
					// The cause is not wrapped, because a refusal would claim that nothing was changed.
					outcome.Err = fmt.Errorf("handset %q is revoked, but may still be in groups; repeat the deletion: %s",
						change.Name, removalErr.Error())
				case wasMember[change.Name] && apierror.HasCode(outcome.Err, apierror.CodeNotFound):
					// The name had no record, but the CA may have issued a certificate for it directly.
					outcome.Err, change.Mode = nil, directory.ModeRevoke
					revocations.addForHandset(index, change.Name, change.Encode())
				}
			}
			revocations.submit(func(outcomes []directory.Outcome) { s.ConfirmEnforcement(changes, outcomes, done) })
		})
	})
}

func (s *Service) submitHandsetChanges(
	actor string, changes []directory.HandsetChange, permitsDeletion bool, done func([]directory.Outcome),
) {
	b := s.newBatch(actor, len(changes))
	for index, change := range changes {
		if change.Mode == directory.ModeDelete && !permitsDeletion {
			change.Mode = directory.ModeRevoke
		}
		outcome, encoded := &b.outcomes[index], change.Encode()
		if s.Overlay.ClusterVersion() < wire.ProtocolVersion5 {
			encoded.GetHandset().ProfileFields = nil
		}
		outcome.Err = change.Validate()
		if outcome.Err == nil && change.IssueCode {
			*outcome = s.attachCode(s.FindRange(wire.HandsetID(change.Name)), encoded.GetHandset())
		}
		if outcome.Err == nil {
			b.addForHandset(index, change.Name, encoded)
		}
	}
	b.submit(done)
}

// endMemberships removes handsets from their groups, and keeps delayed commands from adding them again.
func (s *Service) endMemberships(actor string, handsets []string, done func(wasMember map[string]bool, err error)) {
	if handsets = sliceutil.SortUnique(handsets); len(handsets) == 0 {
		done(nil, nil)
		return
	}
	s.checkDeletions(handsets, func(isOutdated bool) {
		if isOutdated {
			done(nil, directory.ErrOutdatedBase)
			return
		}
		s.fenceAdditions(handsets, func(fenceErr error) {
			s.removeFromAllGroups(actor, handsets, func(wasMember map[string]bool, err error) {
				done(wasMember, cmp.Or(err, fenceErr))
			})
		})
	})
}

// removeFromAllGroups searches the groups themselves, because the copy of the memberships in a
// handset's record lags behind them.
func (s *Service) removeFromAllGroups(
	actor string, handsets []string, done func(wasMember map[string]bool, err error),
) {
	wasMember := map[string]bool{}
	var removals []directory.GroupChange
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true, Members: handsets})
	s.FetchAllRanges(query, func(answer *wire.DirectoryAnswer) {
		for _, group := range answer.Groups {
			removal := directory.GroupChange{Mode: directory.ModeUpdate, Name: group.Name}
			for _, member := range group.Members {
				removal.RemovedMembers, wasMember[member.Name] = append(removal.RemovedMembers, member.Name), true
			}
			removals = append(removals, removal)
		}
	}, func(searchErrs shard.RangeErrors) {
		s.checkRemovals(removals, func(isOutdated bool) {
			if isOutdated {
				done(nil, directory.ErrOutdatedBase)
				return
			}
			s.ChangeGroups(actor, removals, func(outcomes []directory.Outcome) {
				outcomes = slices.DeleteFunc(outcomes, func(outcome directory.Outcome) bool {
					return apierror.HasCode(outcome.Err, apierror.CodeNotFound)
				})
				done(wasMember, cmp.Or(searchErrs.GetFirst(), directory.FindError(outcomes)))
			})
		})
	})
}

// batch sends changes to their ranges and collects the outcomes.
type batch struct {
	service  *Service
	actor    string
	outcomes []directory.Outcome
	parts    map[wire.RangeID]*batchPart
}

// batchPart is the changes for one range and their elements of batch.outcomes.
type batchPart struct {
	changes          []*wire.DirectoryChange
	outcomes         []*directory.Outcome
	knownRevocations []*wire.Revocation
}

func (s *Service) newBatch(actor string, changeCount int) *batch {
	return &batch{
		service: s, actor: actor, outcomes: make([]directory.Outcome, changeCount), parts: map[wire.RangeID]*batchPart{},
	}
}

func (b *batch) add(index int, rangeID wire.RangeID, change *wire.DirectoryChange) {
	part := b.parts[rangeID]
	if part == nil {
		part = &batchPart{}
		b.parts[rangeID] = part
	}
	part.changes, part.outcomes = append(part.changes, change), append(part.outcomes, &b.outcomes[index])
}

// addForHandset also sends the handset's entry of the revocation list, in case its record has lost it.
func (b *batch) addForHandset(index int, handset string, change *wire.DirectoryChange) {
	id := wire.HandsetID(handset)
	rangeID := b.service.FindRange(id)
	b.add(index, rangeID, change)
	if revocation := b.service.FindEntry(id); revocation != nil {
		b.parts[rangeID].knownRevocations = append(b.parts[rangeID].knownRevocations, revocation)
	}
}

func (b *batch) submit(done func([]directory.Outcome)) {
	rpc.VisitWithLimit(
		shard.MaxRangeRequests,
		slices.Sorted(maps.Keys(b.parts)),
		b.submitPart,
		func() { done(b.outcomes) },
	)
}

func (b *batch) submitPart(rangeID wire.RangeID, done func()) {
	part := b.parts[rangeID]
	command := &wire.DirectoryCommand{
		OperationId: b.service.chooseOperationID(b.actor, part.changes), Actor: b.actor, Changes: part.changes,
		KnownRevocations: part.knownRevocations,
	}
	b.service.storeInOrder(rangeID, command, func(result *wire.DirectoryResult, err error) {
		for _, outcome := range part.outcomes {
			outcome.Approval = result.Approval
			if err != nil {
				*outcome = directory.Outcome{Err: err}
			}
		}
		for _, failure := range result.Failures {
			if int(failure.Index) < len(part.outcomes) {
				refusal := &apierror.Error{
					Code: apierror.Code(failure.Code), Message: failure.Message, Reason: apierror.Reason(failure.Reason),
				}
				*part.outcomes[failure.Index] = directory.Outcome{Err: refusal}
			}
		}
		confirm := func() { b.confirmRevocations(part, result.Revocations, done) }
		switch isRepeated := result.RequestId != command.RequestId; {
		case err != nil || !isRepeated || !slices.ContainsFunc(part.changes, hasCode):
			confirm()
		case b.service.origin.Base != nil:
			b.service.verifyCodes(part, confirm)
		default:
			b.replaceLostCodes(rangeID, command, result, confirm)
		}
	})
}

// confirmRevocations stores revocations in RevocationRange without waiting for the outbox, so that
// no change of a handset is reported as successful while the servers cannot learn of it.
func (b *batch) confirmRevocations(part *batchPart, revocations []*wire.Revocation, done func()) {
	if len(revocations) == 0 {
		done()
		return
	}
	b.service.StoreRevocations(revocations, func(err error) {
		names := sliceutil.SortUnique(sliceutil.ConvertAll(revocations, (*wire.Revocation).GetHandset))
		for index, change := range part.changes {
			name := cmp.Or(change.GetHandset().GetName(), change.GetRenewal().GetHandset(), b.actor)
			if _, isAffected := slices.BinarySearch(names, name); isAffected && err != nil {
				part.outcomes[index].Err = fmt.Errorf(
					"the change of handset %q is stored, but takes effect only when the revocation list is writable: %w", name, err)
			}
		}
		done()
	})
}
