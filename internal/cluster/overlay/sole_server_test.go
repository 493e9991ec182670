package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSoleServerWhoseBootstrapServerLeftIsJoinedAfterRestart(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 1, 4)
	founder, successor := ring.servers[0], ring.joinServer(ring.addHost())
	ring.network.RunFor(2 * time.Second)
	require.NotEmpty(t, successor.config.Bootstrap)
	founder.host.Crash()
	require.NoError(t, successor.RemoveMember(founder.SelfID()))

	successor.config.Members = successor.ListMembersToStore()
	ring.bootServer(successor)
	ring.network.RunFor(2 * time.Second)
	require.True(t, successor.IsJoined())

	successor.config.Members = nil
	ring.bootServer(successor)
	ring.network.RunFor(2 * time.Second)
	require.False(t, successor.KnowsRing(), "an empty disk is no evidence that the server is alone")
}
