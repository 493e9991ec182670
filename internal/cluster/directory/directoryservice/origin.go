package directoryservice

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

// internalRequestID is that of the commands without an Origin. The others are odd.
const internalRequestID = 2

// Origin is the client's request for which a Service makes changes.
type Origin struct {
	// Base, unless nil, is the precondition of every command. It replaces OperationID and GetAge.
	Base *directory.Base
	// OperationID, unless empty, is the same in all attempts of the client, through any server.
	OperationID string
	// IsAbandoned, unless nil, reports whether the client has stopped waiting.
	IsAbandoned func() bool
	// GetAge returns the time since the request arrived. If it and Base are nil, commands are unconditional.
	GetAge func() time.Duration

	// requestID distinguishes the request's writes from all others. Without a Base, each attempt has its own.
	requestID uint64
	// commandCounts counts the request's commands by the hash of their content.
	commandCounts map[string]int
	bases         map[wire.RangeID]*wire.DirectoryRevision
}

// WithOrigin returns s for all changes of one request. It is safe to call from any goroutine.
func (s *Service) WithOrigin(origin Origin) *Service {
	origin.commandCounts, origin.bases = map[string]int{}, map[wire.RangeID]*wire.DirectoryRevision{}
	copied := *s
	copied.origin, copied.Client = origin, s.WithAbandonment(origin.IsAbandoned)
	if origin.Base != nil {
		id := copied.deriveFromBase("request")
		copied.origin.OperationID, copied.origin.requestID = hex.EncodeToString(id), binary.BigEndian.Uint64(id)|1
		copied.origin.GetAge = nil
	}
	copied.Manager = incident.NewManager(copied.Client, &copied)
	return &copied
}

// getRequestID returns the ID under which the ranges record the writes of s. It is not zero.
func (s *Service) getRequestID() uint64 {
	if s.origin.bases == nil {
		return internalRequestID
	}
	if s.origin.requestID == 0 {
		s.origin.requestID = s.Env.Random.Uint64() | 1
	}
	return s.origin.requestID
}

// chooseOperationID gives the equal commands of a client's attempts one ID, so that a range applies only the first.
func (s *Service) chooseOperationID(actor string, changes []*wire.DirectoryChange) uint64 {
	if s.origin.OperationID == "" {
		return s.Env.Random.Uint64() | 1
	}
	content := string(
		directory.ComputeHash(wire.MustMarshal(&wire.DirectoryCommand{Actor: actor, Changes: omitCodes(changes)})),
	)
	s.origin.commandCounts[content]++
	key := fmt.Appendf(nil, "%s %d %s", content, s.origin.commandCounts[content], s.origin.OperationID)
	return binary.BigEndian.Uint64(directory.ComputeHash(key)) | 1
}

// storeInOrder is StoreCommand for a client's command, which must not undo a change that follows the request.
func (s *Service) storeInOrder(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
	// A redemption and a renewal are conditional on their code and certificate.
	if first := command.Changes[0]; first.GetRedemption() != nil || first.GetRenewal() != nil {
		s.StoreCommand(rangeID, command, done)
		return
	}
	switch command.RequestId = s.getRequestID(); {
	case s.origin.Base != nil:
		s.storeOnBase(rangeID, command, done)
	case s.origin.GetAge != nil:
		s.storeOnCurrentBase(rangeID, command, done)
	default:
		s.StoreCommand(rangeID, command, done)
	}
}

// fenceAdditions makes every range refuse the earlier commands that would still add one of handsets to a group.
func (s *Service) fenceAdditions(handsets []string, done func(error)) {
	errs := shard.RangeErrors{}
	rpc.VisitWithLimit(shard.MaxRangeRequests, s.ListRanges(), func(rangeID wire.RangeID, finishRange func()) {
		finish := func(_ *wire.DirectoryResult, err error) {
			if err != nil {
				errs[rangeID] = err
			}
			finishRange()
		}
		if len(errs) == 0 && s.IsMajorityAlive(s.Overlay.LocateRange(rangeID).ListVoters()) {
			s.StoreCommand(rangeID, &wire.DirectoryCommand{RequestId: s.getRequestID(), FencedNames: handsets}, finish)
		} else {
			finish(nil, shard.WrapRangeError(rangeID, replica.ErrNoQuorum))
		}
	}, func() { done(errs.GetFirst()) })
}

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
