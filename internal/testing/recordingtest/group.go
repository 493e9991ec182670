// Package recordingtest runs one recorded group in a simulated overlay, for the tests of the recording packages.
package recordingtest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording"
	"ringtalk/internal/testing/sim"
)

// GroupName is the name of the group of a Simulation.
const GroupName = "north"

// Simulation is one server in each of three sites, and a group of a talker and a listener.
type Simulation struct {
	*sim.Cluster
	Talker, Listener *sim.Handset
	t                *testing.T
	group            *sim.Group
}

// Start returns once both members receive the group.
func Start(t *testing.T) *Simulation {
	t.Helper()
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3})
	require.NoError(t, err)
	members := cluster.AddHandsets(2, handset.RelayConfig{})
	group, err := cluster.CreateGroup(GroupName, false, members)
	require.NoError(t, err)
	return &Simulation{Cluster: cluster, Talker: members[0], Listener: members[1], t: t, group: group}
}

// StartBurst returns one second into a burst of duration.
func (s *Simulation) StartBurst(duration time.Duration) *sim.Press {
	s.t.Helper()
	press := s.Talker.PressButton(s.group, sim.PressConfig{Duration: duration})
	require.True(s.t, s.WaitUntil(press.IsGranted, 5*time.Second))
	s.RunFor(time.Second)
	return press
}

// StoreBurst returns a burst of one second, and the two servers that have stored it.
func (s *Simulation) StoreBurst() (*sim.Press, []*sim.Server) {
	s.t.Helper()
	press := s.StartBurst(time.Second)
	isStored := func() bool { return press.IsEnded() && len(s.ListStores(press)) == 2 }
	require.True(s.t, s.WaitUntil(isStored, 5*time.Second))
	return press, s.ListStores(press)
}

// ListStores returns the servers whose disks have the complete burst of press.
func (s *Simulation) ListStores(press *sim.Press) []*sim.Server {
	return s.ListStorageServers(GroupName, press.Token, press.FrameCount)
}

// Call runs start on the first healthy server, and returns the arguments of its callback.
func Call[A, B any](s *Simulation, start func(*recording.Service, func(A, B))) (first A, second B) {
	s.t.Helper()
	server, isDone := s.Servers[slices.IndexFunc(s.Servers, (*sim.Server).IsHealthy)], false
	server.Call(func() { start(server.Node.Recordings, func(a A, b B) { first, second, isDone = a, b, true }) })
	require.True(s.t, s.WaitUntil(func() bool { return isDone }, time.Minute))
	return first, second
}
