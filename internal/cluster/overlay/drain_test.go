package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestartResumesADrainThatTheDiskHasNotStored(t *testing.T) {
	for name, expected := range map[string]State{
		"not stored": StateDraining, "cancelled": StateActive, "empty disk": StateActive, "removed": StateActive,
	} {
		t.Run(name, func(t *testing.T) {
			ring := startRing(t, newTestNetwork(), 4, 1)
			server := ring.servers[3]
			setState := func(state State) {
				server.host.Call(func() { server.SetState(state) })
				ring.network.RunFor(2 * time.Second)
			}
			server.config.Members = server.ListMembersToStore()
			if name != "removed" {
				setState(StateLeft)
			}
			if name == "cancelled" {
				setState(StateActive)
			}
			server.host.Crash()
			if peer := ring.servers[0]; name == "removed" {
				peer.host.Call(func() { assert.NoError(t, peer.RemoveMember(server.SelfID())) })
			}
			ring.network.RunFor(2 * time.Second)
			if name == "empty disk" {
				ring.joinServer(server)
			} else {
				ring.bootServer(server)
			}
			ring.network.RunFor(5 * time.Second)
			assert.Equal(t, expected, server.Self().State)
			setState(StateActive)
			assert.Equal(t, StateActive, server.Self().State)
		})
	}
}

// cancelDrainWithStalePeer stops a server with an old disk, and a peer that has missed the cancellation of its drain.
func cancelDrainWithStalePeer(t *testing.T) (ring *testRing, server, stale *testServer) {
	ring = startRing(t, newTestNetwork(), 4, 1)
	stale, server = ring.servers[2], ring.servers[3]
	server.config.Members = server.ListMembersToStore()
	server.host.Call(func() { server.SetState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	crashWithStoredTable(stale)
	server.host.Call(func() { server.SetState(StateActive) })
	ring.network.RunFor(2 * time.Second)
	server.host.Crash()
	return ring, server, stale
}

func crashWithStoredTable(servers ...*testServer) {
	for _, server := range servers {
		server.config.Members, server.config.State = server.ListMembersToStore(), server.Self().State
		server.host.Crash()
	}
}

func (r *testRing) bootInOrder(servers ...*testServer) {
	for _, server := range servers {
		r.bootServer(server)
		r.network.RunFor(5 * time.Second)
	}
}

func TestStalePeerDoesNotResumeACancelledDrainOnAnOldDisk(t *testing.T) {
	ring, server, stale := cancelDrainWithStalePeer(t)
	ring.bootInOrder(server, stale)
	assert.Equal(t, StateActive, server.Self().State)
}

func TestCancelledDrainStaysCancelledAfterItsWitnessesHaveRestarted(t *testing.T) {
	ring, server, stale := cancelDrainWithStalePeer(t)
	for _, witness := range ring.servers[:2] {
		crashWithStoredTable(witness)
		ring.bootServer(witness)
	}
	ring.bootInOrder(server, stale)
	assert.Equal(t, StateActive, server.Self().State)
}

func TestLateWitnessCancelsAResumedDrainUnlessItWasRequestedAgain(t *testing.T) {
	for isRequested, expected := range map[bool]State{false: StateActive, true: StateDraining} {
		ring, server, stale := cancelDrainWithStalePeer(t)
		crashWithStoredTable(ring.servers[:2]...)
		ring.bootInOrder(stale, server)
		require.Equal(t, StateDraining, server.Self().State)
		if isRequested {
			server.IgnoreEarlierStates()
		}
		ring.bootInOrder(ring.servers[:2]...)
		assert.Equal(t, expected, server.Self().State)
	}
}

func TestDiskFromDuringADrainDoesNotUndoItsCancellation(t *testing.T) {
	for _, expected := range []State{StateActive, StateDraining} {
		ring := startRing(t, newTestNetwork(), 4, 1)
		server := ring.servers[3]
		server.host.Call(func() { server.SetState(StateDraining) })
		server.config.Members, server.config.State = server.ListMembersToStore(), StateDraining
		server.host.Call(func() { server.SetState(expected) })
		ring.network.RunFor(2 * time.Second)
		server.host.Crash()
		ring.bootInOrder(server)
		assert.Equal(t, expected, server.Self().State)
	}
}
