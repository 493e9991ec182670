package floor

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func TestVoiceMessagesAreNumberedOnceAndBounded(t *testing.T) {
	var table Table
	group := wire.GroupID("north")
	addMessage := func(talker string, id uint64, nowMillis int64) uint64 {
		table.Apply(&wire.FloorCommand{
			Operation: wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE, Group: group.Bytes(), Generation: 5,
			Entry:        &wire.FloorEntry{Instance: id},
			VoiceMessage: &wire.BurstInfo{Talker: talker, StartedAtMs: nowMillis, ExpiresAtMs: nowMillis + 1000},
		})
		return FindVoiceMessage(table.GetFloor(group), talker, id).Token
	}
	first := addMessage("ann", 7, 1)
	require.False(t, PrecedesGeneration(first, 5))
	require.Zero(t, table.Generation(), "the first grant of the generation must still wait for earlier leases")
	require.Equal(t, first+1, addMessage("bob", 7, 1))
	require.NoError(t, table.Restore(proto.CloneOf(table.Snapshot())))
	require.EqualValues(t, snapshotFormatVersion, table.Snapshot().FormatVersion)
	require.Equal(t, first, addMessage("ann", 7, 2))

	table.Apply(&wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, Group: group.Bytes(), Generation: 5, QueueLimit: 1,
		Entry: &wire.FloorEntry{Handset: "cal", Request: 1},
	})
	require.Equal(t, first+2, table.GetFloor(group).Token)

	for id := range uint64(maxVoiceMessageCount) {
		addMessage("dana", id, 3)
	}
	require.Len(t, table.GetFloor(group).VoiceMessages, maxVoiceMessageCount)
	require.Equal(t, first+maxVoiceMessageCount+3, addMessage("eve", 1, 2000))
	require.Len(t, table.GetFloor(group).VoiceMessages, 1, "the expired messages remain")
}
