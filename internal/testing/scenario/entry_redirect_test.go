package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func countWatchedPeers(cluster *sim.Cluster, watcher *sim.Server) (peerCount int) {
	for _, server := range cluster.Servers {
		if server != watcher && watcher.Node.Overlay.IsWatched(server.ID) {
			peerCount++
		}
	}
	return peerCount
}

func TestManyJoinsThroughOneServerAddFewWatchedPeers(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 60, RangeCount: 64, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	// The handset joins all groups through the only server with which it has a session, its registrar.
	member, groups := f.AddHandsets(1, handset.RelayConfig{})[0], []*sim.Group{}
	for index := range 100 {
		groups = append(groups, &sim.Group{Name: fmt.Sprint("crew-", index), Members: []string{member.Name()}})
	}
	require.NoError(t, f.StoreGroups(groups...))
	f.RunFor(10 * time.Second)
	initialCounts := map[*sim.Server]int{}
	for _, server := range f.Servers {
		initialCounts[server] = countWatchedPeers(f.Cluster, server)
	}
	for _, group := range groups {
		member.JoinGroup(group)
	}
	f.requireWithin(500*time.Millisecond, member.IsReceiving)
	for _, server := range f.Servers {
		assert.LessOrEqual(t, countWatchedPeers(f.Cluster, server)-initialCounts[server], 12, server.Name())
	}
}

// On a large ring, a mass connection brings several members of many groups to one server.
func TestRepeatedJoinsThroughOneServerAddFewWatchedPeers(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 90, RangeCount: 128, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	// Some of these handsets share a registrar, through which they join.
	members, groups := f.AddHandsets(30, handset.RelayConfig{}), []*sim.Group{}
	for index := range 100 {
		groups = append(groups, &sim.Group{Name: fmt.Sprint("crew-", index)})
		for _, member := range members {
			groups[index].Members = append(groups[index].Members, member.Name())
		}
	}
	require.NoError(t, f.StoreGroups(groups...))
	f.RunFor(10 * time.Second)
	initialCounts := map[*sim.Server]int{}
	for _, server := range f.Servers {
		initialCounts[server] = countWatchedPeers(f.Cluster, server)
	}
	for _, member := range members {
		for _, group := range groups {
			member.JoinGroup(group)
		}
	}
	for _, member := range members {
		f.requireWithin(2*time.Second, member.IsReceiving)
	}
	for _, server := range f.Servers {
		assert.LessOrEqual(t, countWatchedPeers(f.Cluster, server)-initialCounts[server], 26, server.Name())
	}
}
