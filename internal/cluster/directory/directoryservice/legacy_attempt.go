package directoryservice

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
)

// A request without a step has no directory.Base. For it the server chooses a base from the age of the
// request, which a proxy's delay and a stopped clock do not show, and each attempt has other enrollment codes.

// maxCurrentBaseAge is how long after the arrival of a request its commands may take a range's current revision as
// their base. Later they take the time of arrival, because a partition can hide that the client has disconnected.
const maxCurrentBaseAge = time.Second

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
			err = newReplacedCodeError()
		}
		for _, outcome := range outcomes {
			if err != nil {
				*outcome = directory.Outcome{Err: err}
			}
		}
		done()
	})
}

// storeOnCurrentBase is storeInOrder for an Origin without a Base. StoreCommand checks IsAbandoned after the base was
// read, so the base precedes every change that follows a disconnection which the server has noticed.
func (s *Service) storeOnCurrentBase(
	rangeID wire.RangeID, command *wire.DirectoryCommand, done func(*wire.DirectoryResult, error),
) {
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
				s.storeOnCurrentBase(rangeID, command, done)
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
