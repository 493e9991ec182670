package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor"
)

func TestExportWithAVoiceMessageRequiresVersion4(t *testing.T) {
	var table floor.Table
	for _, expected := range []bool{false, true} {
		exported, err := restore.SetExportVersion(wire.MustMarshal(&wire.RangeSnapshot{Modules: []*wire.RangeModuleState{
			{Module: uint32(wire.ModuleDirectory)}, {Module: uint32(wire.ModuleFloor), State: wire.MustMarshal(table.Snapshot())},
		}}))
		require.NoError(t, err)
		snapshot := &wire.RangeSnapshot{}
		require.NoError(t, proto.Unmarshal(exported, snapshot))
		require.Equal(t, expected, snapshot.FormatVersion == replica.Version4ExportVersion)
		table.Apply(&wire.FloorCommand{
			Operation: wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE, Group: wire.GroupID("north").Bytes(),
			Entry: &wire.FloorEntry{Instance: 1}, VoiceMessage: &wire.BurstInfo{Talker: "ann"},
		})
	}
}
