package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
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

// measureFramesPerDatagram returns the batch size that the last member receives in a burst of the first.
func (f *fixture) measureFramesPerDatagram() float64 {
	const frameCount = 600
	press, listener := f.startTalking(f.members[0]), f.members[len(f.members)-1]
	f.RunFor(time.Second)
	datagramCount := f.measureGrowth(frameCount*wire.FrameDuration, func() uint64 { return listener.Core.Stats().DatagramsReceived })
	press.ReleaseButton()
	f.RunFor(2 * time.Second)
	return frameCount / float64(datagramCount)
}

var losslessMobileLink = netem.Profile{Delay: 33 * time.Millisecond, Jitter: 20 * time.Millisecond}

func TestLargeGroupOnMobileLinksGetsFullBatches(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 6, HandsetLink: losslessMobileLink, SiteDelay: 15 * time.Millisecond}, 100)
	require.InDelta(t, 4, f.measureFramesPerDatagram(), 0.4)
	f.requireEveryFrame()
}

func TestBatchesGrowBeforeAPressIsRefused(t *testing.T) {
	const idleRate = 100_000
	f := startGroupOnLinks(t, sim.Config{ServerCount: 1, HandsetLink: losslessMobileLink}, 3)
	server := f.Servers[0]
	background, err := f.CreateGroup("background", false, f.AddHandsets(90, handset.RelayConfig{}))
	require.NoError(t, err)
	f.RunFor(2 * time.Second)
	f.Handsets[len(f.Handsets)-1].PressButton(background, sim.PressConfig{Duration: 55 * time.Second})
	for _, test := range []struct{ load, expectedSize float64 }{{0.73, 5}, {0.55, 4}} {
		server.NominalDatagramRate = idleRate
		f.RunFor(4 * time.Second)
		server.NominalDatagramRate = idleRate * server.Node.Admission.Stats().Load / test.load
		f.RunFor(4 * time.Second) // The estimates are medians of 3.25 s.
		require.InDelta(t, test.expectedSize, f.measureFramesPerDatagram(), 0.4, "at a load of %v", test.load)
	}
	f.requireEveryFrame()
}
