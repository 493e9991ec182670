package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/operations"
)

func TestDrainedServerOfAnEarlierVersionReturnsOnlyAfterItsUpgrade(t *testing.T) {
	f := startAuditFixture(t)
	active, drained := f.Servers[0], f.Servers[1]
	cancelDrain := func() (result error) {
		active.Call(func() {
			active.Node.Operations.SetDraining(drained.Name(), false, func(_ operations.ServerStatus, err error) { result = err })
		})
		f.RunFor(10 * time.Second)
		require.Equal(t, wire.CurrentProtocolVersion, active.Node.Overlay.ClusterVersion())
		return result
	}
	f.drainOutdatedServer(drained)
	require.ErrorContains(t, cancelDrain(), "upgrade it")
	f.restartWithVersion(drained, wire.CurrentProtocolVersion)
	require.NoError(t, cancelDrain())
	require.Equal(t, overlay.StateActive, drained.Node.Overlay.Self().State)
}
