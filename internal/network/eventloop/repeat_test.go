package eventloop

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRepeatedTaskMayCallTheLoopAndEndsWithItsContextOrTheLoop(t *testing.T) {
	const interval, expectedCount = 4 * time.Millisecond, 5
	f := startLoop(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount, start := 0, Now()
	f.RepeatTask(ctx, interval, func() {
		assert.NoError(t, f.Call(func() { callCount++ }))
		if callCount == expectedCount {
			cancel()
		}
	})
	assert.Equal(t, expectedCount, callCount)
	assert.GreaterOrEqual(t, Now().Sub(start), expectedCount*interval/2)

	f.RepeatTask(t.Context(), interval, f.Stop)
	assert.ErrorIs(t, f.Post(func() {}), ErrStopped)
}
