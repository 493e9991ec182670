package floor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestRemovedFloorOfACallKeepsItsTokensIncreasing(t *testing.T) {
	table, call, standing := &Table{}, wire.GroupID(wire.FormatCallGroup("ann", "bob")), wire.GroupID("north")
	entry := &wire.FloorEntry{Handset: "ann", Request: 1, Priority: 1}
	applyOperation := func(operation wire.FloorCommand_Operation, group wire.ID) uint64 {
		table.Apply(&wire.FloorCommand{Operation: operation, Group: group.Bytes(), Entry: entry, QueueLimit: 1})
		table.RemoveIdleFloors(func(wire.ID) bool { return true })
		return table.GetFloor(group).GetToken()
	}
	require.Equal(t, uint64(1), applyOperation(wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, call), "a held floor stays")
	require.Equal(t, uint32(firstFormatVersion), table.Snapshot().FormatVersion)
	applyOperation(wire.FloorCommand_OPERATION_END, call)
	require.Empty(t, table.ListGroups())
	require.NoError(t, table.Restore(table.Snapshot()))
	require.Equal(t, uint64(2), applyOperation(wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, call))
	require.Equal(t, uint64(1), applyOperation(wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, standing))
	require.Equal(t, uint64(1), applyOperation(wire.FloorCommand_OPERATION_END, standing), "only a call's floor is removed")
}
