package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func listGatewayNames(t *testing.T, gateway *sim.Server, group string, page *sim.Handset) (names []string) {
	gateways, isKnown := gateway.Node.Forwarder.GetGateways(wire.GroupID(group), wire.HandsetID(page.Name()))
	require.True(t, isKnown)
	for _, member := range gateways {
		names = append(names, member.Name)
	}
	return names
}

func TestPageIsPlacedOnTheReplicasThatAreInService(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		f, action := startGroupOfPages(t, seed), []workload.Action{workload.ActionKill, workload.ActionDrain}[seed%2]
		replicas := f.ListReplicas(f.group)
		gateway := f.listOtherServers(replicas...)[0]
		page := f.addPages(gateway, replicas[1])[0]
		placement := listGatewayNames(t, gateway, f.group.Name, page)
		require.ElementsMatch(t, []string{replicas[0].Name(), replicas[1].Name(), replicas[2].Name()}, placement)
		require.Equal(t, placement, listGatewayNames(t, replicas[1], f.group.Name, page), "every gateway names the same")

		if action == workload.ActionDrain {
			f.DrainServer(replicas[0])
		} else {
			f.InjectServerFault(action, replicas[0])
		}
		f.RunFor(3 * time.Second)
		placement = listGatewayNames(t, gateway, f.group.Name, page)
		require.NotContains(t, placement, replicas[0].Name(), action)
		require.Subset(t, placement, []string{replicas[1].Name(), replicas[2].Name()}, action)
	})
}

func TestGatewayThatIsCutOffNamesNoPlacement(t *testing.T) {
	f := startGroupOfPages(t, *defaultSeed)
	gateway := f.ListReplicas(f.group)[0]
	page := f.addPages(gateway)[0]
	f.InjectServerFault(workload.ActionIsolate, gateway)
	f.RunFor(5 * time.Second)
	_, isKnown := gateway.Node.Forwarder.GetGateways(wire.GroupID(f.group.Name), wire.HandsetID(page.Name()))
	require.False(t, isKnown)
}

func TestPagesOfAGroupOfAnySizeAreSpreadOverServersAndSites(t *testing.T) {
	const serverCount, siteCount, maxPagesPerServer = 18, 3, 64
	forwarder := startConfiguredCluster(t, sim.Config{Seed: *defaultSeed, ServerCount: serverCount}).Servers[0].Node.Forwarder
	for _, memberCount := range []int{96, 97, 500, 5000, 40_000} {
		firstCounts, listedCounts := map[string]int{}, map[string]int{}
		for index := range memberCount {
			gateways := forwarder.SelectGateways(wire.GroupID("all"), wire.HandsetID(fmt.Sprint("page-", index)), memberCount)
			sites := map[string]bool{}
			for _, gateway := range gateways {
				sites[gateway.Site] = true
				listedCounts[gateway.Name]++
			}
			require.Len(t, gateways, siteCount)
			require.Len(t, sites, siteCount)
			firstCounts[gateways[0].Name]++
		}
		fairCount := max(memberCount/serverCount, maxPagesPerServer)
		for name, listedCount := range listedCounts {
			require.Less(t, firstCounts[name], fairCount*5/4, "%s with %d members", name, memberCount)
			require.Less(t, listedCount, siteCount*fairCount*5/4, "%s with %d members", name, memberCount)
		}
	}
}
