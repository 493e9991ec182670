package browser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStallsMarkAGatewayUntilTheyEnd(t *testing.T) {
	var meter stallMeter
	addStalls := func(count int, interval time.Duration) {
		for range count {
			meter.addSample(true)
			for range interval/loadSampleInterval - 1 {
				meter.addSample(false)
			}
		}
	}
	addStalls(20, 15*time.Second)
	require.False(t, meter.isStalling.Load())
	addStalls(3, 3*time.Second)
	require.True(t, meter.isStalling.Load())
	addStalls(20, 15*time.Second)
	require.True(t, meter.isStalling.Load(), "rare stalls do not end that")
	addStalls(1, 30*time.Second)
	require.False(t, meter.isStalling.Load())
}
