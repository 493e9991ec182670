package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/workload"
)

func TestLayoutKeepsEachHostInOneSite(t *testing.T) {
	plan := workload.NewPlan(parseWorkload(t, `"servers": 12, "faults": [{"at_s": 1, "action": "add", "count": 2}]`))
	hosts := []string{"a", "b", "c", "d"}
	layout, hostSites := Layout{GeneratorHosts: hosts, ServerHosts: hosts, BasePort: 7000}, []int{0, 0, 1, 2}
	isAssigned := map[int]bool{}
	for hostIndex, site := range hostSites {
		for _, handset := range layout.listHandsets(plan, hostIndex) {
			require.Equal(t, site, plan.Handsets[handset].Site)
			require.False(t, isAssigned[handset])
			isAssigned[handset] = true
		}
	}
	require.Len(t, isAssigned, len(plan.Handsets))

	servers := layout.placeServers(plan)
	for index, server := range servers {
		require.Equal(t, hostSites[server.hostIndex], plan.Servers[index].Site)
		require.Equal(t, index < 12, server.isFounder)
	}
	require.Equal(t, "b:7004", servers[3].Address)
}

func TestLayoutValidation(t *testing.T) {
	plan := workload.NewPlan(parseWorkload(t, `"faults": [{"at_s": 1, "action": "kill"}]`))
	hosts := []string{"a", "b", "c"}
	require.NoError(t, Layout{hosts, hosts, 7000}.validate(plan, 5))
	require.ErrorContains(t, Layout{hosts, hosts, 7000}.validate(plan, 6), "host index is 6")
	require.ErrorContains(t, Layout{hosts, hosts, 65535}.validate(plan, 0), "base port is 65535")
	require.ErrorContains(t, Layout{hosts[:2], hosts, 7000}.validate(plan, 0), "list of generator hosts")
	require.ErrorContains(t, Layout{hosts, nil, 7000}.validate(plan, 0), "has server faults")
}
