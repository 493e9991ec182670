package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// measurePeakGrowth runs for duration, and returns the most by which readCounter grew within one second.
func (f *fixture) measurePeakGrowth(duration time.Duration, readCounter func() uint64) (peak uint64) {
	const step = 10 * time.Millisecond
	values := []uint64{readCounter()}
	for range duration / step {
		f.RunFor(step)
		values = append(values, readCounter())
		peak = max(peak, values[len(values)-1]-values[max(len(values)-int(time.Second/step), 0)])
	}
	return peak
}

func TestRepairLimitCoversAllGroupsOfAListener(t *testing.T) {
	f := startCluster(t, 1)
	listener, talkers := f.AddHandset(sim.HandsetConfig{Name: "listener"}), f.AddHandsets(20, handset.RelayConfig{})
	var groups []*sim.Group
	for index, talker := range talkers {
		group, err := f.CreateGroup(fmt.Sprint("crew-", index), false, []*sim.Handset{listener, talker})
		require.NoError(t, err)
		groups = append(groups, group)
	}
	f.RunFor(5 * time.Second)
	f.Filter = func(packet simnet.Packet) bool { return packet.Source != listener.Host }
	for index, talker := range talkers {
		talker.PressButton(groups[index], sim.PressConfig{Duration: time.Second})
	}
	peak := f.measurePeakGrowth(2*time.Second, func() uint64 { return f.Servers[0].Node.Forwarder.Stats().RepairsSent })
	require.Positive(t, peak)
	require.LessOrEqual(t, peak, uint64(192))
}

func TestRelayKeepsItsBudgetWithLargeFrames(t *testing.T) {
	const budget = 450_000
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, FrameBytes: 400})
	relays := f.AddHandsets(3, handset.RelayConfig{UplinkBitsPerSecond: budget})
	f.createGroup(true, append(f.AddHandsets(100, handset.RelayConfig{}), relays...))
	f.startTalking(f.members[0])
	peak := f.measurePeakGrowth(3*time.Second, func() uint64 { return 8 * relays[0].Core.Stats().RelayBytesSent })
	require.Positive(t, peak)
	require.LessOrEqual(t, peak, uint64(budget))
	f.requirePromises()
}
