package overlay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringtalk/internal/base/wire"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// enterState follows an operator's request, as the drain service does.
func (s *testServer) enterState(state State) {
	s.RequestDrain(state.IsLeaving())
	s.SetState(state)
}

func TestRestartResumesADrainThatTheDiskHasNotStored(t *testing.T) {
	for name, expected := range map[string]State{
		"not stored": StateDraining, "cancelled": StateActive, "empty disk": StateActive, "removed": StateActive,
	} {
		t.Run(name, func(t *testing.T) {
			ring := startRing(t, newTestNetwork(), 4, 1)
			server := ring.servers[3]
			setState := func(state State) {
				server.host.Call(func() { server.enterState(state) })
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
	server.host.Call(func() { server.enterState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	crashWithStoredTable(stale)
	server.host.Call(func() { server.enterState(StateActive) })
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
			server.host.Call(func() { server.RequestDrain(true) })
		}
		ring.bootInOrder(ring.servers[:2]...)
		assert.Equal(t, expected, server.Self().State)
	}
}

func TestDiskFromDuringADrainDoesNotUndoItsCancellation(t *testing.T) {
	for _, expected := range []State{StateActive, StateDraining} {
		ring := startRing(t, newTestNetwork(), 4, 1)
		server := ring.servers[3]
		server.host.Call(func() { server.enterState(StateDraining) })
		server.config.Members, server.config.State = server.ListMembersToStore(), StateDraining
		server.host.Call(func() { server.enterState(expected) })
		ring.network.RunFor(2 * time.Second)
		server.host.Crash()
		ring.bootInOrder(server)
		assert.Equal(t, expected, server.Self().State)
	}
}

func TestLateWitnessCancelsAResumedDrainAfterAnotherRestart(t *testing.T) {
	ring, server, stale := cancelDrainWithStalePeer(t)
	crashWithStoredTable(ring.servers[:2]...)
	ring.bootInOrder(stale, server)
	crashWithStoredTable(server)
	ring.bootInOrder(server, ring.servers[0], ring.servers[1])
	assert.Equal(t, StateActive, server.Self().State)
}

// listVersion3Members returns the table as protocol version 3 stores it.
func (s *testServer) listVersion3Members() []Member {
	members := s.ListMembersToStore()
	for index := range members {
		members[index].DrainRequest = DrainRequest{}
		members[index].BootID = newBootID(members[index].BootID>>8, wire.ProtocolVersion3)
	}
	return members
}

func TestUpgradeKeepsADrainThatOnlyThePeersHaveStored(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 4, 1)
	server := ring.servers[3]
	server.config.Members = server.listVersion3Members()
	server.host.Call(func() { server.enterState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	for _, peer := range ring.servers[:3] {
		peer.config.Members = peer.listVersion3Members()
		peer.host.Crash()
	}
	server.host.Crash()
	ring.bootInOrder(ring.servers...)
	assert.Equal(t, StateDraining, server.Self().State)
}

// The model is the latest request. Any server may crash, and return with any table that it has had since the start, as
// long as one disk keeps that request.
func TestServersFollowTheirLatestDrainRequestAfterRandomRestarts(t *testing.T) {
	for seed := range uint64(40) {
		random, ring := rand.New(rand.NewPCG(seed, 0)), startRing(t, newTestNetwork(), 5, 1)
		expected, tables := map[*testServer]bool{}, map[*testServer][][]Member{}
		// The first two servers stay in service, and keep their latest tables.
		witnesses := ring.servers[:2]
		for range 40 {
			for _, server := range ring.servers {
				if server.host.IsRunning() {
					tables[server] = append(tables[server], server.ListMembersToStore())
				}
			}
			server := ring.servers[random.IntN(len(ring.servers))]
			isWitness := slices.Contains(witnesses, server)
			switch {
			case !server.host.IsRunning():
				ring.bootServer(server)
			case random.IntN(2) == 0:
				crashWithStoredTable(server)
				if !isWitness && random.IntN(2) == 0 {
					server.config.Members = tables[server][random.IntN(len(tables[server]))]
					isSelf := func(member Member) bool { return member.ID == server.SelfID() }
					server.config.State = server.config.Members[slices.IndexFunc(server.config.Members, isSelf)].State
				}
			case !isWitness && (witnesses[0].host.IsRunning() || witnesses[1].host.IsRunning()):
				state := []State{StateActive, StateDraining, StateLeft}[random.IntN(3)]
				server.host.Call(func() { server.enterState(state) })
				expected[server] = state.IsLeaving()
				ring.network.RunFor(5 * time.Second)
			}
			ring.network.RunFor(time.Duration(1+random.IntN(2000)) * time.Millisecond)
		}
		for _, server := range ring.servers {
			if !server.host.IsRunning() {
				ring.bootServer(server)
			}
		}
		ring.network.RunFor(20 * time.Second)
		for _, observer := range ring.servers {
			for _, server := range ring.servers {
				member, _ := observer.GetMember(server.SelfID())
				if observer == server || !expected[observer] {
					require.Equal(t, expected[server], member.State.IsLeaving(),
						"seed %d: %s according to %s", seed, member.Name, observer.Self().Name)
				}
			}
		}
	}
}

func TestEmptyDiskWithAnEarlyClockDoesNotInheritADrain(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 4, 1)
	server := ring.servers[3]
	server.host.Call(func() { server.enterState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	server.host.Crash()
	server.host.StepWallClock(-time.Minute)
	ring.joinServer(server)
	ring.network.RunFor(5 * time.Second)
	for _, observer := range ring.servers {
		member, _ := observer.GetMember(server.SelfID())
		assert.Equal(t, StateActive, member.State)
		assert.False(t, member.DrainRequest.IsDraining)
	}
}

func TestEmptyDiskThatRestartsBeforeItReachesAPeerDoesNotInheritADrain(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 4, 1)
	server := ring.servers[3]
	server.host.Call(func() { server.enterState(StateLeft) })
	ring.network.RunFor(2 * time.Second)
	server.host.Crash()
	server.host.StepWallClock(-time.Minute)
	ring.joinServer(server)
	server.config.Members = server.ListMembersToStore()
	server.host.Crash()
	ring.bootServer(server)
	require.True(t, server.HasEarlierRun())
	ring.network.RunFor(5 * time.Second)
	for _, observer := range ring.servers {
		member, _ := observer.GetMember(server.SelfID())
		assert.Equal(t, StateActive, member.State)
		assert.False(t, member.DrainRequest.IsDraining)
	}
}
