package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

func TestOfflineMembersCauseNoOverloadRefusal(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerPacketsPerSecond: 50000}, 20, 2)
	for index := range 5000 {
		f.group.Members = append(f.group.Members, fmt.Sprint("offline-", index))
	}
	require.NoError(t, f.StoreGroups(f.group))
	for range 3 {
		f.RunFor(5 * time.Second)
		f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.runPresses(time.Second)
	}
	assert.Zero(t, f.refusalCounts[handset.ReasonOverloaded])
}

func TestConstantDelayIncreaseCausesNoLastingOverloadRefusal(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerPacketsPerSecond: 100000}, 40, 24)
	f.runPresses(3 * time.Second)
	require.Empty(t, f.refusalCounts)
	for _, member := range f.Handsets {
		member.SetLink(netem.Profile{Delay: 80 * time.Millisecond})
	}
	f.runPresses(10 * time.Second)
	clear(f.refusalCounts)
	f.runPresses(5 * time.Second)
	assert.Zero(t, f.refusalCounts[handset.ReasonOverloaded])
}

func TestSteadyLossCausesNoLastingOverloadRefusal(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerPacketsPerSecond: 100000}, 40, 24)
	for _, server := range f.Servers {
		server.SetLink(netem.Profile{LossPercent: 6})
	}
	f.runPresses(10 * time.Second)
	clear(f.refusalCounts)
	f.runPresses(5 * time.Second)
	assert.Zero(t, f.refusalCounts[handset.ReasonOverloaded])
}

// In a large cluster, the sessions of a server that was isolated resume over several load samples.
func TestEndOfAnIsolationCausesNoOverloadRefusal(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerCount: 9, RangeCount: 16}, 60, 36)
	isolated, restoredAt := f.Servers[0].Host, map[*simnet.Host]time.Time{}
	for index, peer := range f.Servers[1:] {
		restoredAt[peer.Host] = f.WallClock().Add(1200*time.Millisecond + time.Duration(index)*170*time.Millisecond)
	}
	var peakLoad float64
	f.Filter = func(packet simnet.Packet) bool {
		peakLoad = max(peakLoad, f.Servers[0].Node.Admission.Stats().Load)
		return packet.Destination != isolated || f.WallClock().After(restoredAt[packet.Source])
	}
	f.runPresses(time.Second)
	f.AddHandsets(3000, handset.RelayConfig{})
	f.runPresses(5 * time.Second)
	assert.Zero(t, peakLoad, "neither the link nor the processor has a limit")
	assert.Zero(t, f.refusalCounts[handset.ReasonOverloaded])
}

// Under load, a link with delay and loss looks full. It also loses datagrams while it is almost idle.
func TestLimitOfAFaultyLinkEndsWithTheFault(t *testing.T) {
	f := startRefusalFixture(t, sim.Config{ServerPacketsPerSecond: 100000}, 6, 90)
	isLimited := func(server *sim.Server) bool { return server.Node.Admission.Stats().Capacity < 20000 }
	for index, talker := range f.talkers {
		talker.PressButton(f.groups[index], sim.PressConfig{Duration: 8 * time.Second})
	}
	f.RunFor(time.Second)
	for _, server := range f.Servers {
		server.SetLink(netem.Profile{Delay: 60 * time.Millisecond, LossPercent: 20})
	}
	f.RunFor(20 * time.Second)
	require.True(t, slices.ContainsFunc(f.Servers, isLimited))
	for _, server := range f.Servers {
		server.SetLink(netem.Profile{})
	}
	f.RunFor(5 * time.Second)
	assert.False(t, slices.ContainsFunc(f.Servers, isLimited))
}

// The threads of a busy host wait for each other, which delays every datagram and loses none.
func TestDelayAtBusyProcessorsSetsNoLinkLimit(t *testing.T) {
	const packetRate = 100_000
	f := startRefusalFixture(t, sim.Config{ServerCount: 3, ServerPacketsPerSecond: packetRate, FramesPerDatagram: 1}, 120, 3)
	for index, talker := range f.talkers {
		talker.PressButton(f.groups[index], sim.PressConfig{Duration: 20 * time.Second})
		f.RunFor(5 * time.Millisecond)
	}
	f.RunFor(4 * time.Second)
	for _, server := range f.Servers {
		server.SetCapacity(int(packetRate * server.Node.Admission.Stats().Utilization / 0.55))
	}
	f.RunFor(4 * time.Second)
	for step := range 3 {
		for _, server := range f.Servers {
			server.SetLink(netem.Profile{Delay: time.Duration(step+3) * 15 * time.Millisecond})
		}
		f.RunFor(time.Second)
		for _, server := range f.Servers {
			require.Zero(t, server.Node.Admission.GetLinkInterval())
		}
	}
}
