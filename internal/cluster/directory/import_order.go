package directory

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
)

// ImportRange is replica.Host.ImportRange for a client's request. It fails with ErrSuperseded if the import is so late
// that it would undo another import, or a write after maxCurrentBaseAge. Earlier writes count as concurrent, because
// a range with frequent changes could otherwise never be restored.
func (s *Service) ImportRange(rangeID wire.RangeID, exported []byte, done func(error)) {
	if s.origin.GetAge == nil {
		s.host.ImportRange(rangeID, exported, done)
		return
	}
	concurrentVersion := uint64(max(s.env.WallClock().Add(maxCurrentBaseAge).UnixMicro(), 0))
	s.fetchBase(rangeID, func(base *wire.DirectoryRevision, err error) {
		if err == nil && s.origin.IsAbandoned != nil && s.origin.IsAbandoned() {
			err = errors.New("the request for the import has ended")
		}
		if err != nil {
			done(err)
			return
		}
		limit := &wire.DirectoryRevision{Generation: base.Generation, Version: max(base.Version, concurrentVersion)}
		condition := &wire.RangeModuleState{Module: uint32(wire.ModuleDirectory), State: marshal(limit)}
		s.host.ImportRangeIf(rangeID, exported, condition, func(err error) {
			if errors.Is(err, replica.ErrConditionFailed) {
				err = wrapRangeError(rangeID, ErrSuperseded)
			}
			done(err)
		})
	})
}

// PermitsImport implements replica.ImportGuard.
func (s *shard) PermitsImport(condition []byte) bool {
	limit := &wire.DirectoryRevision{}
	isLater := func(write *wire.DirectoryWrite) bool { return write.Version > limit.Version && len(write.Keys) > 0 }
	return proto.Unmarshal(condition, limit) == nil && limit.Generation == s.replica.Generation() &&
		!slices.ContainsFunc(s.writes, isLater)
}
