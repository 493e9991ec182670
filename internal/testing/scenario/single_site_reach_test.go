package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// reachTopology has two servers in each site.
type reachTopology struct {
	siteCount, memberCount int
	hasLocalReplica        bool
}

var reachTopologies = []reachTopology{{3, 6, true}, {3, 100, true}, {4, 8, false}}

// startSingleSiteReach returns a group, a member that reaches only its own site, and the two servers of that site.
func startSingleSiteReach(t *testing.T, topology reachTopology) (f *fixture, crew *sim.Handset, servers []*sim.Server) {
	f = startConfiguredCluster(t, sim.Config{ServerCount: 2 * topology.siteCount, SiteCount: topology.siteCount})
	f.createGroup(false, f.AddHandsets(topology.memberCount, handset.RelayConfig{}))
	crew = f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool {
		isLocal := func(replica *sim.Server) bool { return replica.Site() == member.Site() }
		return slices.ContainsFunc(f.ListReplicas(f.group), isLocal) == topology.hasLocalReplica
	})]
	for _, server := range f.Servers {
		if server.Site() == crew.Site() {
			servers = append(servers, server)
		} else {
			f.Block(crew.Host, server.Host)
			f.Block(server.Host, crew.Host)
		}
	}
	f.RunFor(40 * time.Second)
	return f, crew, servers
}

func TestHandsetThatReachesOneSiteSurvivesTheFaultOfEitherServer(t *testing.T) {
	actions := []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionIsolate, sim.ActionStallDisk, sim.ActionRestart}
	for _, topology := range reachTopologies {
		for _, action := range actions {
			for _, offset := range []time.Duration{-3 * time.Second, -500 * time.Millisecond, 2 * time.Second} {
				for index := range 4 {
					serverIndex, isTalker := index/2, index%2 == 1
					t.Run(fmt.Sprintf("%v/%s/offset=%v/server=%d/talks=%v", topology, action, offset, serverIndex, isTalker), func(t *testing.T) {
						f, talker, servers := startSingleSiteReach(t, topology)
						if !isTalker {
							talker = f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() != talker.Site() })]
						}
						maxLoss := time.Second
						if action == sim.ActionRestart {
							maxLoss = 200 * time.Millisecond
						}
						f.requireBurstSurvives(talker, offset, maxLoss, func() { f.InjectServerFault(action, servers[serverIndex]) })
					})
				}
			}
		}
	}
}

func TestHandsetThatReachesOneSiteGetsAnIncidentAfterTheFaultOfEitherServer(t *testing.T) {
	for _, topology := range []reachTopology{{3, 6, true}, {5, 10, true}, {5, 10, false}} {
		for _, action := range []workload.Action{workload.ActionKill, workload.ActionIsolate, sim.ActionStallDisk} {
			for serverIndex := range 2 {
				t.Run(fmt.Sprintf("%v/%s/server=%d", topology, action, serverIndex), func(t *testing.T) {
					f, crew, servers := startSingleSiteReach(t, topology)
					f.InjectServerFault(action, servers[serverIndex])
					require.NoError(t, f.StoreGroups(&sim.Group{Name: "storm", IsIncident: true, Members: []string{crew.Name()}}))
					f.requireWithin(10*time.Second, func() bool { return len(crew.Core.Profile().Incidents) == 1 })
				})
			}
		}
	}
}
