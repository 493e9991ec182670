package playout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayAwaitsMissingFramesWhileTheyCanReachItsListeners(t *testing.T) {
	for age, expectedSequences := range map[time.Duration][]uint32{
		310 * time.Millisecond: {0, 1, 2, 3, 4, 5},
		330 * time.Millisecond: {0, 2, 3, 4, 5},
	} {
		f := newFixture()
		f.player = NewGatewayPlayer(f.scheduler, &f.buffer, 60*time.Millisecond, f)
		for _, sequence := range []uint32{0, 2, 3, 4, 5} {
			f.scheduleFrame(sequence, 50*time.Millisecond, time.Second)
		}
		f.scheduleFrame(1, age, time.Second)
		f.runTimers()
		require.Equal(t, expectedSequences, f.sequences)
	}
}
