package overlay

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func makeMembers(serverCount, siteCount int) (members []Member) {
	for index := range serverCount {
		name := fmt.Sprint("server-", index)
		members = append(members, Member{ID: wire.ServerID(name), Name: name, Site: fmt.Sprint("site-", index%siteCount)})
	}
	return members
}

func TestSuccessorsMatchAnExplicitRing(t *testing.T) {
	type virtualNode struct {
		position uint64
		entry    *memberEntry
	}
	var members ring
	var nodes []virtualNode
	for _, member := range makeMembers(7, 1) {
		entry := &memberEntry{Member: member}
		members = append(members, entry)
		for sector := range uint64(1 << sectorBits) {
			start := sector * sectorSize
			nodes = append(nodes, virtualNode{start + mixBits(getPosition(&member.ID)+start)>>sectorBits, entry})
		}
	}
	for index := range uint64(50) {
		position := ^mixBits(index) // The first is the end of the ring.
		slices.SortFunc(nodes, func(left, right virtualNode) int { return cmp.Compare(left.position-position, right.position-position) })
		var expected []*memberEntry
		for _, node := range nodes {
			if !slices.Contains(expected, node.entry) {
				expected = append(expected, node.entry)
			}
		}
		require.Equal(t, expected[:5], members.findSuccessors(position, 5, func(*memberEntry) bool { return true }))
	}
}

func TestPlacementUsesDistinctServersAndSites(t *testing.T) {
	for _, shape := range [][2]int{{1, 1}, {2, 2}, {5, 1}, {5, 2}, {5, 3}, {20, 5}} {
		members := makeMembers(shape[0], shape[1])
		for _, placement := range PlaceRanges(members, 64) {
			servers, sites := map[wire.ID]bool{}, map[string]bool{}
			for _, id := range placement {
				servers[id] = true
				sites[members[slices.IndexFunc(members, func(member Member) bool { return member.ID == id })].Site] = true
			}
			require.Len(t, servers, min(ReplicaCount, shape[0]))
			require.Len(t, sites, min(ReplicaCount, shape[1]))
		}
	}
}

func TestPlacementUsesDistinctHosts(t *testing.T) {
	for _, hasHostNames := range []bool{false, true} {
		for _, shape := range []struct{ hostCount, siteCount int }{{2, 2}, {3, 1}, {3, 2}, {6, 3}} {
			var members []Member
			hostsByID := map[wire.ID]int{}
			for index := range 4 * shape.hostCount {
				host, port := index/4, 7400+index%4
				member := Member{Name: FormatServerName(fmt.Sprint("host-", host), port), Site: fmt.Sprint(host % shape.siteCount)}
				if !hasHostNames {
					member.Name = fmt.Sprint("server-", index)
					member.Address = netip.MustParseAddrPort(fmt.Sprintf("10.0.0.%d:%d", host, port))
				}
				members, hostsByID[wire.ServerID(member.Name)] = append(members, member), host
			}
			for _, placement := range PlaceRanges(members, 64) {
				hosts := map[int]bool{}
				for _, id := range placement {
					hosts[hostsByID[id]] = true
				}
				require.Len(t, hosts, min(ReplicaCount, shape.hostCount))
				require.Len(t, placement, map[bool]int{true: len(hosts), false: ReplicaCount}[hasHostNames])
			}
		}
	}
}

func TestPlacementIsEven(t *testing.T) {
	for serverCount, maxRatio := range map[int]float64{30: 1.2, 300: 1.6, 1000: 2.4} {
		replicaCounts := map[wire.ID]int{}
		for _, id := range slices.Concat(PlaceRanges(makeMembers(serverCount, 3), 4096)...) {
			replicaCounts[id]++
		}
		ratio := float64(slices.Max(slices.Collect(maps.Values(replicaCounts)))*serverCount) / (4096 * ReplicaCount)
		t.Logf("%d servers: the busiest holds %.2f times the mean", serverCount, ratio)
		assert.Less(t, ratio, maxRatio)
	}
}

func TestAdditionMovesReplicasOnlyToTheNewServer(t *testing.T) {
	members := makeMembers(31, 3)
	before, after := PlaceRanges(members[:30], 1024), PlaceRanges(members, 1024)
	for index := range after {
		require.Subset(t, append(before[index], members[30].ID), after[index])
	}
	members[30].State = StateStopping
	assert.Equal(t, after, PlaceRanges(members, 1024))
	members[30].State = StateDraining
	assert.Equal(t, before, PlaceRanges(members, 1024))
}

func BenchmarkPlaceRange(b *testing.B) {
	var members ring
	for _, member := range makeMembers(1000, 5) {
		members = append(members, &memberEntry{Member: member})
	}
	for index := 0; b.Loop(); index++ {
		members.placeRange(wire.RangeID(index%4096), 4096)
	}
}
