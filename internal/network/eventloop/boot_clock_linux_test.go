package eventloop

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootClockCountsEverySuspendAndIgnoresSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var monotonic, wallOffset, bootOffset time.Duration
	// Any event can fall between two readings, also between those of one call of time.Now.
	advanceClocks := func() {
		monotonic += 100 * time.Nanosecond
		duration := time.Millisecond + time.Duration(random.Int64N(int64(time.Second)))
		switch random.IntN(200) {
		case 0:
			wallOffset, bootOffset = wallOffset+duration, bootOffset+duration
		case 1:
			wallOffset += duration - time.Second/2
		case 2:
			monotonic += duration
		}
	}
	systemCallCount := 0
	c := bootClock{
		readRuntimeClocks: func() (time.Duration, time.Duration) {
			advanceClocks()
			wall := monotonic + wallOffset
			advanceClocks()
			return monotonic, wall
		},
		readBootTime: func() time.Duration {
			systemCallCount++
			advanceClocks()
			return monotonic + bootOffset
		},
	}
	const readingCount = 100_000
	previous := c.readTime()
	for range readingCount {
		earliest := monotonic + bootOffset
		reading := c.readTime()
		require.GreaterOrEqual(t, reading, max(previous, earliest-2*maxClockSkew))
		require.LessOrEqual(t, reading, monotonic+bootOffset)
		previous = reading
	}
	require.Less(t, systemCallCount, readingCount/10)
}

func TestNowAgreesWithTheSystemCall(t *testing.T) {
	for range 1000 {
		earliest, reading := readClock(suspendAwareClockID), time.Duration(Now())
		require.LessOrEqual(t, reading, readClock(suspendAwareClockID))
		require.Greater(t, reading, earliest-anchorLifetime)
	}
}
