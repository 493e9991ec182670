package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestPublishedCapacityIsNeverAStepTooHighAndIgnoresNoise(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), clock.Time(0)
	var published publishedCapacity
	for range 200 {
		level, changeCount := float64(int(1000)<<random.IntN(7)), 0
		for range (maxRiseDelay + time.Second) / sampleInterval {
			now = now.Add(sampleInterval)
			previous, estimate := published.rate, level*(1+0.3*random.Float64())
			published.addSample(now, estimate)
			require.LessOrEqual(t, published.rate, capacityStep*estimate)
			if published.rate != previous {
				changeCount++
			}
		}
		require.LessOrEqual(t, changeCount, 1)
		require.InEpsilon(t, 1.15*level, published.rate, 0.15)
	}
}

// The estimate of such a server is high whenever it has no listeners.
func TestServerThatIsSlowOnlyUnderLoadGetsListenersEverLessOften(t *testing.T) {
	var published publishedCapacity
	var riseTimes []time.Duration
	for now := clock.Time(time.Second); now < clock.Time(200*time.Second); now = now.Add(sampleInterval) {
		if published.rate == 2500 {
			if published.addSample(now, 50_000); published.rate != 2500 {
				riseTimes = append(riseTimes, time.Duration(now).Truncate(4*time.Second)/time.Second)
			}
		} else {
			published.addSample(now, 2500)
		}
	}
	assert.Equal(t, []time.Duration{4, 12, 28, 60, 124, 188}, riseTimes)
}
