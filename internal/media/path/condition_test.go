package path

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/repair"
)

// observeLateness records count silences that first transmissions have ended, interval apart.
func (f *fixture) observeLateness(count int, interval time.Duration) {
	for range count {
		f.RunFor(interval)
		f.host.Call(func() { f.link.ObserveOriginal(minStall) })
	}
}

func TestFrequentLatenessLowersTheIntensityUntilItEnds(t *testing.T) {
	f := newFixture(t)
	f.observeLateness(100, lateEventDuration)
	assert.Equal(t, repair.Minimal, f.east.GetIntensity())
	assert.True(t, f.link.IsCongested())
	f.RunFor(30 * time.Second)
	f.host.Call(func() { assert.Equal(t, repair.Full, f.east.GetIntensity()) })
}

func TestRareLatenessAndOneLongStallKeepTheFullIntensity(t *testing.T) {
	f := newFixture(t)
	f.observeLateness(20, 10*time.Second)
	f.observeLateness(40, 2*time.Millisecond)
	assert.Equal(t, repair.Full, f.east.GetIntensity())
}

func TestProvenLossesOutweighLateness(t *testing.T) {
	f := newFixture(t)
	for range 50 {
		f.observeLateness(1, 500*time.Millisecond)
		f.link.ObserveUplinkLoss()
		f.link.ObserveUplinkLoss()
	}
	assert.Equal(t, repair.Full, f.east.GetIntensity())
}

func TestDelayMakesALinkQueueingUntilItLosesDatagrams(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, linkUnknown, f.link.getState())
	f.east.ObserveQueue(2*minStall, false)
	require.Equal(t, linkUnknown, f.link.getState(), "the peer has explained the delay")
	f.east.ObserveQueue(2*minStall, true)
	require.Equal(t, linkStalling, f.link.getState())
	for range outageLossCount - 1 {
		f.link.ObserveUplinkLoss()
		require.Equal(t, linkStallingWithLoss, f.link.getState())
	}
	f.link.ObserveUplinkLoss()
	require.Equal(t, linkDropping, f.link.getState())
}

// The model is a count of the lost datagrams, to which reordering adds a surplus that lasts for one sample.
func TestOnlyLastingGapsInThePacketNumbersAreLosses(t *testing.T) {
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), clock.Time(time.Hour)
		var link condition
		var lostCount, longestRun int64
		for range 40 {
			runLength := int64(random.IntN(2) * random.IntN(10))
			lostCount, longestRun = lostCount+runLength, max(longestRun, runLength)
			for _, reorderedCount := range []int64{int64(random.IntN(20)), 0, 0} {
				now = now.Add(reorderWindow)
				link.addSample(now, lostCount+reorderedCount)
				require.LessOrEqual(t, link.lostCount, lostCount)
			}
			require.Equal(t, lostCount, link.lostCount)
			require.EqualValues(t, longestRun, link.longestRun.Get(now))
		}
	}
}

// A contended host delays many batches briefly, and its listeners still lose datagrams.
func TestFrequentShortLatenessKeepsTheFullIntensity(t *testing.T) {
	f := newFixture(t)
	for range 100 {
		f.RunFor(lateEventDuration)
		f.host.Call(func() { f.link.ObserveOriginal(50 * time.Millisecond) })
	}
	assert.Equal(t, repair.Full, f.east.GetIntensity())
}
