package directoryservice

import (
	"encoding/binary"
	"fmt"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
)

// maxCurrentBaseAge is how long after the arrival of a request its commands may take a range's current revision as
// their base. Later they take the time of arrival, because a partition can hide that the client has disconnected.
const maxCurrentBaseAge = time.Second

// internalRequestID is that of the commands without an Origin. The others are odd.
const internalRequestID = 2

// Origin is the client's request for which a Service makes changes.
type Origin struct {
	// OperationID, unless empty, is the same in all attempts of the client, through any server.
	OperationID string
	// IsAbandoned, unless nil, reports whether the client has stopped waiting.
	IsAbandoned func() bool
	// GetAge returns the time since the request arrived. If it is nil, commands have no base.
	GetAge func() time.Duration

	// requestID distinguishes this attempt's writes from all others. It is zero before the first change.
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
// StoreCommand checks IsAbandoned after the base was read, so the base precedes every such change.
func (s *Service) storeInOrder(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
	// A redemption and a renewal are conditional on their code and certificate.
	first := command.Changes[0]
	if first.GetGroup() == nil && first.GetHandset() == nil {
		s.StoreCommand(rangeID, command, done)
		return
	}
	if command.RequestId = s.getRequestID(); s.origin.GetAge == nil {
		s.StoreCommand(rangeID, command, done)
		return
	}
	s.fetchBase(rangeID, func(base *wire.DirectoryRevision, err error) {
		if err != nil {
			done(&wire.DirectoryResult{}, err)
			return
		}
		command.Base = base
		s.StoreCommand(rangeID, command, func(result *wire.DirectoryResult, err error) {
			switch {
			case !result.IsSuperseded:
				done(result, err)
			case s.origin.GetAge() < maxCurrentBaseAge:
				delete(s.origin.bases, rangeID)
				s.storeInOrder(rangeID, command, done)
			default:
				done(result, shard.WrapRangeError(rangeID, directory.ErrSuperseded))
			}
		})
	})
}

func (s *Service) fetchBase(rangeID wire.RangeID, done func(*wire.DirectoryRevision, error)) {
	if base := s.origin.bases[rangeID]; base != nil {
		done(base, nil)
		return
	}
	s.FetchAnswer(rangeID, &wire.DirectoryQuery{}, func(answer *wire.DirectoryAnswer, err error) {
		base := &wire.DirectoryRevision{Generation: answer.Generation, Version: s.limitBaseVersion(answer.Version)}
		if err == nil {
			s.origin.bases[rangeID] = base
		}
		done(base, err)
	})
}

// limitBaseVersion applies maxCurrentBaseAge to a current version. That is at least its command's time in microseconds.
func (s *Service) limitBaseVersion(version uint64) uint64 {
	if s.origin.GetAge == nil || s.origin.GetAge() < maxCurrentBaseAge {
		return version
	}
	return min(version, uint64(max(s.Env.WallClock().Add(-s.origin.GetAge()).UnixMicro(), 0)))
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
