package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// The interface drops only outgoing packets, after a short queue, so that only its counter shows the limit.
func TestSurgeThatFillsASharedInterfaceEndsNoHoldAndCostsLittleAudio(t *testing.T) {
	const packetRate = 6000
	f := startLimitedCluster(t, sim.Config{ServerCount: 6, ServerPacketsPerSecond: fullPacketRate})
	tunnels := map[string]*simnet.Tunnel{}
	for _, server := range f.Servers {
		if tunnels[server.Site()] == nil {
			tunnels[server.Site()] = &simnet.Tunnel{PacketsPerSecond: packetRate, MaxWait: 40 * time.Millisecond}
		}
		server.Tunnel = tunnels[server.Site()]
	}
	for index, group := range f.groups[:20] {
		f.groupMembers[index][0].PressButton(group, sim.PressConfig{Duration: 8 * time.Second})
		f.RunFor(200 * time.Millisecond)
	}
	f.runSurge(10 * time.Second)
	traffic := f.MeasureTraffic(func() { f.runSurge(4 * time.Second) })
	for _, press := range f.presses {
		require.NotContains(t, []handset.Reason{handset.ReasonNoQuorum, handset.ReasonLeaseExpired}, press.Reason)
	}
	require.Greater(t, traffic.ServerPacketRate, 0.25*packetRate/2, "the servers refuse nearly all presses")
	report := f.checkHistory()
	require.Less(t, report.LostFrames, report.ExpectedFrames/100, report.FormatSummary())
}
