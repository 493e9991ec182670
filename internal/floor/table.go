package floor

import (
	"fmt"

	"ringtalk/internal/base/wire"
)

// A snapshot has the later format version only if it needs it.
const (
	firstFormatVersion    = 1
	snapshotFormatVersion = 2
)

// Table holds the floors of one range. The zero value is an empty table.
type Table struct {
	floors     map[wire.ID]*wire.FloorState
	generation uint64
	rootKeys   [][]byte
	// removedToken is the highest token of the floors that RemoveIdleFloors has removed.
	removedToken uint64
}

// GetFloor returns the group's floor, or nil if it was never requested. Callers must not modify it.
func (t *Table) GetFloor(group wire.ID) *wire.FloorState { return t.floors[group] }

// ListGroups returns the groups that have a floor, in ring order.
func (t *Table) ListGroups() []wire.ID { return wire.SortedIDs(t.floors) }

// Generation returns the highest range generation in which a floor was granted.
func (t *Table) Generation() uint64 { return t.generation }

// GetRootKeys returns the secrets from which floors derive their ticket keys. Callers must not modify them.
func (t *Table) GetRootKeys() [][]byte { return t.rootKeys }

// Apply executes a committed command, and keeps command.Entry. Every command is idempotent.
func (t *Table) Apply(command *wire.FloorCommand) {
	if command.Operation == wire.FloorCommand_OPERATION_CREATE_ROOT_KEY && len(t.rootKeys) == 0 {
		t.rootKeys = [][]byte{command.TicketKey}
	}
	state := t.floors[wire.ParseID(command.Group)]
	if state == nil {
		if command.Entry == nil {
			return
		}
		state = &wire.FloorState{Group: command.Group}
		t.addFloor(state)
	}
	switch command.Operation {
	case wire.FloorCommand_OPERATION_ENQUEUE:
		enqueueRequest(state, command.Entry, int(command.QueueLimit))
	case wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT:
		enqueueRequest(state, command.Entry, int(command.QueueLimit))
		fallthrough
	case wire.FloorCommand_OPERATION_GRANT:
		if grantHead(state, command.Token, command.Generation, t.getRemovedToken(state)) {
			t.generation = max(t.generation, command.Generation)
		}
	case wire.FloorCommand_OPERATION_END:
		endRequest(state, command.Entry, command.Reason)
	case wire.FloorCommand_OPERATION_REVOKE:
		revokeHolder(state, command.Token, command.Reason)
	case wire.FloorCommand_OPERATION_REQUEUE:
		requeueHolder(state, command.Token)
	case wire.FloorCommand_OPERATION_EXTEND_FRAME_LIFETIME:
		extendFrameLifetime(state, command.Entry)
	case wire.FloorCommand_OPERATION_ACKNOWLEDGE_EMERGENCIES:
		state.Emergencies = nil
	case wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE:
		addVoiceMessage(state, command)
	}
}

// RemoveIdleFloors removes the floors of the private calls for which isExpired is true, unless they have an open request.
func (t *Table) RemoveIdleFloors(isExpired func(group wire.ID) bool) {
	for group, state := range t.floors {
		if group.IsCall() && !state.Held && len(state.Queue) == 0 && isExpired(group) {
			t.removedToken = max(t.removedToken, state.Token)
			delete(t.floors, group)
		}
	}
}

// getRemovedToken returns a bound of the tokens of an earlier floor of the same group.
func (t *Table) getRemovedToken(state *wire.FloorState) uint64 {
	if state.Token == 0 && wire.ParseID(state.Group).IsCall() {
		return t.removedToken
	}
	return 0
}

func (t *Table) addFloor(state *wire.FloorState) {
	if t.floors == nil {
		t.floors = map[wire.ID]*wire.FloorState{}
	}
	t.floors[wire.ParseID(state.Group)] = state
}

// RequiresVersion4 reports whether t has tokens that a server of wire.ProtocolVersion3 would grant again.
func (t *Table) RequiresVersion4() bool {
	for _, state := range t.floors {
		if len(state.VoiceMessages) > 0 {
			return true
		}
	}
	return t.removedToken != 0
}

// Snapshot returns the table's content, which is valid until the next Apply.
func (t *Table) Snapshot() *wire.FloorSnapshot {
	snapshot := &wire.FloorSnapshot{FormatVersion: firstFormatVersion, Generation: t.generation, RootKeys: t.rootKeys}
	if t.RequiresVersion4() {
		snapshot.FormatVersion, snapshot.RemovedToken = snapshotFormatVersion, t.removedToken
	}
	for _, group := range t.ListGroups() {
		snapshot.Floors = append(snapshot.Floors, t.floors[group])
	}
	return snapshot
}

// Restore replaces the table's content with that of snapshot, which it keeps.
func (t *Table) Restore(snapshot *wire.FloorSnapshot) error {
	if snapshot.FormatVersion > snapshotFormatVersion {
		return fmt.Errorf("floor snapshot has format version %d; this release reads up to %d",
			snapshot.FormatVersion, snapshotFormatVersion)
	}
	*t = Table{generation: snapshot.Generation, rootKeys: snapshot.RootKeys, removedToken: snapshot.RemovedToken}
	for _, state := range snapshot.Floors {
		t.addFloor(state)
	}
	return nil
}
