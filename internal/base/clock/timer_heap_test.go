package clock

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomOperationsMatchASortedList(t *testing.T) {
	random, scheduler := rand.New(rand.NewPCG(1, 1)), NewScheduler(1)
	timers, deadlines := make([]*Timer, 200), make([]Time, 200)
	var armed, fired []int
	for index := range timers {
		timers[index] = scheduler.NewTimer(func() { fired = append(fired, index) })
	}
	for range 20_000 {
		index := random.IntN(len(timers))
		armed = slices.DeleteFunc(armed, func(other int) bool { return other == index })
		if random.IntN(4) == 0 {
			timers[index].Stop()
		} else {
			deadlines[index], armed = scheduler.Now()+Time(random.IntN(300)), append(armed, index)
			timers[index].ResetAt(deadlines[index])
		}
		require.Equal(t, slices.Contains(armed, index), timers[index].IsArmed())
		slices.SortStableFunc(armed, func(a, b int) int { return cmp.Compare(deadlines[a], deadlines[b]) })
		var expected []int
		for fired = nil; len(armed) > 0 && deadlines[armed[0]] <= scheduler.Now()+1; armed = armed[1:] {
			expected = append(expected, armed[0])
		}
		scheduler.Advance(scheduler.Now() + 1)
		require.Equal(t, expected, fired)
	}
}
