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

func TestStalePeerDoesNotResumeACancelledDrainOnAnOldDisk(t *testing.T) {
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
	ring.bootServer(server)
	ring.network.RunFor(5 * time.Second)
	ring.bootServer(stale)
	ring.network.RunFor(5 * time.Second)
	assert.Equal(t, StateActive, server.Self().State)
}
