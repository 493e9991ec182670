package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// The listings alone take most of the servers' datagram rate.
func TestListingsCauseNoRefusal(t *testing.T) {
	config := sim.Config{ServerPacketsPerSecond: surgePacketRate, RangeCount: 16}
	config.StubsCryptography = true
	f := startConfiguredCluster(t, config)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	large := &sim.Group{Name: "large"}
	for index := range 3000 {
		large.Members = append(large.Members, fmt.Sprintf("unit-%0100d", index))
	}
	require.NoError(t, f.StoreGroups(large))
	f.RunFor(10 * time.Second)
	for _, server := range f.Servers {
		var list func([]directory.HandsetInfo, error)
		list = func([]directory.HandsetInfo, error) { server.Node.Directory.ListHandsets(nil, list) }
		for range 3 {
			server.Call(func() { list(nil, nil) })
		}
	}
	for range 4 {
		f.RunFor(time.Second)
		press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 100 * time.Millisecond})
		f.requireWithin(3*time.Second, press.IsEnded)
		require.Equal(t, handset.ReasonReleased, press.Reason)
	}
}
