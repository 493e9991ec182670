// Package grouptest runs one group in a simulated overlay, for the tests of the controller, the forwarder and the
// alarm distributor.
package grouptest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// GroupName is the name of the group of a Simulation.
const GroupName = "north"

// GroupID identifies that group to the servers.
var GroupID = wire.GroupID(GroupName)

// warmUpDuration exceeds the time for which a talker also sends to a second replica after the servers' start.
const warmUpDuration = 5 * time.Second

// Config is the size of a Simulation. Both counts default to 3. Servers and members are assigned to three sites
// in turn.
type Config struct{ ServerCount, MemberCount int }

// Simulation is an overlay with one group. Its links have a constant delay and no loss.
type Simulation struct {
	*sim.Cluster
	Group   *sim.Group
	Members []*sim.Handset
	t       *testing.T
}

// Start returns once all members receive the group.
func Start(t *testing.T, config Config) *Simulation {
	t.Helper()
	cluster, err := sim.NewCluster(sim.Config{
		Seed: 1, ServerCount: config.ServerCount,
		HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}, SiteDelay: 10 * time.Millisecond,
	})
	require.NoError(t, err)
	members := cluster.AddHandsets(cmp.Or(config.MemberCount, 3), handset.RelayConfig{})
	group, err := cluster.CreateGroup(GroupName, false, members)
	require.NoError(t, err)
	cluster.RunFor(warmUpDuration)
	return &Simulation{Cluster: cluster, Group: group, Members: members, t: t}
}

// RequireWithin runs the simulation until condition holds, and fails the test after timeout.
func (s *Simulation) RequireWithin(timeout time.Duration, condition func() bool) {
	s.t.Helper()
	require.True(s.t, s.WaitUntil(condition, timeout), "the condition did not hold within %v", timeout)
}

// AcquireFloor returns a press of talker once it is granted.
func (s *Simulation) AcquireFloor(talker *sim.Handset, config sim.PressConfig) *sim.Press {
	s.t.Helper()
	press := talker.PressButton(s.Group, config)
	s.RequireWithin(time.Second, press.IsGranted)
	return press
}

// ChangeGroup sets the name in change, and returns once change is committed.
func (s *Simulation) ChangeGroup(change directory.GroupChange) {
	s.t.Helper()
	change.Name = GroupName
	server := s.FindController(s.Group)
	_, err := Call(s, server, func(done func([]directory.Outcome, error)) {
		server.Node.Directory.ChangeGroups("test", []directory.GroupChange{change}, func(outcomes []directory.Outcome) {
			done(outcomes, directory.FindError(outcomes))
		})
	})
	require.NoError(s.t, err)
}

// ListOtherServers returns the servers that are not in excluded.
func (s *Simulation) ListOtherServers(excluded ...*sim.Server) []*sim.Server {
	return slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool {
		return slices.Contains(excluded, server)
	})
}

// Call runs start inside the machine of server, and returns the arguments of its callback.
func Call[Result any](s *Simulation, server *sim.Server, start func(done func(Result, error))) (Result, error) {
	s.t.Helper()
	var getOutcome func() (Result, error)
	server.Call(func() {
		start(func(result Result, err error) { getOutcome = func() (Result, error) { return result, err } })
	})
	s.RequireWithin(time.Minute, func() bool { return getOutcome != nil })
	return getOutcome()
}
