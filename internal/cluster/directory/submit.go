package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// maxRangeRequests bounds the requests to ranges that one operation has in progress.
const maxRangeRequests = 64

// ChangeGroups applies the changes on behalf of actor, with one log entry per range, and reports
// one Outcome for each. Changes of the same group apply in order.
func (s *Service) ChangeGroups(actor string, changes []GroupChange, done func([]Outcome)) {
	b := s.newBatch(actor, len(changes))
	var validChanges []*wire.DirectoryChange
	for index, change := range changes {
		if b.outcomes[index].Err = change.Validate(); b.outcomes[index].Err == nil {
			encoded := change.encodeForActor(actor)
			validChanges = append(validChanges, encoded)
			b.add(index, s.findRange(wire.GroupID(change.Name)), encoded)
			for _, observer := range s.submitObservers {
				observer(change)
			}
		}
	}
	s.awaitLapses(validChanges, isRestrictionByName, func(checks []*wire.SourceCheck) {
		for _, check := range checks {
			part := b.parts[s.findRange(wire.GroupID(check.Incident))]
			part.sourceChecks = append(part.sourceChecks, check)
		}
		b.submit(done)
	})
}

// ChangeHandsets is like ChangeGroups for handsets. A handset is deleted only after it has been removed
// from every group. If a range does not answer, it is revoked instead, and its Outcome says so.
func (s *Service) ChangeHandsets(actor string, changes []HandsetChange, done func([]Outcome)) {
	var deletedNames []string
	for _, change := range changes {
		if change.Mode == ModeDelete && change.Validate() == nil {
			deletedNames = append(deletedNames, change.Name)
		}
	}
	s.endMemberships(actor, deletedNames, func(wasMember map[string]bool, removalErr error) {
		s.submitHandsetChanges(actor, changes, removalErr == nil, func(outcomes []Outcome) {
			revocations := s.newBatch(actor, 0)
			revocations.outcomes = outcomes
			for index, change := range changes {
				switch outcome := &outcomes[index]; {
				case change.Mode != ModeDelete:
				case removalErr != nil && outcome.Err == nil:
					// The cause is not wrapped, because a refusal would claim that nothing was changed.
					outcome.Err = fmt.Errorf("handset %q is revoked, but may still be in groups; repeat the deletion: %s",
						change.Name, removalErr.Error())
				case wasMember[change.Name] && hasErrorCode(outcome.Err, CodeNotFound):
					// The name had no record, but the CA may have issued a certificate for it directly.
					outcome.Err, change.Mode = nil, ModeRevoke
					revocations.addForHandset(index, change.Name, change.encode())
				}
			}
			revocations.submit(func(outcomes []Outcome) { s.confirmEnforcement(changes, outcomes, done) })
		})
	})
}

func (s *Service) submitHandsetChanges(
	actor string, changes []HandsetChange, permitsDeletion bool, done func([]Outcome),
) {
	b := s.newBatch(actor, len(changes))
	for index, change := range changes {
		if change.Mode == ModeDelete && !permitsDeletion {
			change.Mode = ModeRevoke
		}
		outcome, encoded := &b.outcomes[index], change.encode()
		if outcome.Err = change.Validate(); outcome.Err == nil && change.IssueCode {
			*outcome = s.attachCode(s.findRange(wire.HandsetID(change.Name)), encoded.GetHandset())
		}
		if outcome.Err == nil {
			b.addForHandset(index, change.Name, encoded)
		}
	}
	b.submit(done)
}

// endMemberships removes handsets from their groups, and keeps delayed commands from adding them again.
func (s *Service) endMemberships(actor string, handsets []string, done func(wasMember map[string]bool, err error)) {
	if handsets = sortUnique(handsets); len(handsets) == 0 {
		done(nil, nil)
		return
	}
	s.fenceAdditions(handsets, func(fenceErr error) {
		s.removeFromAllGroups(actor, handsets, func(wasMember map[string]bool, err error) {
			done(wasMember, cmp.Or(err, fenceErr))
		})
	})
}

// removeFromAllGroups searches the groups themselves, because the copy of the memberships in a
// handset's record lags behind them.
func (s *Service) removeFromAllGroups(
	actor string, handsets []string, done func(wasMember map[string]bool, err error),
) {
	wasMember := map[string]bool{}
	var removals []GroupChange
	query := newGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true, Members: handsets})
	s.fetchAllRanges(query, func(answer *wire.DirectoryAnswer) {
		for _, group := range answer.Groups {
			removal := GroupChange{Mode: ModeUpdate, Name: group.Name}
			for _, member := range group.Members {
				removal.RemovedMembers, wasMember[member.Name] = append(removal.RemovedMembers, member.Name), true
			}
			removals = append(removals, removal)
		}
	}, func(searchErrs rangeErrors) {
		s.ChangeGroups(actor, removals, func(outcomes []Outcome) {
			outcomes = slices.DeleteFunc(outcomes, func(outcome Outcome) bool {
				return hasErrorCode(outcome.Err, CodeNotFound)
			})
			done(wasMember, cmp.Or(searchErrs.getFirst(), FindError(outcomes)))
		})
	})
}

// batch sends changes to their ranges and collects the outcomes.
type batch struct {
	service  *Service
	actor    string
	outcomes []Outcome
	parts    map[wire.RangeID]*batchPart
}

// batchPart is the changes for one range and their elements of batch.outcomes.
type batchPart struct {
	changes          []*wire.DirectoryChange
	outcomes         []*Outcome
	knownRevocations []*wire.Revocation
	sourceChecks     []*wire.SourceCheck
}

func (s *Service) newBatch(actor string, changeCount int) *batch {
	return &batch{
		service: s, actor: actor, outcomes: make([]Outcome, changeCount), parts: map[wire.RangeID]*batchPart{},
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
	rangeID := b.service.findRange(id)
	b.add(index, rangeID, change)
	if revocation := b.service.revocations.entries[id]; revocation != nil {
		b.parts[rangeID].knownRevocations = append(b.parts[rangeID].knownRevocations, revocation)
	}
}

func (b *batch) submit(done func([]Outcome)) {
	rpc.VisitWithLimit(maxRangeRequests, slices.Sorted(maps.Keys(b.parts)), b.submitPart, func() { done(b.outcomes) })
}

func (b *batch) submitPart(rangeID wire.RangeID, done func()) {
	part := b.parts[rangeID]
	command := &wire.DirectoryCommand{
		OperationId: b.service.chooseOperationID(b.actor, part.changes), Actor: b.actor, Changes: part.changes,
		KnownRevocations: part.knownRevocations, SourceChecks: part.sourceChecks,
	}
	b.service.storeAfterLapses(rangeID, command, func(result *wire.DirectoryResult, err error) {
		for _, outcome := range part.outcomes {
			outcome.approval = result.Approval
			if err != nil {
				*outcome = Outcome{Err: err}
			}
		}
		for _, failure := range result.Failures {
			if int(failure.Index) < len(part.outcomes) {
				refusal := &Error{
					Code: ErrorCode(failure.Code), Message: failure.Message, Reason: Reason(failure.Reason),
				}
				*part.outcomes[failure.Index] = Outcome{Err: refusal}
			}
		}
		part.reportFailedChecks(result.FailedChecks)
		b.replaceLostCodes(rangeID, command, result, func() { b.confirmRevocations(part, result.Revocations, done) })
	})
}

// confirmRevocations stores revocations in revocationRange without waiting for the outbox, so that
// no change of a handset is reported as successful while the servers cannot learn of it.
func (b *batch) confirmRevocations(part *batchPart, revocations []*wire.Revocation, done func()) {
	if len(revocations) == 0 {
		done()
		return
	}
	b.service.storeRevocations(revocations, func(err error) {
		names := sortUnique(convertAll(revocations, (*wire.Revocation).GetHandset))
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

func (s *Service) storeRevocations(revocations []*wire.Revocation, done func(error)) {
	command := &wire.DirectoryCommand{Changes: convertAll(revocations, wrapRevocation)}
	s.storeCommand(revocationRange, command, func(_ *wire.DirectoryResult, err error) { done(err) })
}

func (s *Service) encodeCommand(command *wire.DirectoryCommand) []byte {
	command.FormatVersion, command.MinorVersion = formatVersion, accessMinorVersion
	command.ReplacesOverlay = !s.serversValidFrom.IsZero()
	command.TimeMs, command.DefaultRetention = s.overlay.GetRingTime().UnixMilli(), s.getDefaultRetention()
	return marshal(command)
}

// storeCommand commits command in a range. The result is never nil.
func (s *Service) storeCommand(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
	payload, isAbandoned := s.encodeCommand(command), s.origin.IsAbandoned
	s.host.StoreUnlessAbandoned(rangeID, wire.ModuleDirectory, payload, isAbandoned, func(encoded []byte, err error) {
		result := &wire.DirectoryResult{}
		done(result, decodeResponse(rangeID, encoded, err, result))
	})
}

func decodeResponse(rangeID wire.RangeID, encoded []byte, err error, response proto.Message) error {
	if err == nil {
		err = proto.Unmarshal(encoded, response)
	}
	return wrapRangeError(rangeID, err)
}

func wrapRangeError(rangeID wire.RangeID, err error) error {
	if err != nil {
		return fmt.Errorf("range %d: %w", rangeID, err)
	}
	return nil
}
