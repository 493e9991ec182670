package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

var losslessCellularLink = netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond}

// busyLoad makes a forwarder report that it is busy and near its capacity.
type busyLoad struct{ forwarder.Load }

func (busyLoad) IsBusy() bool      { return true }
func (busyLoad) IsSaturated() bool { return true }

// backlogLoad makes a forwarder report a queue in its link.
type backlogLoad struct{ forwarder.Load }

func (backlogLoad) HasLinkBacklog() bool { return true }

func (f *fixture) makeServersBusy() {
	for _, server := range f.Servers {
		server.Node.Forwarder.SetLoad(busyLoad{server.Node.Admission})
	}
}

// startSettledGroupInThreeSites returns a group whose handsets have refreshed every parent.
func startSettledGroupInThreeSites(t *testing.T, serverCount, memberCount int) *fixture {
	config := sim.Config{ServerCount: serverCount, HandsetLink: losslessCellularLink, SiteDelay: 15 * time.Millisecond}
	f := startGroupOnLinks(t, config, memberCount)
	f.RunFor(15 * time.Second)
	return f
}

func (f *fixture) stallServer(server *sim.Server, duration time.Duration) {
	server.Stall(duration)
	f.RunFor(duration)
}

func (f *fixture) findBusiestReplica() *sim.Server {
	return slices.MaxFunc(f.ListReplicas(f.group), func(a, b *sim.Server) int {
		return int(f.describeGroup(a).FramesSent) - int(f.describeGroup(b).FramesSent)
	})
}

// The stalls start at every phase of a batch.
func TestStallOfTheTalkersReplicaAmongBusyServersCostsNoFrame(t *testing.T) {
	for offset := time.Duration(0); offset < 80*time.Millisecond; offset += 20 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			f := startSettledGroupInThreeSites(t, 3, 6)
			f.makeServersBusy()
			f.members[0].PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
			f.RunFor(2*time.Second + offset)
			f.stallServer(f.findBusiestReplica(), 500*time.Millisecond)
			f.RunFor(4 * time.Second)
			assert.Zero(t, f.checkHistory().LostFrames)
		})
	}
}

func TestTalkerLeavesABusyReplicaThatStalls(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 3, 6)
	f.makeServersBusy()
	stalling := f.ListReplicas(f.group)[1]
	f.stallServer(stalling, 400*time.Millisecond)
	f.RunFor(15 * time.Second)
	f.findMemberInSite(stalling.Site()).PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(3 * time.Second)
	assert.Zero(t, f.describeGroup(stalling).FramesSent)
	f.requireEveryFrame()
}

func TestListenersStayWithAFanoutServerWhoseStallsCostNoAudio(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 6, 100)
	stalling := f.ListFanoutServers(f.group)[0]
	listenerCount := f.describeGroup(stalling).ListenerCount
	f.startTalking(f.findMemberInSite(f.ListFanoutServers(f.group)[1].Site()))
	for range 15 {
		f.RunFor(time.Second)
		f.stallServer(stalling, 120*time.Millisecond)
	}
	assert.Equal(t, listenerCount, f.describeGroup(stalling).ListenerCount)
	assert.Zero(t, f.checkHistory().LostFrames)
}

// The other servers declare it down meanwhile.
func TestPauseOfAFanoutServerAssignsNoOtherOne(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 9, 100)
	fanoutServers := f.ListFanoutServers(f.group)
	paused := fanoutServers[0]
	f.startTalking(f.findMemberInSite(fanoutServers[1].Site()))
	f.RunFor(time.Second)
	f.stallServer(paused, 2*time.Second)
	require.True(t, slices.ContainsFunc(fanoutServers, func(other *sim.Server) bool { return !other.Node.Overlay.IsAlive(paused.ID) }))
	f.RunFor(3 * time.Second)
	for _, server := range f.Servers {
		if !slices.Contains(fanoutServers, server) {
			assert.Zero(t, f.describeGroup(server).ListenerCount+f.describeGroup(server).StandbyCount, server.Name())
		}
	}
	assert.Zero(t, f.checkHistory().LostFrames)
}

// Half of the primary's listeners have the stalling server as their first standby.
func TestStallsOfAFanoutServerAndOfAKnownStallingStandbyCostNoFrame(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 3, 100)
	primary, standby := f.Servers[0], f.Servers[1]
	f.stallServer(standby, 300*time.Millisecond)
	f.RunFor(15 * time.Second)
	f.findMemberInSite(f.Servers[2].Site()).PressButton(f.group, sim.PressConfig{Duration: 2 * time.Second})
	f.RunFor(time.Second)
	standby.Stall(500 * time.Millisecond)
	f.stallServer(primary, 500*time.Millisecond)
	f.RunFor(4 * time.Second)
	assert.Zero(t, f.checkHistory().LostFrames)
}

func TestStallOfAServerThatHasReportedABacklogCostsNoFrame(t *testing.T) {
	for name, memberCount := range map[string]int{"talker's replica": 6, "fan-out server": 100} {
		t.Run(name, func(t *testing.T) {
			f := startSettledGroupInThreeSites(t, 3, memberCount)
			stalling := f.Servers[0]
			stalling.Node.Forwarder.SetLoad(backlogLoad{stalling.Node.Admission})
			f.findMemberInSite(stalling.Site()).PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
			f.RunFor(2 * time.Second)
			f.stallServer(stalling, 500*time.Millisecond)
			f.RunFor(4 * time.Second)
			assert.Zero(t, f.checkHistory().LostFrames)
		})
	}
}

func TestStallOfAFanoutServerThatHasReportedAFullLinkCostsAtMostTwoBatches(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 3, 100)
	stalling := f.Servers[0]
	stalling.Node.Forwarder.SetLoad(fullLinkLoad{stalling.Node.Admission})
	f.startTalking(f.findMemberInSite(f.Servers[1].Site()))
	f.RunFor(2 * time.Second)
	listenerCount := f.describeGroup(stalling).ListenerCount
	f.stallServer(stalling, time.Second)
	f.RunFor(2 * time.Second)
	assert.LessOrEqual(t, int(f.checkHistory().LostFrames), 8*listenerCount)
}

func TestOneLateBatchMakesNoListenerOfALargeGroupProbeItsStandbys(t *testing.T) {
	f := startSettledGroupInThreeSites(t, 3, 300)
	stalling, other := f.Servers[0], f.Servers[2]
	f.startTalking(f.findMemberInSite(f.Servers[1].Site()))
	f.RunFor(3 * time.Second)
	countReceived := func(stall time.Duration) int {
		before := other.Node.Endpoint.Stats().DatagramsReceived
		f.stallServer(stalling, stall)
		f.RunFor(500*time.Millisecond - stall)
		return int(other.Node.Endpoint.Stats().DatagramsReceived - before)
	}
	usualCount, listenerCount := countReceived(0), f.describeGroup(stalling).ListenerCount
	assert.Less(t, countReceived(135*time.Millisecond), usualCount+listenerCount/2)
}

// The last frames have a shorter lifetime at any other replica than the sole forwarder.
func TestStallOfABusyReplicaAtTheReleaseCostsNoFrame(t *testing.T) {
	t.Parallel()
	seed := findFailingSeed(40, func(seed uint64) bool {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 3, HandsetLink: losslessCellularLink, SiteDelay: 15 * time.Millisecond})
		f.makeServersBusy()
		f.RunFor(15 * time.Second)
		press := f.startTalking(f.members[0])
		f.RunFor(2*time.Second + time.Duration(seed)*7*time.Millisecond)
		f.findBusiestReplica().Stall(time.Second)
		f.RunFor(time.Duration(seed%5) * 20 * time.Millisecond)
		press.ReleaseButton()
		f.RunFor(3 * time.Second)
		return f.checkHistory().LostFrames > 0
	})
	assert.Zero(t, seed, "the seed with a lost frame")
}
