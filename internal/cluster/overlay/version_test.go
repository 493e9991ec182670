package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestClusterVersionIsTheLowestOfAllServers(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 12, 16)
	waitForVersion := func(expected wire.ProtocolVersion) {
		t.Helper()
		ring.waitForAll(5*time.Second, func(server *testServer) bool { return server.ClusterVersion() == expected })
	}
	waitForVersion(wire.CurrentProtocolVersion)

	outdated := ring.addHost()
	outdated.protocolVersion = wire.MinProtocolVersion
	ring.joinServer(outdated)
	waitForVersion(wire.MinProtocolVersion)

	outdated.host.Crash()
	ring.waitForAll(3*testHoldDown, func(server *testServer) bool { return server.countFailedMembers() == 1 })
	require.Equal(t, wire.MinProtocolVersion, ring.servers[0].ClusterVersion(), "a failed server can return")

	outdated.protocolVersion = wire.CurrentProtocolVersion
	ring.joinServer(outdated)
	require.Equal(t, wire.MinProtocolVersion, outdated.ClusterVersion(), "the other servers are not known yet")
	waitForVersion(wire.CurrentProtocolVersion)
}
