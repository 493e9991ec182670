package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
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

// startProxiedRegistration returns a handset without groups that reaches only a server without a replica of its record.
func startProxiedRegistration(t *testing.T) (f *fixture, crew *sim.Handset, proxy *sim.Server) {
	f = startConfiguredCluster(t, sim.Config{ServerCount: 6, RangeCount: 4})
	f.members = f.AddHandsets(2, handset.RelayConfig{})
	crew = f.members[0]
	record := f.LocateRange(wire.HandsetID(crew.Name()).Range(4))
	proxy = f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return !record.HasReplica(server.ID) })]
	for _, server := range f.Servers {
		if server != proxy {
			f.Block(crew.Host, server.Host)
		}
	}
	f.RunFor(time.Minute)
	require.Equal(t, 1, f.countBindings(crew))
	return f, crew, proxy
}

func (f *fixture) countBindings(member *sim.Handset) (count int) {
	for _, server := range f.Servers {
		if server.IsRunning() {
			count += len(server.Node.Directory.ListRegisteredPaths(wire.HandsetID(member.Name())))
		}
	}
	return count
}

func TestCallReachesAHandsetThroughItsProxy(t *testing.T) {
	f, crew, _ := startProxiedRegistration(t)
	require.NoError(t, f.SetCallPolicy(directory.CallsWithAnyone))
	f.changeHandsets(directory.HandsetChange{Name: crew.Name()}, directory.HandsetChange{Name: f.members[1].Name()})
	isPeerReached, err := f.startCall(f.members[1], crew.Name())
	require.NoError(t, err)
	require.True(t, isPeerReached)
}

func TestProxiedBindingExpiresAfterTheCrashOfItsProxy(t *testing.T) {
	f, crew, proxy := startProxiedRegistration(t)
	f.InjectServerFault(workload.ActionKill, proxy)
	f.requireWithin(time.Minute, func() bool { return f.countBindings(crew) == 0 })
}

func TestHandsetLeavesItsProxyOnceItReachesAReplica(t *testing.T) {
	f, crew, proxy := startProxiedRegistration(t)
	for _, server := range f.Servers {
		if server != proxy {
			f.Unblock(crew.Host, server.Host)
		}
	}
	f.RunFor(20 * time.Second)
	require.Equal(t, 1, f.countBindings(crew))
	f.InjectServerFault(workload.ActionKill, proxy)
	require.NoError(t, f.StoreGroups(&sim.Group{Name: "storm", IsIncident: true, Members: []string{crew.Name()}}))
	f.requireWithin(time.Second, func() bool { return len(crew.Core.Profile().Incidents) == 1 })
}
