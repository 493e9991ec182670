package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// queueSeedCount makes the standard error of a mean traffic ratio about 0.015.
const queueSeedCount = 30

// measureTrafficDuringQueues delays the links of all servers by 0 to 105 ms for 4 s.
func (f *fixture) measureTrafficDuringQueues() float64 {
	return f.MeasureTraffic(func() {
		for step := range 100 {
			for _, server := range f.Servers {
				server.SetLink(netem.Profile{Delay: time.Duration(min(step%14, 14-step%14)) * 15 * time.Millisecond})
			}
			f.RunFor(40 * time.Millisecond)
		}
	}).ServerPacketRate
}

func startBurstForSixty(t *testing.T, seed uint64) (f *fixture, packetRate float64) {
	f = startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 3})
	f.createGroup(false, f.AddHandsets(60, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	return f, f.MeasureTraffic(func() { f.RunFor(2 * time.Second) }).ServerPacketRate
}

type fullLoad struct{}

func (fullLoad) Stats() admission.Stats           { return admission.Stats{Load: 1} }
func (fullLoad) IsBusy() bool                     { return true }
func (fullLoad) IsProcessorFull() bool            { return true }
func (fullLoad) IsSaturated() bool                { return true }
func (fullLoad) IsCongested() bool                { return true }
func (fullLoad) IsLinkFull() bool                 { return false }
func (fullLoad) IsWarmingUp(wire.ID) bool         { return false }
func (fullLoad) GetNoticeInterval() time.Duration { return 0 }
func (fullLoad) HasLinkBacklog() bool             { return false }
func (fullLoad) GetLinkInterval() time.Duration   { return 0 }

// Retransmissions that multiply the load of servers which have fallen behind keep them behind.
func TestQueuesAtBusyServersDoNotDoubleTheTraffic(t *testing.T) {
	ratios := measureSeeds(t, queueSeedCount, func(t *testing.T, seed uint64) float64 {
		f, idleRate := startBurstForSixty(t, seed)
		for _, server := range f.Servers {
			server.Node.Forwarder.SetLoad(fullLoad{})
		}
		return f.measureTrafficDuringQueues() / idleRate
	})
	require.Less(t, slices.Max(ratios), 2.0)
}

// The first silence gets a full repair, since it may be a loss. Later ones follow late batches on a link that loses nothing.
func TestSustainedQueuesReduceRepairWithoutAStatementOfTheServers(t *testing.T) {
	var firstRatios, laterRatios []float64
	for _, ratios := range measureSeeds(t, queueSeedCount, func(t *testing.T, seed uint64) [2]float64 {
		f, idleRate := startBurstForSixty(t, seed)
		return [2]float64{f.measureTrafficDuringQueues() / idleRate, f.measureTrafficDuringQueues() / idleRate}
	}) {
		firstRatios, laterRatios = append(firstRatios, ratios[0]), append(laterRatios, ratios[1])
	}
	require.Less(t, slices.Max(firstRatios), 3.5)
	require.Less(t, computeMean(laterRatios), 2.0)
	expectUnannouncedQueuesToDoubleTraffic(t, firstRatios, laterRatios)
}

func TestQueueDuringReconnectionCausesNoLateFrame(t *testing.T) {
	f := startSmallGroup(t)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	f.RunFor(time.Second)
	talker := f.members[0]
	talker.Uplink.Profile.Delay += 200 * time.Millisecond
	for _, listener := range f.members[1:] {
		listener.Downlink.Profile.Delay += 100 * time.Millisecond
	}
	outage.End()
	f.RunFor(10 * time.Second)
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	for _, member := range f.members {
		member.SetLink(wideAreaLink)
	}
	f.RunFor(3 * time.Second)
	report, err := f.CheckHistory(checker.Options{})
	require.NoError(t, err)
	require.Positive(t, report.ListenerFrames)
	require.LessOrEqual(t, report.FrameDelay.Max, 400.0)
}

func TestSlowServersGetNoFurtherHandshakes(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(10, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	countHandshakes := func() (count uint64) {
		for _, server := range f.Servers {
			count += server.Node.Endpoint.Stats().HandshakesCompleted
		}
		return count
	}
	initialCount := countHandshakes()
	for _, member := range f.members {
		member.Downlink.Profile.Delay += 2 * time.Second
	}
	f.RunFor(10 * time.Second)
	require.Equal(t, initialCount, countHandshakes())
}
