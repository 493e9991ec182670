package directory

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// maxRangeRequests bounds the requests to ranges that one operation has in progress.
const maxRangeRequests = 64

// ChangeGroups applies the changes on behalf of actor, with one log entry per range, and reports
// one Outcome for each. Changes of the same group apply in order.
func (s *Service) ChangeGroups(actor string, changes []GroupChange, done func([]Outcome)) {
	b := s.newBatch(actor, len(changes))
	for index, change := range changes {
		if b.outcomes[index].Err = change.Validate(); b.outcomes[index].Err == nil {
			b.add(index, s.findRange(wire.GroupID(change.Name)), change.encode())
			for _, observer := range s.submitObservers {
				observer(change)
			}
		}
	}
	b.submit(done)
}

// ChangeHandsets is like ChangeGroups for handsets. Deleting a handset does not change its groups.
func (s *Service) ChangeHandsets(actor string, changes []HandsetChange, done func([]Outcome)) {
	b := s.newBatch(actor, len(changes))
	for index, change := range changes {
		outcome, rangeID, encoded := &b.outcomes[index], s.findRange(wire.HandsetID(change.Name)), change.encode()
		if outcome.Err = change.Validate(); outcome.Err == nil && change.IssueCode {
			*outcome = s.attachCode(rangeID, encoded.GetHandset())
		}
		if outcome.Err == nil {
			b.add(index, rangeID, encoded)
		}
	}
	b.submit(done)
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
	changes  []*wire.DirectoryChange
	outcomes []*Outcome
}

func (s *Service) newBatch(actor string, changeCount int) *batch {
	return &batch{service: s, actor: actor, outcomes: make([]Outcome, changeCount), parts: map[wire.RangeID]*batchPart{}}
}

func (b *batch) add(index int, rangeID wire.RangeID, change *wire.DirectoryChange) {
	part := b.parts[rangeID]
	if part == nil {
		part = &batchPart{}
		b.parts[rangeID] = part
	}
	part.changes, part.outcomes = append(part.changes, change), append(part.outcomes, &b.outcomes[index])
}

func (b *batch) submit(done func([]Outcome)) {
	visitConcurrently(slices.Sorted(maps.Keys(b.parts)), b.submitPart, func() { done(b.outcomes) })
}

func (b *batch) submitPart(rangeID wire.RangeID, done func()) {
	part := b.parts[rangeID]
	command := &wire.DirectoryCommand{OperationId: b.service.env.Random.Uint64() | 1, Actor: b.actor, Changes: part.changes}
	b.service.storeCommand(rangeID, command, func(result *wire.DirectoryResult, err error) {
		for _, outcome := range part.outcomes {
			outcome.approval = result.Approval
			if err != nil {
				*outcome = Outcome{Err: err}
			}
		}
		for _, failure := range result.Failures {
			if int(failure.Index) < len(part.outcomes) {
				*part.outcomes[failure.Index] = Outcome{Err: &Error{Code: ErrorCode(failure.Code), Message: failure.Message}}
			}
		}
		b.confirmRevocations(part, result.Revocations, done)
	})
}

// confirmRevocations stores revocations in revocationRange without waiting for the outbox, so that
// no change of a handset is reported as successful while the servers cannot learn of it.
func (b *batch) confirmRevocations(part *batchPart, revocations []*wire.Revocation, done func()) {
	if len(revocations) == 0 {
		done()
		return
	}
	command := &wire.DirectoryCommand{Changes: convertAll(revocations, wrapRevocation)}
	b.service.storeCommand(revocationRange, command, func(_ *wire.DirectoryResult, err error) {
		names := sortUnique(convertAll(revocations, (*wire.Revocation).GetHandset))
		for index, change := range part.changes {
			name := change.GetHandset().GetName()
			if _, isAffected := slices.BinarySearch(names, name); isAffected && err != nil {
				part.outcomes[index].Err = fmt.Errorf(
					"the change of handset %q is stored, but takes effect only when the revocation list is writable: %w", name, err)
			}
		}
		done()
	})
}

func (s *Service) encodeCommand(command *wire.DirectoryCommand) []byte {
	command.FormatVersion, command.MinorVersion, command.TimeMs = formatVersion, minorVersion, s.env.WallClock().UnixMilli()
	return marshal(command)
}

// storeCommand commits command in a range. The result is never nil.
func (s *Service) storeCommand(rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error)) {
	s.host.Store(rangeID, wire.ModuleDirectory, s.encodeCommand(command), func(encoded []byte, err error) {
		result := &wire.DirectoryResult{}
		done(result, decodeResponse(rangeID, encoded, err, result))
	})
}

func decodeResponse(rangeID wire.RangeID, encoded []byte, err error, response proto.Message) error {
	if err == nil {
		err = proto.Unmarshal(encoded, response)
	}
	if err != nil {
		return fmt.Errorf("range %d: %w", rangeID, err)
	}
	return nil
}

// visitConcurrently runs the asynchronous visit for each item, at most maxRangeRequests at a time,
// and calls done after the last has finished.
func visitConcurrently[T any](items []T, visit func(item T, done func()), done func()) {
	workerCount := maxRangeRequests
	var visitNext func()
	visitNext = func() {
		if len(items) > 0 {
			item := items[0]
			items = items[1:]
			visit(item, visitNext)
		} else if workerCount--; workerCount == 0 {
			done()
		}
	}
	for range maxRangeRequests {
		visitNext()
	}
}
