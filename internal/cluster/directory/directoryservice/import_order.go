package directoryservice

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/replica"
)

// ImportRange is replica.Host.ImportRange for a client's request. It fails with ErrSuperseded if the import is so late
// that it would undo another import, or a write after maxCurrentBaseAge. Earlier writes count as concurrent, because
// a range with frequent changes could otherwise never be restored.
// Unless baseGeneration is nil, it applies only to that generation of the range.
func (s *Service) ImportRange(rangeID wire.RangeID, exported []byte, baseGeneration *uint64, done func(error)) {
	if s.origin.GetAge == nil {
		s.Host.ImportRange(rangeID, exported, done)
		return
	}
	concurrentVersion := uint64(max(s.Env.WallClock().Add(maxCurrentBaseAge).UnixMicro(), 0))
	s.fetchBase(rangeID, func(base *wire.DirectoryRevision, err error) {
		if err == nil && s.origin.IsAbandoned != nil && s.origin.IsAbandoned() {
			err = errors.New("the request for the import has ended")
		}
		if err == nil && baseGeneration != nil && *baseGeneration != base.Generation {
			err = apierror.New(apierror.CodeConflict, "range %d has generation %d, expected %d: it has been restored or recovered since",
				rangeID, base.Generation, *baseGeneration)
		}
		if err != nil {
			done(err)
			return
		}
		limit := &wire.DirectoryRevision{Generation: base.Generation, Version: max(base.Version, concurrentVersion)}
		condition := &wire.RangeModuleState{Module: uint32(wire.ModuleDirectory), State: wire.MustMarshal(limit)}
		s.Host.ImportRangeIf(rangeID, exported, condition, func(err error) {
			if errors.Is(err, replica.ErrConditionFailed) {
				err = shard.WrapRangeError(rangeID, directory.ErrSuperseded)
			}
			done(err)
		})
	})
}

// PermitsImport implements replica.ImportGuard.
func (s *stateMachine) PermitsImport(condition []byte) bool {
	limit := &wire.DirectoryRevision{}
	return proto.Unmarshal(condition, limit) == nil && limit.Generation == s.Replica.Generation() &&
		!s.HasWriteAfter(limit.Version)
}
