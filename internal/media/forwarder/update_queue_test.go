package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestStreamsThatAreDueTogetherUpdateInRounds(t *testing.T) {
	scheduler := clock.NewScheduler(clock.Time(time.Second))
	var expected, updated []uint64
	queue := newUpdateQueue(scheduler, func(due *stream) { updated = append(updated, due.framesSent) })
	for index := range uint64(2*maxUpdateCount + 1) {
		due := &stream{framesSent: index}
		if queue.submit(due); index >= maxUpdateCount {
			queue.submit(due)
		}
		expected = append(expected, index)
	}
	require.Equal(t, expected[:maxUpdateCount], updated)

	scheduler.Advance(scheduler.Now().Add(updateRoundSpacing))
	require.Equal(t, expected[:2*maxUpdateCount], updated)
	queue.submit(&stream{framesSent: 1000})
	require.Equal(t, []uint64{1000}, updated[2*maxUpdateCount:], "a single update does not wait")
	scheduler.Advance(scheduler.Now().Add(time.Second))
	require.Equal(t, []uint64{1000, 2 * maxUpdateCount}, updated[2*maxUpdateCount:])
}

func TestUpdateRoundsShrinkDuringContentionAndKeepTheirRate(t *testing.T) {
	const iterationTime, streamCount = 20 * time.Millisecond, 1000
	scheduler := clock.NewScheduler(clock.Time(time.Second))
	runLateIteration := func() {
		scheduler.AfterFunc(0, func() {})
		scheduler.Advance(scheduler.Now().Add(iterationTime))
	}
	for range 20 {
		runLateIteration()
	}
	updateCount := 0
	queue := newUpdateQueue(scheduler, func(*stream) { updateCount++ })
	for range streamCount {
		queue.submit(&stream{})
	}
	require.Equal(t, 10, updateCount)
	runLateIteration()
	require.Equal(t, 60, updateCount)
	for range 19 {
		runLateIteration()
	}
	require.Equal(t, streamCount, updateCount)
}
