package drain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
)

func TestDrainedServerOfAnEarlierVersionReturnsOnlyAfterItsUpgrade(t *testing.T) {
	f := startFixture(t)
	active, drained := f.Servers[0], f.Servers[1]
	cancelDrain := func() (result error) {
		active.Call(func() {
			active.Node.Drain.SetDraining(drained.Name(), drain.Request{}, func(_ status.Server, err error) { result = err })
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
