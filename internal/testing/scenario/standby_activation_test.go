package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The outage outlasts the repetitions and hints of the burst's start. Afterwards, only the unreachable server sends batches.
func TestListenerThatMissedABurstsStartAndCannotReachItsSourceLosesUnderOneSecond(t *testing.T) {
	for name, memberCount := range map[string]int{"replicas": 3, "fan-out servers": 100} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, seed uint64) {
				f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, memberCount)
				f.RunFor(time.Duration(seed) * 2 * time.Second) // A refresh reveals the cut too.
				replicas := f.ListReplicas(f.group)
				listener, source := f.findMemberInSite(replicas[1].Site()), replicas[0]
				if memberCount == 100 {
					source = replicas[1]
				}
				outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
				f.startTalking(f.findMemberInSite(replicas[0].Site()))
				f.RunFor(time.Second + time.Duration(seed)*150*time.Millisecond)
				f.CutAccess(source, []*sim.Handset{listener})
				outage.End()
				assert.LessOrEqual(t, f.measureLongestPause(listener, 3*time.Second), time.Second)
			})
		})
	}
}

// The test drops the listener's datagrams for 250 ms at each offset after the cut, so that some runs lose the request for a bridge.
func TestLostRequestForABridgeCostsUnderOneSecond(t *testing.T) {
	pauses := measureSeeds(t, 6, func(t *testing.T, seed uint64) time.Duration {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 50 * time.Millisecond}}, 3)
		replicas := f.ListReplicas(f.group)
		listener := f.findMemberInSite(replicas[1].Site())
		f.startTalking(f.findMemberInSite(replicas[0].Site()))
		f.RunFor(time.Second)
		f.CutAccess(replicas[0], []*sim.Handset{listener})
		f.blockLink(&listener.Uplink.Blocked, 300*time.Millisecond+time.Duration(seed)*50*time.Millisecond, 250*time.Millisecond)
		return f.measureLongestPause(listener, 3*time.Second)
	})
	assert.LessOrEqual(t, slices.Max(pauses), time.Second, pauses)
}

// fullLinkLoad makes a forwarder report a full link.
type fullLinkLoad struct{ forwarder.Load }

func (fullLinkLoad) IsLinkFull() bool     { return true }
func (fullLinkLoad) HasLinkBacklog() bool { return true }

// Such a report reduces the listeners' NACKs to rare probes, also toward their standbys. Each listener also loses
// its downlink for 40 ms, at another offset.
func TestCrashOfAFanoutServerThatReportedAFullLinkCostsUnderOneSecond(t *testing.T) {
	f := startDelegatedGroup(t)
	primary := f.listFanoutOnlyServers()[0]
	primary.Node.Forwarder.SetLoad(fullLinkLoad{primary.Node.Admission})
	talker := f.members[slices.IndexFunc(f.members, func(member *sim.Handset) bool { return member.Site() != primary.Site() })]
	f.requireBurstSurvives(talker, time.Second, time.Second, func() {
		f.InjectServerFault(workload.ActionKill, primary)
		for index, listener := range f.listMembersInSite(primary.Site()) {
			f.blockLink(&listener.Downlink.Blocked, 500*time.Millisecond+time.Duration(index)*10*time.Millisecond, 40*time.Millisecond)
		}
	})
}

// blockLink sets *isBlocked after delay, for duration.
func (f *fixture) blockLink(isBlocked *bool, delay, duration time.Duration) {
	f.AfterFunc(delay, func() { *isBlocked = true })
	f.AfterFunc(delay+duration, func() { *isBlocked = false })
}

// Each refresh supersedes the previous one before its reply can arrive.
func TestRefreshesWithinOneRoundTripDoNotCountAsTimeouts(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 60 * time.Millisecond}}, 3)
	listener := f.members[0]
	listener.OnEvent = func(event handset.Event) { assert.NotEqual(t, handset.EventInterrupted, event.Type) }
	for range 5 {
		listener.Call(listener.Core.NotifyNetworkChange)
		f.RunFor(20 * time.Millisecond)
	}
	f.RunFor(time.Second)
}

func TestSimultaneousFailureOfBothFanoutServersOfASingleSiteCostsUnderOneSecond(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 16, SiteCount: 1, HandsetLink: wideAreaLink}, 100)
	servers := f.ListFanoutServers(f.group)
	require.Len(t, servers, 2)
	require.NotEmpty(t, f.listFanoutOnlyServers(), "the range must keep its majority")
	f.requireBurstSurvives(f.members[0], time.Second, time.Second, func() { f.InjectServerFault(workload.ActionPause, servers...) })
}
