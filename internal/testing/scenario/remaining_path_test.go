package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// failureOffsets are the times of a failure relative to the grant.
var failureOffsets = []time.Duration{-3 * time.Second, 0, 1100 * time.Millisecond, 1500 * time.Millisecond}

// requireBurstSurvives runs a burst of talker, with injectFailure at offset from its grant. No other member
// may lose more than maxLoss.
func (f *fixture) requireBurstSurvives(talker *sim.Handset, offset, maxLoss time.Duration, injectFailure func()) {
	f.t.Helper()
	const duration = 6 * time.Second
	if offset < 0 {
		injectFailure()
		f.RunFor(-offset)
	}
	for _, member := range f.members {
		member.PlayedFrames = 0
	}
	f.requireWithin(2*time.Second, talker.PressButton(f.group, sim.PressConfig{Duration: duration}).IsGranted)
	if offset >= 0 {
		f.AfterFunc(offset, injectFailure)
	}
	f.RunFor(duration + time.Second)
	for _, member := range f.members {
		if member != talker {
			require.LessOrEqual(f.t, duration-time.Duration(member.PlayedFrames)*wire.FrameDuration, maxLoss, member.Name())
		}
	}
}

func (f *fixture) listSiteHosts(site string) (hosts []*simnet.Host) {
	for _, server := range f.Servers {
		hosts = append(hosts, server.Host)
	}
	for _, member := range f.members {
		hosts = append(hosts, member.Host)
	}
	return slices.DeleteFunc(hosts, func(host *simnet.Host) bool { return host.Site() != site })
}

func (f *fixture) findMemberInSite(site string) *sim.Handset {
	return f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() == site })]
}

// runFollowerFailures lets a member in the site of the first follower talk, in each topology and at each offset.
func runFollowerFailures(t *testing.T, injectFailure func(f *fixture, followers []*sim.Server)) {
	for _, config := range []sim.Config{{ServerCount: 3}, {ServerCount: 3, UseHomeServer: true}, {ServerCount: 9, UseHomeServer: true}} {
		for _, offset := range failureOffsets {
			t.Run(fmt.Sprintf("servers=%d home=%v offset=%v", config.ServerCount, config.UseHomeServer, offset), func(t *testing.T) {
				f := startConfiguredCluster(t, config)
				f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
				followers := f.ListReplicas(f.group)[1:]
				f.requireBurstSurvives(f.findMemberInSite(followers[0].Site()), offset, time.Second, func() { injectFailure(f, followers) })
			})
		}
	}
}

func TestAudioBypassesAFailedLinkBetweenTwoSites(t *testing.T) {
	runFollowerFailures(t, func(f *fixture, followers []*sim.Server) {
		f.Partition(f.listSiteHosts(followers[0].Site()), f.listSiteHosts(followers[1].Site()))
	})
}

func TestAudioBypassesAReplicaThatReachesOnlyTheTalker(t *testing.T) {
	runFollowerFailures(t, func(f *fixture, followers []*sim.Server) {
		talker := f.findMemberInSite(followers[0].Site())
		for _, replica := range f.ListReplicas(f.group) {
			others := slices.DeleteFunc(f.listSiteHosts(replica.Site()), func(host *simnet.Host) bool { return host == talker.Host })
			f.Partition([]*simnet.Host{followers[0].Host}, others)
		}
	})
}

// startDelegatedGroup returns a group with one fan-out server in each site.
func startDelegatedGroup(t *testing.T) *fixture {
	return startGroupOnLinks(t, sim.Config{ServerCount: 15, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 100)
}

// listFanoutOnlyServers returns the running fan-out servers that are no replicas.
func (f *fixture) listFanoutOnlyServers() []*sim.Server {
	return slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool {
		return !server.IsRunning() || slices.Contains(f.ListReplicas(f.group), server)
	})
}

func TestAudioSurvivesTheFailureOfTwoFanoutServers(t *testing.T) {
	for _, offset := range failureOffsets[:3] {
		t.Run(offset.String(), func(t *testing.T) {
			f := startDelegatedGroup(t)
			servers := f.listFanoutOnlyServers()
			require.GreaterOrEqual(t, len(servers), 2)
			f.RunFor(5 * time.Second) // The sessions to the entry servers close.
			f.requireBurstSurvives(f.members[0], offset, time.Second, func() {
				f.InjectServerFault(workload.ActionKill, servers[:2]...)
			})
		})
	}
}

// No listener has a primary in the other sites, so no failover reveals the failures there.
func TestFailedStandbysAreReplacedBeforeThePrimaryFails(t *testing.T) {
	f := startCluster(t, 15)
	f.group = &sim.Group{Name: "north", Members: make([]string, 100)}
	standbys := f.listFanoutOnlyServers()[:2]
	primary := slices.DeleteFunc(f.ListFanoutServers(f.group), func(server *sim.Server) bool { return slices.Contains(standbys, server) })[0]
	var members []*sim.Handset
	for index := range f.group.Members {
		members = append(members, f.AddHandset(sim.HandsetConfig{Name: fmt.Sprintf("handset-%d", index), Site: slices.Index(f.Servers, primary) % 3}))
	}
	f.createGroup(false, members)
	f.InjectServerFault(workload.ActionKill, standbys...)
	f.RunFor(15 * time.Second)
	f.requireBurstSurvives(members[0], time.Second, time.Second, func() { f.InjectServerFault(workload.ActionKill, primary) })
}

func TestAudioPlaysAfterAHandshakeOnASlowerLink(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 130 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 2 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 6)
			f.InjectHandsetFault(sim.ActionDisconnect, f.members...).EndAfter(65 * time.Second)
			f.requireBurstSurvives(f.members[0], -70*time.Second, 0, func() {
				for _, member := range f.members {
					member.SetLink(netem.Profile{Delay: delay})
				}
			})
		})
	}
}
