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
	"ringtalk/internal/testing/workload"
)

func TestHandsetsThatReachOtherSitesSendFewFallbackQueries(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{
		ServerCount: 12, HasFallbackGroups: true, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	members := f.AddHandsets(12, handset.RelayConfig{})
	for _, name := range []string{"north", "south", "east"} {
		_, err := f.CreateGroup(name, false, members)
		require.NoError(t, err)
	}
	f.RunFor(8 * time.Second)
	datagramCount := 0
	f.Filter = func(packet simnet.Packet) bool {
		transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) {
			if kind == wire.KindFallbackQuery || kind == wire.KindFallbackAnswer || kind == wire.KindFallbackNotice {
				datagramCount++
			}
		})
		return true
	}
	f.InjectServerFault(workload.ActionIsolate, f.ListSiteServers(0)...)
	f.RunFor(10 * time.Second)
	require.Positive(t, datagramCount)
	require.Less(t, datagramCount/len(members), 160, "querying every server takes 240")
	for _, member := range members {
		require.Zero(t, member.Core.Fallback())
	}
}
