package controller

import "ringtalk/internal/base/wire"

// HoldEvent is the start or the end of a hold.
type HoldEvent uint8

// The events of a hold. HoldGranted is followed by one of the others.
const (
	HoldGranted  HoldEvent = iota
	HoldReleased           // The talker ended the hold.
	HoldExpired            // The talker was out of contact for a whole lease.
	HoldUnused             // The talker never received the grant.
)

// HoldObserver sees the floor after each event that a local replica applies. A replica that is not
// current may be replaying old commands.
type HoldObserver func(state *wire.FloorState, event HoldEvent, isCurrent bool)

// OnHoldEvent sets the only observer of the holds. It must not modify the floors.
func (s *Service) OnHoldEvent(observer HoldObserver) { s.holdObserver = observer }

// GetFloor returns the group's floor in the local replica, or nil. Callers must not modify it.
func (s *Service) GetFloor(group wire.ID) *wire.FloorState {
	if floors := s.ranges[s.getRangeID(group)]; floors != nil {
		return floors.table.GetFloor(group)
	}
	return nil
}

// observeBurst runs after command was applied to a floor that had previousToken.
func (f *rangeFloors) observeBurst(command *wire.FloorCommand, previousToken uint64, wasHeld bool) {
	state, event := f.table.GetFloor(wire.ParseID(command.Group)), HoldReleased
	switch {
	case command.Operation == wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE:
		addTicketKey(state, command.TicketKey)
		return
	case state.Token != previousToken:
		event = HoldGranted
		f.defineBurst(state, command)
	case state.Held || !wasHeld:
		return
	case endsUnusedHold(command, state):
		event = HoldUnused
	case command.Reason == wire.Reason_REASON_LEASE_EXPIRED:
		event = HoldExpired
	}
	if observer := f.service.holdObserver; observer != nil {
		observer(state, event, f.replica.IsCurrent())
	}
}
