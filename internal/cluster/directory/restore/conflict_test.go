package restore_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/node"
	"ringtalk/internal/server/replaced"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// listSite returns the servers of the first server's site, and the others.
func listSite(s *directorytest.Simulation) (inside, outside []*sim.Server) {
	for _, server := range s.Servers {
		if server.Site() == s.Servers[0].Site() {
			inside = append(inside, server)
		} else {
			outside = append(outside, server)
		}
	}
	return inside, outside
}

func fetchLosses(s *directorytest.Simulation) status.Losses {
	cluster, _ := directorytest.CallNode(s, func(n *node.Node, done func(status.Cluster, error)) {
		n.Status.FetchCluster(func(cluster status.Cluster) { done(cluster, nil) })
	})
	return cluster.Losses
}

// sideModel has the members of each group on one side of a partition.
type sideModel struct {
	server *sim.Server
	groups map[string][]string
}

func requireGroups(s *directorytest.Simulation, expected map[string][]string, allNames []string) {
	for _, name := range allNames {
		info, err := directorytest.CallNode(s, func(n *node.Node, done func(directory.GroupInfo, error)) {
			n.Directory.FetchGroup(name, done)
		})
		members, exists := expected[name]
		require.Equal(s.T, exists, err == nil, "group %s: %v", name, err)
		var actual []string
		for _, member := range info.Members {
			actual = append(actual, member.Name)
		}
		require.ElementsMatch(s.T, members, actual, "group %s", name)
	}
}

func TestRandomChangesOnBothSidesOfARecoveryAreKeptOrNamed(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := directorytest.StartSimulation(t, seed, 0), rand.New(rand.NewPCG(seed, 0))
			inside, outside := listSite(s)
			sides := []sideModel{{inside[0], map[string][]string{}}, {outside[0], map[string][]string{}}}
			founders, sharedGroups := []string{"ann", "bob", "cy"}, []string{"east", "north", "south", "west"}
			for _, name := range append(sharedGroups, "deleted") {
				s.PutGroup(name, directory.NewMembers(founders...)...)
				sides[0].groups[name], sides[1].groups[name] = founders, founders
			}
			stolen := s.EnrollHandset("stolen", "crew")
			s.RunFor(2 * time.Second)
			partition := s.InjectPartition(inside, nil)
			s.RunFor(10 * time.Second)
			recoverRanges(s, inside[0])

			removed, changedOutside := map[string][]string{}, map[string]bool{"deleted": true}
			for step := range 30 {
				side, name := sides[random.IntN(2)], sharedGroups[random.IntN(len(sharedGroups))]
				change := directory.GroupChange{Name: name}
				switch founder := founders[random.IntN(len(founders))]; random.IntN(3) {
				case 0:
					if !slices.Contains(side.groups[name], founder) {
						continue
					}
					change.RemovedMembers, removed[name] = []string{founder}, append(removed[name], founder)
					side.groups[name] = slices.DeleteFunc(slices.Clone(side.groups[name]), func(other string) bool { return other == founder })
				case 1:
					change.Name = fmt.Sprint("group-", step)
					fallthrough
				default:
					added := fmt.Sprint("truck-", step)
					change.Members = directory.NewMembers(added)
					side.groups[change.Name] = append(slices.Clone(side.groups[change.Name]), added)
				}
				require.NoError(t, tryGroupChange(s, side.server, change))
				changedOutside[change.Name] = changedOutside[change.Name] || side.server == outside[0]
			}
			require.NoError(t, tryGroupChange(s, outside[0], directory.GroupChange{Mode: directory.ModeDelete, Name: "deleted"}))
			require.NoError(t, callServer(s, outside[0], func(n *node.Node, done func(error)) {
				changes := []directory.HandsetChange{{Mode: directory.ModeRevoke, Name: stolen.Name}}
				n.Directory.ChangeHandsets("olivia", changes, func(outcomes []directory.Outcome) { done(directory.FindError(outcomes)) })
			}))
			s.RunFor(20 * time.Second)
			partition.End()
			s.RunFor(40 * time.Second)

			allNames := slices.Concat(slices.Collect(maps.Keys(sides[0].groups)), slices.Collect(maps.Keys(sides[1].groups)))
			slices.Sort(allNames)
			for _, side := range sides {
				delete(side.groups, "deleted")
				for name, members := range removed {
					side.groups[name] = slices.DeleteFunc(slices.Clone(side.groups[name]), func(member string) bool {
						return slices.Contains(members, member)
					})
				}
			}
			requireRepaired(s)
			requireGroups(s, sides[0].groups, allNames)
			s.RequireRevoked(stolen.Name, time.Second)
			conflicts := fetchLosses(s).ListLatestConflicts()
			var named []string
			for _, conflict := range conflicts {
				named = append(named, conflict.Groups...)
			}
			maps.DeleteFunc(changedOutside, func(_ string, isChanged bool) bool { return !isChanged })
			assert.ElementsMatch(t, slices.Collect(maps.Keys(changedOutside)), named)

			// The replaced states survive a restart, and bring back the other side without the removals of either.
			s.InjectServerFault(workload.ActionKill, outside...).End()
			s.RunFor(30 * time.Second)
			require.Len(t, fetchLosses(s).ListLatestConflicts(), len(conflicts))
			for _, conflict := range conflicts {
				importReplacedState(s, conflict)
			}
			s.RunFor(5 * time.Second)
			requireGroups(s, sides[1].groups, slices.Concat(slices.Sorted(maps.Keys(changedOutside))))
		})
	}
}

func importReplacedState(s *directorytest.Simulation, conflict replaced.Conflict) {
	exported, err := directorytest.CallNode(s, func(n *node.Node, done func([]byte, error)) {
		n.Replaced.FetchState(conflict.Reference, done)
	})
	require.NoError(s.T, err)
	exported, err = restore.MarkReplaced(exported, conflict.ForkVersion)
	require.NoError(s.T, err)
	require.NoError(s.T, importCorrected(s, conflict.Range, exported, restore.Import{}))
}

func TestLostServersThatReturnWithoutFurtherChangesAreNoConflict(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north", directory.NewMembers("ann")...)
	inside, outside := listSite(s)
	outage := s.InjectServerFault(workload.ActionKill, outside...)
	s.RunFor(5 * time.Second)
	recoverRanges(s, inside[0])
	s.PutGroup("north", directory.NewMembers("bob")...)
	outage.End()
	s.RunFor(30 * time.Second)
	assert.Empty(t, fetchLosses(s).Conflicts)
	for _, server := range s.Servers {
		assert.Empty(t, server.Node.Host.ListReplacedStates())
	}
}
