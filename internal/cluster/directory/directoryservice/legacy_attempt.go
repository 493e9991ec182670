package directoryservice

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
)

// A range applies only the first of a client's equal commands. This file covers the attempts whose commands differ:
// by their random enrollment codes, or by what the server has read before.

// omitCodes returns changes without their codes.
func omitCodes(changes []*wire.DirectoryChange) []*wire.DirectoryChange {
	return sliceutil.ConvertAll(changes, func(change *wire.DirectoryChange) *wire.DirectoryChange {
		if len(change.GetHandset().GetCodeHash()) == 0 {
			return change
		}
		change = proto.CloneOf(change)
		change.GetHandset().CodeHash, change.GetHandset().CodeExpiresAtMs = nil, 0
		return change
	})
}

// replaceLostCodes stores the codes of command if result is that of another attempt, whose response had other codes.
// It refuses if a handset has been written since that attempt, or since the base of this one.
func (b *batch) replaceLostCodes(
	rangeID wire.RangeID, command *wire.DirectoryCommand, result *wire.DirectoryResult, done func(),
) {
	replacement := &wire.DirectoryCommand{Actor: b.actor, RequestId: command.RequestId}
	var outcomes []*directory.Outcome
	for index, outcome := range b.parts[rangeID].outcomes {
		if outcome.EnrollmentCode != "" && result.RequestId != command.RequestId {
			issued := command.Changes[index].GetHandset()
			change := (&directory.HandsetChange{Mode: directory.ModeUpdate, Name: issued.Name}).Encode()
			change.GetHandset().CodeHash, change.GetHandset().CodeExpiresAtMs = issued.CodeHash, issued.CodeExpiresAtMs
			replacement.Changes, outcomes = append(replacement.Changes, change), append(outcomes, outcome)
		}
	}
	if len(outcomes) == 0 {
		done()
		return
	}
	replacement.OperationId = b.service.Env.Random.Uint64() | 1
	replacement.Base = &wire.DirectoryRevision{
		Generation: command.Base.GetGeneration(), Version: min(command.Base.GetVersion(), result.Version),
	}
	b.service.StoreCommand(rangeID, replacement, func(stored *wire.DirectoryResult, err error) {
		if stored.IsSuperseded && replacement.Base.Version < result.Version {
			err = shard.WrapRangeError(rangeID, directory.ErrSuperseded)
		} else if stored.IsSuperseded || len(stored.Failures) > 0 {
			err = apierror.New(
				apierror.CodeConflict,
				"an earlier attempt applied this change, and other changes have followed it; "+
					"if its enrollment code is lost, issue a new one",
			)
		}
		for _, outcome := range outcomes {
			if err != nil {
				*outcome = directory.Outcome{Err: err}
			}
		}
		done()
	})
}

func (s *Service) computeCompletionID(request string) uint64 {
	return binary.BigEndian.Uint64(directory.ComputeHash(fmt.Appendf(nil, "%q %s", s.origin.OperationID, request))) | 1
}

// FetchCompletion reports whether an attempt with the Origin's OperationID has called StoreCompletion for request.
func (s *Service) FetchCompletion(request string, done func(isComplete bool, err error)) {
	if s.origin.OperationID == "" || !s.IsMajorityAlive(s.Overlay.LocateRange(state.RevocationRange).ListVoters()) {
		done(false, errors.New("the request has no operation ID, or range 0 has no majority"))
		return
	}
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_OperationId{OperationId: s.computeCompletionID(request)}}
	s.FetchAnswer(
		state.RevocationRange,
		query,
		func(answer *wire.DirectoryAnswer, err error) { done(answer.HasResult, err) },
	)
}

// StoreCompletion records that all commands of request, which is any text that identifies it, have been applied.
func (s *Service) StoreCompletion(request string, done func(error)) {
	command := &wire.DirectoryCommand{OperationId: s.computeCompletionID(request)}
	s.StoreCommand(state.RevocationRange, command, func(_ *wire.DirectoryResult, err error) { done(err) })
}

// RepeatHandsetChanges is ChangeHandsets after an attempt that has ended the memberships. The ranges answer with the
// results of that attempt.
func (s *Service) RepeatHandsetChanges(
	actor string,
	changes []directory.HandsetChange,
	done func([]directory.Outcome),
) {
	s.submitHandsetChanges(actor, changes, true, done)
}
