package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// filterSiteLink passes the datagrams between the sites of two servers through filter.
func (f *fixture) filterSiteLink(servers []*sim.Server, filter func(simnet.Packet) bool) {
	f.Filter = func(packet simnet.Packet) bool {
		source, destination := packet.Source.Site(), packet.Destination.Site()
		isOnLink := source == servers[0].Site() && destination == servers[1].Site() ||
			source == servers[1].Site() && destination == servers[0].Site()
		return !isOnLink || filter(packet)
	}
}

func TestAudioBypassesASlowLinkBetweenTwoSites(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runFollowerFailures(t, func(f *fixture, followers []*sim.Server) {
				f.filterSiteLink(followers, func(packet simnet.Packet) bool {
					f.Inject(packet.Source.Address(), packet.Destination.Address(), packet.Datagram, delay+wideAreaLink.Delay)
					return false
				})
			})
		})
	}
}

func TestAudioBypassesAFlappingLinkBetweenTwoSites(t *testing.T) {
	runFollowerFailures(t, func(f *fixture, followers []*sim.Server) {
		start := f.Now()
		f.filterSiteLink(followers, func(simnet.Packet) bool { return (f.Now()-start)/(700*time.Millisecond)%2 == 1 })
	})
}

func TestCutBetweenTwoSitesCostsAtMostOneSecondOnSlowLinks(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, 2030 * time.Millisecond, 4060 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 110 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 6)
			followers := f.ListReplicas(f.group)[1:]
			f.requireBurstSurvives(f.findMemberInSite(followers[0].Site()), offset, time.Second, func() {
				f.Partition(f.listSiteHosts(followers[0].Site()), f.listSiteHosts(followers[1].Site()))
			})
		})
	}
}

// The listener's replica still forwards for the talker's, so it has an upstream subscription that requests no bridge.
func TestAudioBypassesACutThatFollowsAnotherOfTheSameSite(t *testing.T) {
	for delay := 20 * time.Second; delay <= 25*time.Second; delay += time.Second {
		t.Run(delay.String(), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 3)
			replicas := f.ListReplicas(f.group)
			f.requireBurstSurvives(f.findMemberInSite(replicas[0].Site()), 4*time.Second, time.Second, func() {
				f.filterSiteLink(replicas[:2], func(simnet.Packet) bool { return false })
			})
			f.Filter = nil
			f.Partition(f.listSiteHosts(replicas[1].Site()), []*simnet.Host{replicas[2].Host})
			f.RunFor(delay)
			f.requireBurstSurvives(f.findMemberInSite(replicas[1].Site()), 0, time.Second, func() {
				f.CutAccess(replicas[1], []*sim.Handset{f.findMemberInSite(replicas[2].Site())})
			})
		})
	}
}
