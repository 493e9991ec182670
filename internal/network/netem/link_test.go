package netem

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLinkMatchesProfile(t *testing.T) {
	const packetCount = 1_000_000
	link := NewLink(Profile{
		Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond, LossPercent: 2, LossBurst: 3, DuplicatePercent: 1,
	}, 1)
	var lossCount, burstCount, duplicateCount float64
	var totalDelay time.Duration
	previousCount := 1
	for range packetCount {
		delivery := link.Transmit()
		if delivery.Count == 0 {
			lossCount++
			burstCount += float64(min(previousCount, 1))
		} else {
			duplicateCount += float64(delivery.Count - 1)
			totalDelay += delivery.Delays[0]
		}
		previousCount = delivery.Count
	}
	assert.InEpsilon(t, 0.02, lossCount/packetCount, 0.05)
	assert.InEpsilon(t, 3, lossCount/burstCount, 0.05)
	assert.InEpsilon(t, 0.01, duplicateCount/(packetCount-lossCount), 0.05)
	assert.InEpsilon(t, 0.0375, totalDelay.Seconds()/(packetCount-lossCount), 0.01)
}

func TestSeedDeterminesDeliveries(t *testing.T) {
	profile := Profile{Jitter: time.Second, LossPercent: 30}
	first, second := NewLink(profile, 7), NewLink(profile, 7)
	for range 100 {
		require.Equal(t, first.Transmit(), second.Transmit())
	}
}

func TestPerfectAndBlockedLinks(t *testing.T) {
	assert.Equal(t, Delivery{Count: 1}, new(Link).Transmit())
	assert.Zero(t, (&Link{Blocked: true}).Transmit())
	assert.Zero(t, NewLink(Profile{LossPercent: 100, LossBurst: 2}, 1).Transmit())
}
