package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

func TestSurgeAboveThePacketLimitOfTheLinksCostsOnlyNewPresses(t *testing.T) {
	f := startLimitedCluster(t, sim.Config{ServerLinkPacketsPerSecond: surgePacketRate})
	electionCount := f.countElections()
	f.runSurge(2 * time.Second)
	traffic := f.MeasureTraffic(func() { f.runSurge(8 * time.Second) })
	require.Greater(t, traffic.ServerPacketRate, 0.55*surgePacketRate, "the servers refuse more than they must")
	f.requireOnlyRefusals()
	require.Equal(t, electionCount, f.countElections())
}

func TestLimitThatTheLinksNoLongerHaveEndsDuringASurge(t *testing.T) {
	f := startLimitedCluster(t, sim.Config{ServerLinkPacketsPerSecond: surgePacketRate})
	f.runSurge(2 * time.Second)
	for _, server := range f.Servers {
		server.PacketLimit.PacketsPerSecond = 0
	}
	f.runSurge(12 * time.Second)
	traffic := f.MeasureTraffic(func() { f.runSurge(time.Second) })
	require.Greater(t, traffic.ServerPacketRate, 1.0*surgePacketRate)
}

// The admitted bursts overfill the reduced links, and the repeated requests must not keep them full.
func TestFullLinksRecoverDuringASurge(t *testing.T) {
	f := startLimitedCluster(t, sim.Config{ServerLinkPacketsPerSecond: surgePacketRate})
	f.runSurge(3 * time.Second)
	for _, server := range f.Servers {
		server.PacketLimit.PacketsPerSecond = surgePacketRate * 2 / 3
	}
	f.runSurge(25 * time.Second)
	f.presses = nil
	f.runSurge(5 * time.Second)
	f.RunFor(2 * time.Second)
	grantCount := 0
	for _, press := range f.presses {
		require.NotContains(t, []handset.Reason{handset.ReasonNoQuorum, handset.ReasonLeaseExpired}, press.Reason)
		if press.IsGranted() {
			grantCount++
		}
	}
	require.GreaterOrEqual(t, grantCount, 15, "the links carry about 30 grants in 5 s")
}

func TestOnlyAnAdmittedPressWakesTheListeners(t *testing.T) {
	f := startSurgeCluster(t)
	f.createGroup(false, f.AddHandsets(surgeGroupSize, handset.RelayConfig{}))
	var wakeUpCount int
	f.Filter = func(packet simnet.Packet) bool {
		transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) {
			if kind == wire.KindWakeUp && packet.Destination == f.members[1].Host {
				wakeUpCount++
			}
		})
		return true
	}
	tryPress := func(run func(time.Duration)) (isGranted bool) {
		wakeUpCount = 0
		press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 20 * time.Millisecond})
		run(time.Second)
		require.Equal(t, press.IsGranted(), wakeUpCount > 0, press.Reason)
		return press.IsGranted()
	}
	f.runSurge(2 * time.Second)
	for attempt := 0; tryPress(f.runSurge); attempt++ {
		require.Less(t, attempt, 20, "no press was refused")
	}
	f.RunFor(10 * time.Second)
	require.True(t, tryPress(f.RunFor))
}
