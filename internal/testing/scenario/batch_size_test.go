package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestLargeGroupHearsEveryFrameOfATalkerThatStops(t *testing.T) {
	f := startCluster(t, 6)
	f.createGroup(false, f.AddHandsets(100, handset.RelayConfig{}))
	frameCount := 0
	for index, talker := range f.members[:4] {
		press := f.startTalking(talker)
		f.RunFor(time.Second + time.Duration(index)*wire.FrameDuration)
		talker.Uplink.Blocked = true
		frameCount += press.FrameCount
		f.RunFor(time.Second)
		require.Equal(t, frameCount, f.members[99].PlayedFrames)
		press.ReleaseButton()
		f.RunFor(time.Second)
		talker.Uplink.Blocked = false
		f.RunFor(5 * time.Second)
	}
}

func TestPartialBatchesAddNoDatagramsForListeners(t *testing.T) {
	const frameCount = 200
	f := startCluster(t, 6)
	f.createGroup(false, f.AddHandsets(100, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	initialCount := f.members[99].Core.Stats().DatagramsReceived
	f.RunFor(frameCount * wire.FrameDuration)
	require.Less(t, f.members[99].Core.Stats().DatagramsReceived-initialCount, uint64(frameCount/3+10))
	f.requireEveryFrame()
}

// The first frame takes two links of at most 45 ms and a hop between sites. It must not wait for a batch.
func TestBurstStartsWithoutBatchingDelayAndWithoutAPause(t *testing.T) {
	f := startSmallGroup(t)
	for _, talker := range f.members {
		talker.PressButton(f.group, sim.PressConfig{Duration: time.Second})
		f.RunFor(2 * time.Second)
	}
	report := f.requireEveryFrame()
	require.Less(t, report.PressToEar.P50-report.PressToGrant.P50, 135.0)
	require.LessOrEqual(t, report.MaxGap.NoFault, 45.0)
}
