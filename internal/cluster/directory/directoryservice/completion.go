package directoryservice

import (
	"encoding/binary"
	"errors"
	"fmt"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// A request of several commands records its completion in range 0, so that a later attempt gets the same response.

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
