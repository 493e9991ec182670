package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/transport"
)

// addSamples adds samples of 10,000 datagrams per second with the other counts of stats.
func (l *linkLimit) addSamples(now *clock.Time, duration time.Duration, stats transport.Stats) {
	stats.DatagramsSent, stats.DatagramsReceived, stats.LinkDatagrams, stats.ServerDatagrams = 1500, 1000, 2500, 200
	for range duration / sampleInterval {
		*now = now.Add(sampleInterval)
		carriedRate, isCongested, _ := measureLink(&transport.Stats{}, &stats, sampleInterval, 0)
		l.addSample(*now, carriedRate, isCongested, stats.ServerDatagramsMissing == 0)
	}
}

const neededRate = 100_000

var queueStats = transport.Stats{DatagramsTimed: 100, DatagramsDelayed: 95}

func TestLinkIsFullOnlyWithBothAQueueAndLoss(t *testing.T) {
	for _, delayedCount := range []uint64{0, 95} {
		for _, missingCount := range []int64{0, 50} {
			_, _, isFull := measureLink(&transport.Stats{}, &transport.Stats{
				DatagramsReceived: 1000, LinkDatagrams: 1000, ServerDatagrams: 200, DatagramsTimed: 100, DatagramsDelayed: delayedCount,
				DatagramsMissing: 5 * missingCount, ServerDatagramsMissing: missingCount,
			}, sampleInterval, 0)
			assert.Equal(t, delayedCount > 0 && missingCount > 0, isFull)
		}
	}
}

func TestOnlySustainedDelayOrLossOfMostPeersSetsALimit(t *testing.T) {
	for name, test := range map[string]struct {
		stats         transport.Stats
		duration      time.Duration
		expectedLimit float64
	}{
		"standing queue":     {queueStats, time.Second, 10_000},
		"short queue":        {queueStats, time.Second / 2, 0},
		"half of the peers":  {transport.Stats{DatagramsTimed: 100, DatagramsDelayed: 50}, time.Minute, 0},
		"few peers":          {transport.Stats{DatagramsTimed: 3, DatagramsDelayed: 3}, time.Minute, 0},
		"loss of all":        {transport.Stats{DatagramsMissing: 250, ServerDatagramsMissing: 50}, time.Second, 8800},
		"loss of handsets":   {transport.Stats{DatagramsMissing: 250}, time.Minute, 0},
		"loss of one server": {transport.Stats{DatagramsMissing: 30, ServerDatagramsMissing: 30}, time.Minute, 0},
		"healed partition":   {transport.Stats{DatagramsMissing: 900, ServerDatagramsMissing: 900}, time.Minute, 0},
	} {
		var link linkLimit
		var now clock.Time
		link.addSamples(&now, time.Second, transport.Stats{})
		link.addSamples(&now, test.duration, test.stats)
		assert.InDelta(t, test.expectedLimit, link.getLimit(neededRate), 1, name)
	}
}

func TestLimitOutlastsTheCongestionAndThenEnds(t *testing.T) {
	var link linkLimit
	var now clock.Time
	link.addSamples(&now, time.Second, transport.Stats{})
	link.addSamples(&now, 2*time.Second, queueStats)
	link.addSamples(&now, limitDuration, transport.Stats{})
	assert.False(t, link.isCongested())
	assert.InDelta(t, 10_000, link.getLimit(neededRate), 1)
	link.addSamples(&now, limitDuration, transport.Stats{})
	assert.Zero(t, link.getLimit(neededRate))
}

func TestLimitOfAShortCongestionEndsWithIt(t *testing.T) {
	var link linkLimit
	var now clock.Time
	link.addSamples(&now, time.Second, transport.Stats{})
	link.addSamples(&now, time.Second, queueStats)
	assert.Positive(t, link.getLimit(neededRate))
	link.addSamples(&now, sampleInterval, transport.Stats{})
	assert.Zero(t, link.getLimit(neededRate))
}

func TestOnlyARelapsePostponesTheRetestOfALimit(t *testing.T) {
	var link linkLimit
	var now clock.Time
	for _, step := range []struct{ healthyDuration, expectedDelay time.Duration }{
		{time.Minute, 0}, {time.Second, retestInterval}, {time.Second, 2 * retestInterval}, {time.Minute, 0},
	} {
		link.addSamples(&now, step.healthyDuration, transport.Stats{})
		link.addSamples(&now, 2*time.Second, queueStats)
		assert.Equal(t, step.expectedDelay, link.testableAt.Sub(now))
		link.raisedAt = now
	}
}
