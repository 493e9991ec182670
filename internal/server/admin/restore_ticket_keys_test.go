package admin_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/localcluster"
)

func TestExportHasARootKeyThatAnImportKeeps(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	client, record, floors := f.newClient(f.enrollHandset("other", "operator")), &wire.RangeSnapshot{}, &wire.FloorSnapshot{}
	var floorModule *wire.RangeModuleState
	exportFloors := func() bool {
		exported, err := client.ExportRange(ctx, 0)
		if err != nil {
			return false
		}
		require.NoError(t, proto.Unmarshal(exported, record))
		isFloorModule := func(module *wire.RangeModuleState) bool { return module.Module == uint32(wire.ModuleFloor) }
		floorModule = record.Modules[slices.IndexFunc(record.Modules, isFloorModule)]
		require.NoError(t, proto.Unmarshal(floorModule.State, floors))
		return true
	}
	f.waitUntil("an export has a root key", func() bool { return exportFloors() && len(floors.RootKeys) == 1 })
	expectedKeys := floors.RootKeys
	floorModule.State = nil
	withoutKeys, err := proto.Marshal(record)
	require.NoError(t, err)
	f.waitUntil("the range is imported", func() bool { return client.ImportRange(ctx, 0, withoutKeys) == nil })
	f.waitUntil("the range is exported", exportFloors)
	require.Equal(t, expectedKeys, floors.RootKeys)
}
