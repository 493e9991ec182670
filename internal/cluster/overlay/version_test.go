package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestClusterVersionRisesWithTheLastServerAndNeverFalls(t *testing.T) {
	ring := startRingWithVersion(t, newTestNetwork(), 12, 16, wire.MinProtocolVersion)
	requireVersion := func(expected wire.ProtocolVersion, servers []*testServer) {
		t.Helper()
		ring.network.RunFor(5 * time.Second)
		for _, server := range servers {
			require.Equal(t, expected, server.ClusterVersion())
		}
	}
	restartServer := func(server *testServer, version wire.ProtocolVersion) {
		server.host.Crash()
		server.protocolVersion = version
		ring.bootServer(server)
	}
	others, last := ring.servers[:11], ring.servers[11]
	last.host.Crash()
	for _, server := range others {
		server.config.Members = server.ListMembersToStore()
		restartServer(server, wire.CurrentProtocolVersion)
	}
	ring.waitForAll(3*testHoldDown, func(server *testServer) bool { return server.countFailedMembers() == 1 })
	requireVersion(wire.MinProtocolVersion, others) // A failed server can return.

	restartServer(last, wire.CurrentProtocolVersion)
	requireVersion(wire.CurrentProtocolVersion, ring.servers)

	restartServer(last, wire.MinProtocolVersion)
	requireVersion(wire.CurrentProtocolVersion, others)
	require.False(t, last.IsJoined())
}
