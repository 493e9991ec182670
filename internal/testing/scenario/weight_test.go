package scenario

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
)

const (
	fullPacketRate = 50_000
	slowPacketRate = 2500
	// maxMissedShare of the pairs may be missed with a tenth of the servers slow.
	maxMissedShare = 0.001
)

// runIncidentBesideSlowServer runs an incident and small groups on nine servers. makeSlow gets a fan-out server of the
// incident, 3 s before the load starts.
func runIncidentBesideSlowServer(t *testing.T, makeSlow func(*sim.Cluster, *sim.Server)) *checker.Report {
	definition := parseWorkload(t, `{"name": "slow_server", "seed": %d, "duration_s": 12, "finish_s": 3, "servers": 9,
		"sites": 3, "handsets": 400, "server_packets_per_s": %d,
		"groups": {"count": 40, "size_zipf": 0.6, "min_size": 3, "max_size": 90, "per_handset": 1},
		"talk": {"requests_per_s": 5, "activity_zipf": 0.55, "burst_ms_median": 2000, "burst_ms_p99": 6000},
		"network": {"handset_delay_ms": 32, "handset_jitter_ms": 18, "site_delay_ms": 17},
		"incidents": [{"at_s": 1, "members": 300, "join_window_s": 3, "requests_per_s": 0.5}]}`,
		*defaultSeed, fullPacketRate)
	return runWorkload(t, definition, func(cluster *sim.Cluster, phase sim.Phase) {
		if phase == sim.PhaseIdle {
			slow := cluster.Servers[0].Node.Forwarder.ListFanoutServers(wire.GroupID("incident-1"), 300)[0]
			index := slices.IndexFunc(cluster.Servers, func(server *sim.Server) bool { return server.ID == slow.ID })
			makeSlow(cluster, cluster.Servers[index])
		}
	})
}

func TestSlowServerRefusesNoPress(t *testing.T) {
	for name, makeSlow := range map[string]func(*sim.Cluster, *sim.Server){
		"processor": func(_ *sim.Cluster, server *sim.Server) { server.SetCapacity(slowPacketRate) },
		"stalls": func(cluster *sim.Cluster, server *sim.Server) {
			cluster.StallServers(func(string) *netem.Outages { return netem.NewOutages(80*time.Millisecond, 0.15, 1) }, server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := runIncidentBesideSlowServer(t, makeSlow)
			require.Positive(t, report.Incident.Grants)
			assert.Zero(t, report.Refusals["overloaded"])
			assert.LessOrEqual(t, report.MissedBurstRate, maxMissedShare, report.FormatSummary())
			assert.Zero(t, report.CountViolations(), report.FormatSummary())
		})
	}
}

// startCongestedBurst returns a fan-out server whose link has just become too slow for the burst in progress.
func startCongestedBurst(t *testing.T, seed uint64) (f *fixture, congested *sim.Server, press *sim.Press) {
	f = startConfiguredCluster(t, sim.Config{
		Seed: seed, ServerCount: 6, ServerPacketsPerSecond: fullPacketRate, FramesPerDatagram: 1,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	f.createGroup(true, f.AddHandsets(190, handset.RelayConfig{}))
	f.RunFor(10 * time.Second)
	press, congested = f.startTalking(f.members[0]), f.findFanoutServer()
	f.RunFor(time.Second)
	congested.PacketLimit.PacketsPerSecond = slowPacketRate
	return f, congested, press
}

// measureLossOfCongestedBursts returns the number of listeners that miss such a burst, for each of several seeds.
func measureLossOfCongestedBursts(t *testing.T) []int {
	return measureSeeds(t, medianSeedCount, func(t *testing.T, seed uint64) int {
		f, _, press := startCongestedBurst(t, seed)
		f.RunFor(4 * time.Second)
		press.ReleaseButton()
		f.RunFor(time.Second)
		return int(math.Round(f.checkHistory().MissedBurstRate * float64(len(f.members)-1)))
	})
}

func TestFallingLinkLimitOfOneFanoutServerUsuallyCostsNoAudio(t *testing.T) {
	missedCounts := measureLossOfCongestedBursts(t)
	assert.LessOrEqual(t, computeMedian(missedCounts), 5, missedCounts)
	expectCongestedBurstsToLoseAudio(t, missedCounts)
}

func TestListenersLeaveALimitedLinkAndStayAway(t *testing.T) {
	f, congested, press := startCongestedBurst(t, *defaultSeed)
	f.requireWithin(5*time.Second, func() bool { return f.describeGroup(congested).ListenerCount == 0 })
	press.ReleaseButton()
	for _, talker := range f.members[1:9] {
		f.RunFor(10 * time.Second)
		press := f.startTalking(talker)
		f.RunFor(200 * time.Millisecond)
		press.ReleaseButton()
		require.Zero(t, f.describeGroup(congested).ListenerCount)
	}
}

func TestCapacityReturnsWithinFiveSecondsOfACongestion(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 20 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			f, congested, press := startCongestedBurst(t, *defaultSeed)
			f.RunFor(3 * time.Second)
			press.ReleaseButton()
			f.RunFor(duration - 3*time.Second)
			require.Less(t, int(congested.Node.Overlay.Self().Capacity), 2*slowPacketRate)
			congested.PacketLimit.PacketsPerSecond = 0
			f.RunFor(5 * time.Second)
			require.InEpsilon(t, fullPacketRate, congested.Node.Admission.Stats().Capacity, 0.01)
			f.requireWithin(20*time.Second, func() bool { return f.describeGroup(congested).ListenerCount > 0 })
		})
	}
}

// The incidents share one fan-out server. All members of the first are in its site, and take three quarters of it.
func TestServerThatAnotherIncidentFillsRefusesNoPress(t *testing.T) {
	const memberCount = 190
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 12, ServerPacketsPerSecond: 6500, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	listServers := func(name string) []overlay.Member {
		return f.Servers[0].Node.Forwarder.ListFanoutServers(wire.GroupID(name), memberCount)
	}
	names := []string{"flood", "flood"}
	isUnshared := func(server overlay.Member) bool { return !slices.Contains(listServers(names[0]), server) }
	for index := 0; len(slices.DeleteFunc(listServers(names[1]), isUnshared)) != 1; index++ {
		names[1] = fmt.Sprint("fire-", index)
	}
	sharedSite := slices.DeleteFunc(listServers(names[1]), isUnshared)[0].Site
	config := sim.HandsetConfig{Site: slices.Index(f.Servers[0].Node.Overlay.Sites(), sharedSite)}
	crews := [][]*sim.Handset{nil, f.AddHandsets(memberCount, handset.RelayConfig{})}
	for index := range memberCount {
		config.Name = fmt.Sprint("local-", index)
		crews[0] = append(crews[0], f.AddHandset(config))
	}
	var pressButtons []func(duration time.Duration) *sim.Press
	for index, name := range names {
		members := crews[index]
		group, err := f.CreateGroup(name, true, members)
		require.NoError(t, err)
		pressButtons = append(pressButtons, func(duration time.Duration) *sim.Press {
			return members[0].PressButton(group, sim.PressConfig{Duration: duration})
		})
	}
	f.RunFor(time.Minute) // Listeners avoid the servers that the connections have stalled.
	f.requireWithin(time.Second, pressButtons[0](20*time.Second).IsGranted)
	for range 4 {
		f.RunFor(3 * time.Second)
		f.requireWithin(time.Second, pressButtons[1](2*time.Second).IsGranted)
	}
	f.RunFor(10 * time.Second)
	report := f.checkHistory()
	assert.LessOrEqual(t, report.MissedBurstRate, maxMissedShare, report.FormatSummary())
}

// Trains would find no limit, as they do on a link that allows long bursts.
func TestStatedLinkLimitAppliesAtOnceAndLasts(t *testing.T) {
	f := startSmallGroup(t)
	admission := f.Servers[0].Node.Admission
	admission.SetLinkLimit(4000)
	for _, duration := range []time.Duration{300 * time.Millisecond, 2 * time.Minute} {
		f.RunFor(duration)
		assert.InDelta(t, 3000, admission.Stats().Capacity, 1)
	}
}

// The start of the ring fills the links, and a train behind a draining queue overestimates them.
func TestIdleServersFindTheLimitsOfTheirLinks(t *testing.T) {
	const packetRate = 1500
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 21, ServerLinkPacketsPerSecond: packetRate, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	f.RunFor(20 * time.Second)
	for _, server := range f.Servers {
		assert.InDelta(t, packetRate, server.Node.Admission.Stats().Capacity, packetRate/2, server.Name())
	}
}

func TestServerOnALimitedLinkHasNoWeightBeforeAnyIncident(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 9, ServerPacketsPerSecond: fullPacketRate, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	limited, ring := f.Servers[0], f.Servers[1].Node.Overlay
	limited.PacketLimit.PacketsPerSecond = slowPacketRate
	f.InjectServerFault(sim.ActionRestart, limited).EndAfter(time.Second)
	f.RunFor(20 * time.Second)
	member, _ := ring.GetMember(limited.ID)
	assert.Zero(t, ring.GetWeight(member.Capacity))
}

// At this delay no listener takes a relay.
func TestBusyServersWithoutRelayedListenersGetLargerBatches(t *testing.T) {
	sentCounts := map[sim.Phase]uint64{}
	countSent := func(cluster *sim.Cluster, phase sim.Phase) {
		sentCounts[phase] = sumServerCounts(cluster, func(server *sim.Server) uint64 { return server.Node.Endpoint.Stats().DatagramsSent })
	}
	report := runWorkload(t, parseWorkload(t, `{"name": "relays", "seed": %d, "duration_s": 24, "finish_s": 3,
		"servers": 3, "sites": 3, "handsets": 200, "relay_fraction": 0.1, "server_packets_per_s": 5000,
		"groups": {"count": 5, "min_size": 5, "max_size": 10}, "talk": {"burst_ms_median": 3000, "burst_ms_p99": 6000},
		"network": {"handset_delay_ms": 40, "handset_jitter_ms": 18, "site_delay_ms": 17},
		"incidents": [{"at_s": 1, "members": 190, "join_window_s": 1, "requests_per_s": 0.5}]}`, *defaultSeed), countSent)
	require.Positive(t, report.Incident.Grants)
	// Batches of two frames alone would take 0.5.
	datagramsPerFrame := float64(sentCounts[sim.PhaseCheck]-sentCounts[sim.PhaseLoad]) / float64(report.ListenerFrames)
	assert.Less(t, datagramsPerFrame, 0.5)
	assert.Zero(t, report.Refusals["overloaded"])
	assert.Zero(t, report.CountViolations(), report.FormatSummary())
	expectRelaysToCarryNothing(t, report)
}
