package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// startBusyLimitedLinks returns five groups of 40 on limited links, and a function that makes calls in all of them.
// Every third handset has slowDelay each way.
func startBusyLimitedLinks(t *testing.T, seed uint64, packetRate int, slowDelay time.Duration) (f *fixture, runCalls func(roundCount int)) {
	cluster, err := sim.NewCluster(sim.Config{
		Seed: seed, ServerCount: 3, ServerLinkPacketsPerSecond: packetRate, HandsetLink: netem.Profile{Delay: 25 * time.Millisecond},
	})
	require.NoError(t, err)
	f = &fixture{Cluster: cluster, t: t}
	var pressButtons []func(round int)
	for groupIndex := range 5 {
		members := f.AddHandsets(40, handset.RelayConfig{})
		for index := 0; index < len(members); index += 3 {
			members[index].Uplink.Profile.Delay, members[index].Downlink.Profile.Delay = slowDelay, slowDelay
		}
		group, err := f.CreateGroup(fmt.Sprint("group-", groupIndex), false, members)
		require.NoError(t, err)
		pressButtons = append(pressButtons, func(round int) {
			members[(round+groupIndex)%3].PressButton(group, sim.PressConfig{Duration: 4 * time.Second})
		})
	}
	f.RunFor(40 * time.Second)
	round := 0
	return f, func(roundCount int) {
		for range roundCount {
			round++
			for _, pressButton := range pressButtons {
				pressButton(round)
				f.RunFor(time.Second)
			}
		}
	}
}

func TestSlowListenersOfBusyLimitedLinksLoseNoAudio(t *testing.T) {
	violationCounts := measureSeeds(t, 8, func(t *testing.T, seed uint64) int {
		f, runCalls := startBusyLimitedLinks(t, seed, 1500, 120*time.Millisecond)
		runCalls(3)
		f.RunFor(6 * time.Second)
		return f.checkHistory().Violations["P3"]
	})
	assert.Zero(t, slices.Max(violationCounts), violationCounts)
}

func TestRollingRestartOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	longestGaps := measureSeeds(t, 3, func(t *testing.T, seed uint64) float64 {
		return measureGapOfRollingRestartOnLimitedLinks(t, seed, 2500, time.Second)
	})
	assert.LessOrEqual(t, slices.Max(longestGaps), 200.0, longestGaps)
}

func TestReturnOfARestartedServerOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, measureGapOfRollingRestartOnLimitedLinks(t, 10, 1500, 3*time.Second), 200.0)
}

// Without its limit, a server admits more bursts than its link carries, and those prevent a new measurement.
func TestEveryServerKeepsItsLinkLimitDuringARollingRestart(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f, runCalls := startBusyLimitedLinks(t, seed, 1200, 25*time.Millisecond)
		runCalls(1)
		for _, restarted := range f.Servers {
			f.InjectServerFault(sim.ActionRestart, restarted).EndAfter(3 * time.Second)
			runCalls(1)
			for _, server := range f.Servers {
				require.Positive(t, server.Node.Admission.GetLinkInterval(), "%s after the restart of %s", server.Name(), restarted.Name())
			}
			runCalls(1)
		}
		f.RunFor(6 * time.Second)
		report := f.checkHistory()
		assert.Less(t, report.LostFrames, report.ExpectedFrames/100)
	})
}

// The talker still offers the replica's previous process, and the new one has not yet reported its warm-up.
func TestNoBurstIsAdmittedForAReplicaThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	f, runCalls := startBusyLimitedLinks(t, *defaultSeed, 1200, 25*time.Millisecond)
	runCalls(1)
	group := &sim.Group{Name: "group-0"}
	controller, restarted := f.FindController(group).Node, f.ListReplicas(group)[1]
	burst := admission.Burst{Group: wire.GroupID(group.Name)}
	for _, replica := range f.ListReplicas(group) {
		burst.UsableReplicas = append(burst.UsableReplicas, wire.ComputeProcessTag(replica.ID, replica.Node.Overlay.Self().BootID))
	}
	require.Len(t, controller.Forwarder.EstimateDemand(burst).Replicas, 3)
	f.InjectServerFault(sim.ActionRestart, restarted).EndAfter(3 * time.Second)
	f.RunFor(time.Second)
	assert.False(t, f.WaitUntil(func() bool { return len(controller.Forwarder.EstimateDemand(burst).Replicas) > 2 }, 30*time.Second))
}

func TestRestartOnAFasterLinkEndsTheStoredLimit(t *testing.T) {
	f, _ := startBusyLimitedLinks(t, *defaultSeed, 1200, 25*time.Millisecond)
	restart := f.InjectServerFault(sim.ActionRestart, f.Servers[0])
	// A train could refute the limit while the server stops.
	f.requireWithin(10*time.Second, func() bool { return !f.Servers[0].IsRunning() })
	for _, server := range f.Servers {
		server.PacketLimit.PacketsPerSecond = 1_000_000
	}
	restart.End()
	f.RunFor(time.Second)
	admission := f.Servers[0].Node.Admission
	require.Positive(t, admission.GetLinkInterval())
	f.requireWithin(10*time.Second, func() bool { return admission.GetLinkInterval() == 0 })
}

func TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap(t *testing.T) {
	longestGaps := measureSeeds(t, 4, func(t *testing.T, seed uint64) float64 {
		return measureGapOfRollingRestartOnLimitedLinks(t, seed, 1200, 3*time.Second)
	})
	assert.LessOrEqual(t, slices.Max(longestGaps), 200.0, longestGaps)
}

func TestStopOfAServerOnLinksOf2000PacketsPerSecondCausesNoLongGap(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, measureGapOfRollingRestartOnLimitedLinks(t, 2, 2000, 3*time.Second), 200.0)
}

func measureGapOfRollingRestartOnLimitedLinks(t *testing.T, seed uint64, packetRate int, downtime time.Duration) (longestMs float64) {
	f, runCalls := startBusyLimitedLinks(t, seed, packetRate, 25*time.Millisecond)
	runCalls(3)
	for _, server := range f.Servers {
		f.InjectServerFault(sim.ActionRestart, server).EndAfter(downtime)
		runCalls(2)
	}
	f.RunFor(6 * time.Second)
	return f.checkHistory().MaxGap.Planned
}

func TestJitterBetweenServersIsNoLowLinkLimit(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		cluster, err := sim.NewCluster(sim.Config{Seed: seed, ServerCount: 3})
		require.NoError(t, err)
		for _, server := range cluster.Servers {
			server.SetLink(netem.Profile{Jitter: 40 * time.Millisecond})
		}
		members := cluster.AddHandsets(60, handset.RelayConfig{})
		_, err = cluster.CreateGroup("crew", false, members)
		require.NoError(t, err)
		for range 120 {
			cluster.RunFor(time.Second)
			for _, server := range cluster.Servers {
				require.Zero(t, server.Node.Admission.GetLinkInterval())
			}
		}
	})
}
