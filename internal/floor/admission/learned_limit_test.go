package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const hostSendRate = 50_000

func (d *dropLimit) addSamples(now *clock.Time, duration time.Duration, dropRate float64, hasStreams bool) {
	for range duration / sampleInterval {
		*now = now.Add(sampleInterval)
		d.addSample(*now, machine.Load{LinkPacketRate: 1.5 * hostSendRate, LinkSendRate: hostSendRate, LinkDropRate: dropRate}, hasStreams)
	}
}

func TestOnlyRepeatedDropsDuringCallsSetALimitThatLaterEnds(t *testing.T) {
	for name, test := range map[string]struct {
		duration      time.Duration
		dropRate      float64
		hasStreams    bool
		expectedRatio float64
	}{
		"one stall":         {sampleInterval, 20_000, true, 0},
		"overload":          {2 * sampleInterval, 20_000, true, 1},
		"bursts of packets": {time.Minute, 250, true, 1.38},
		"trains":            {time.Minute, 20_000, false, 0},
	} {
		var drops dropLimit
		now := clock.Time(time.Hour)
		drops.addSamples(&now, 5*time.Second, 0, true)
		drops.addSamples(&now, test.duration, test.dropRate, test.hasStreams)
		assert.InDelta(t, test.expectedRatio, drops.getLimit()/(1.5*hostSendRate), 0.01, name)
		drops.addSamples(&now, 40*time.Second, 0, true)
		assert.Zero(t, drops.getLimit(), name)
	}
}

func TestOnlyLastingContentionDuringCallsSetsALimit(t *testing.T) {
	const datagramRate, burstRate = 5000, 3000
	for name, test := range map[string]struct {
		delaysMs                 []time.Duration
		burstRate, expectedLimit float64
		hasMassHandshakes        bool
	}{
		"one stall":       {[]time.Duration{40, 15, 0}, burstRate, 0, false},
		"saturation":      {[]time.Duration{15, 30}, burstRate, datagramRate, false},
		"no calls":        {[]time.Duration{40, 40, 40}, 0, 0, false},
		"mass connection": {[]time.Duration{40, 40, 40}, burstRate, 0, true},
	} {
		var contention contentionLimit
		now := clock.Time(time.Hour)
		for _, delayMs := range append(make([]time.Duration, windowSize), test.delaysMs...) {
			now = now.Add(sampleInterval)
			next := sample{datagramRate: datagramRate, contentionDelay: delayMs * time.Millisecond, hasMassHandshakes: test.hasMassHandshakes}
			contention.addSample(now, next, test.burstRate)
		}
		assert.InDelta(t, test.expectedLimit, contention.rate, 1, name)
	}
}
