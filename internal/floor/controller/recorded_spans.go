package controller

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// ExpectsRecording is floor.ExpectsRecording for the group's floor and retention in the local replica.
func (s *Service) ExpectsRecording(group wire.ID, token uint64, nowMillis int64) bool {
	return floor.ExpectsRecording(s.GetFloor(group), token, nowMillis, s.bindExtendExpiry(group))
}

// listExpiredSpans returns FloorCommand.ExpiredSpans for a burst that starts at nowMillis.
func (f *rangeFloors) listExpiredSpans(group wire.ID, nowMillis int64) *wire.ExpiredSpans {
	if f.service.ring.ClusterVersion() < wire.ProtocolVersion5 {
		return nil
	}
	return floor.ListExpiredSpans(f.table.GetFloor(group), nowMillis, f.service.bindExtendExpiry(group))
}

func (s *Service) bindExtendExpiry(group wire.ID) floor.ExtendExpiryFunc {
	return func(startedAtMillis, expiresAtMillis int64) int64 {
		return s.directory.ExtendExpiry(group, startedAtMillis, expiresAtMillis)
	}
}
