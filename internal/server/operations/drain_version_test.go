package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/workload"
)

func TestDrainedServerOfAnEarlierVersionReturnsOnlyAfterItsUpgrade(t *testing.T) {
	f := startAuditFixture(t)
	active, drained := f.Servers[0], f.Servers[1]
	restartWithVersion := func(version wire.ProtocolVersion) {
		outage := f.InjectServerFault(workload.ActionKill, drained)
		drained.ProtocolVersion = version
		outage.End()
		f.RunFor(5 * time.Second)
	}
	cancelDrain := func() (result error) {
		active.Call(func() {
			active.Node.Operations.SetDraining(drained.Name(), false, func(_ operations.ServerStatus, err error) { result = err })
		})
		f.RunFor(10 * time.Second)
		require.Equal(t, wire.CurrentProtocolVersion, active.Node.Overlay.ClusterVersion())
		return result
	}
	restartWithVersion(wire.ProtocolVersion2)
	drained.Call(func() { require.NoError(t, drained.Node.Operations.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool { return drained.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	f.RunFor(5 * time.Second)
	require.ErrorContains(t, cancelDrain(), "upgrade it")
	restartWithVersion(wire.CurrentProtocolVersion)
	require.NoError(t, cancelDrain())
	require.Equal(t, overlay.StateActive, drained.Node.Overlay.Self().State)
}
