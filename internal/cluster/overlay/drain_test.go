package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// restartAfterCancelledDrain returns the state of a server with an old disk, after a peer that missed its cancellation has returned.
func restartAfterCancelledDrain(t *testing.T, restartsWitnesses bool) State {
	ring := startRing(t, newTestNetwork(), 4, 1)
	stale, server := ring.servers[2], ring.servers[3]
	server.config.Members = server.ListMembersToStore()
	server.host.Call(func() { server.SetState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	stale.config.Members = stale.ListMembersToStore()
	stale.host.Crash()
	server.host.Call(func() { server.SetState(StateActive) })
	ring.network.RunFor(2 * time.Second)
	server.host.Crash()
	if restartsWitnesses {
		for _, witness := range ring.servers[:2] {
			witness.config.Members = witness.ListMembersToStore()
			witness.host.Crash()
			ring.bootServer(witness)
		}
	}
	ring.bootServer(server)
	ring.network.RunFor(5 * time.Second)
	ring.bootServer(stale)
	ring.network.RunFor(5 * time.Second)
	return server.Self().State
}

func TestStalePeerDoesNotResumeACancelledDrainOnAnOldDisk(t *testing.T) {
	assert.Equal(t, StateActive, restartAfterCancelledDrain(t, false))
}
