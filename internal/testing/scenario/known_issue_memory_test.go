package scenario

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestDeletedGroupLeavesTheLocationIndexAfterItsRetention(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	retention, server, group := directory.NewRetention(10*time.Minute), f.Servers[0], wire.GroupID(f.group.Name)
	isIndexed := func() bool {
		encoded, err := awaitCall(f.fixture, server.Call, func(done func([]byte, error)) {
			server.Node.Host.ExportRange(group.Range(server.Node.Overlay.RangeCount()), done)
		})
		require.NoError(t, err)
		snapshot := &wire.RangeSnapshot{}
		require.NoError(t, proto.Unmarshal(encoded, snapshot))
		return slices.ContainsFunc(snapshot.Modules, func(saved *wire.RangeModuleState) bool {
			return wire.Module(saved.Module) == wire.ModuleLocations && bytes.Contains(saved.State, group.Bytes())
		})
	}
	f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: &retention})
	f.storeBurst(f.members[0])
	f.RunFor(6 * time.Minute) // A replica publishes its own interval after 5 minutes.
	require.True(t, isIndexed())
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
	f.RunFor(2 * time.Hour)
	isStillIndexed := isIndexed()
	knownissue.ExpectFailure(t, "K65", func(t knownissue.T) { assert.False(t, isStillIndexed) })
}
