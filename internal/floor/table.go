package floor

import (
	"fmt"

	"ringtalk/internal/base/wire"
)

const snapshotFormatVersion = 1

// Table holds the floors of one range. The zero value is an empty table.
type Table struct {
	floors     map[wire.ID]*wire.FloorState
	generation uint64
	rootKeys   [][]byte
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
		if grantHead(state, command.Token, command.Generation) {
			t.generation = max(t.generation, command.Generation)
		}
	case wire.FloorCommand_OPERATION_END:
		endRequest(state, command.Entry, command.Reason)
	case wire.FloorCommand_OPERATION_REVOKE:
		revokeHolder(state, command.Token, command.Reason)
	case wire.FloorCommand_OPERATION_REQUEUE:
		requeueHolder(state, command.Token)
	case wire.FloorCommand_OPERATION_ACKNOWLEDGE_EMERGENCIES:
		state.Emergencies = nil
	}
}

func (t *Table) addFloor(state *wire.FloorState) {
	if t.floors == nil {
		t.floors = map[wire.ID]*wire.FloorState{}
	}
	t.floors[wire.ParseID(state.Group)] = state
}

// Snapshot returns the table's content, which is valid until the next Apply.
func (t *Table) Snapshot() *wire.FloorSnapshot {
	snapshot := &wire.FloorSnapshot{FormatVersion: snapshotFormatVersion, Generation: t.generation, RootKeys: t.rootKeys}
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
	*t = Table{generation: snapshot.Generation, rootKeys: snapshot.RootKeys}
	for _, state := range snapshot.Floors {
		t.addFloor(state)
	}
	return nil
}
