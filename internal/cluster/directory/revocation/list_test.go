package revocation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

func TestRevocationSpreadsDespiteLeaderCrash(t *testing.T) {
	directorytest.RunSeeds(t, 1, func(t *testing.T, s *directorytest.Simulation) {
		s.RunFor(time.Minute)
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: s.HandsetNames[0]}))
		_, leader := s.ListVoters(0)
		s.InjectServerFault(workload.ActionKill, leader)
		s.RequireRevoked(s.HandsetNames[0], 5*time.Second)
	})
}

func TestRestartedServerLearnsRevocationsWithoutTheirRange(t *testing.T) {
	directorytest.RunSeeds(t, 0, func(t *testing.T, s *directorytest.Simulation) {
		for _, name := range []string{"first", "second"} {
			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: name}))
			s.RequireRevoked(name, time.Second)
		}
		replicas, _ := s.ListVoters(0)
		s.InjectServerFault(workload.ActionKill, replicas...)
		s.InjectServerFault(workload.ActionKill, s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)]).End()
		s.RequireRevoked("first", 5*time.Second)
	})
}

func TestOutdatedStoredRevocationsEndNoCallAndAreReplaced(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	revokeHandset := func(name string) {
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: name}))
		s.RequireRevoked(name, time.Second)
	}
	revokeHandset("first")
	server, first := s.Servers[0], identity.Identity{ID: wire.HandsetID("first")}
	stored := server.Node.Directory.ExportRevocations()
	crash := s.InjectServerFault(workload.ActionKill, server)
	s.RunFor(3 * time.Second)
	revokeHandset("second")

	crash.End()
	server.Call(func() {
		require.NoError(t, server.Node.Directory.RestoreRevocations(stored))
		err := server.Node.Directory.Authorize(first)
		assert.Error(t, err)
		assert.NotErrorIs(t, err, identity.ErrRevoked)
	})
	s.RequireRevoked("second", time.Second)
	assert.ErrorIs(t, server.Node.Directory.Authorize(first), identity.ErrRevoked)
}

func TestRevokedChildOfRelayStopsHearing(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 100)
	s.AddHandsets(20, handset.RelayConfig{UplinkBitsPerSecond: 1_000_000})
	group, err := s.CreateGroup("storm", true, s.Handsets)
	require.NoError(t, err)
	s.RunFor(20 * time.Second)
	s.Handsets[0].PressButton(group, sim.PressConfig{})
	s.RunFor(3 * time.Second)
	index := slices.IndexFunc(s.Handsets, func(h *sim.Handset) bool { return h.RelayedFrames > 0 })
	require.Positive(t, index)
	child := s.Handsets[index]

	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: child.Name()}))
	s.RunFor(time.Second)
	finalCount := child.PlayedFrames
	s.RunFor(10 * time.Second)
	assert.Equal(t, finalCount, child.PlayedFrames)
	assert.Greater(t, s.Handsets[index+1].PlayedFrames, finalCount+400)
}

func TestRevocationReachesServerThatIsCutOffFromItsRange(t *testing.T) {
	directorytest.RunSeeds(t, 0, func(t *testing.T, s *directorytest.Simulation) {
		s.RunFor(2 * time.Minute)
		replicas, _ := s.ListVoters(0)
		cutOff := s.Servers[1+slices.IndexFunc(s.Servers[1:], func(server *sim.Server) bool { return !slices.Contains(replicas, server) })]
		for _, replica := range replicas {
			s.Partition([]*simnet.Host{cutOff.Host}, []*simnet.Host{replica.Host})
		}
		s.RunFor(5 * time.Second)
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "lost"}))
		s.RequireRevoked("lost", time.Second)
	})
}
