package controller

import "ringtalk/internal/base/wire"

// FloorObserver sees a floor after each command that a local replica applies to it. isGrant says that
// the command issued state.Token. A replica that is not current may be replaying old commands.
type FloorObserver func(state *wire.FloorState, isGrant, isCurrent bool)

// OnFloorChange sets the only observer of the floors. It must not modify them.
func (s *Service) OnFloorChange(observer FloorObserver) { s.floorObserver = observer }

// GetFloor returns the group's floor in the local replica, or nil. Callers must not modify it.
func (s *Service) GetFloor(group wire.ID) *wire.FloorState {
	if floors := s.ranges[s.getRangeID(group)]; floors != nil {
		return floors.table.GetFloor(group)
	}
	return nil
}

func (f *rangeFloors) notifyObserver(group wire.ID, previousToken uint64) {
	if state := f.table.GetFloor(group); f.service.floorObserver != nil {
		f.service.floorObserver(state, state.Token != previousToken, f.replica.IsCurrent())
	}
}
