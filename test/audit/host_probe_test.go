package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/clustertest"
)

const (
	// A host is slow if a timer or a synchronous write takes longer than these, even once.
	maxTimerLateness = 50 * time.Millisecond
	maxSyncDuration  = 100 * time.Millisecond
	// maxStartSyncCount is twice the number of consecutive synchronous writes in a server's start.
	maxStartSyncCount = 60
)

// startHostProbe measures the delays that the host causes without the product, until stop is called.
// maxStartDelay is how much those after launchedAt, and the slowest write, can have delayed a server's start.
func startHostProbe(t *testing.T) (stop func(launchedAt time.Time) (isSlow bool, maxStartDelay time.Duration)) {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(func() { group.Wait(); assert.NoError(t, file.Close()) })
	timerProbe := clustertest.StartTimerProbe(t)
	var longestSync time.Duration
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(maxSyncDuration) {
			start := time.Now()
			_, err := file.WriteString("probe")
			assert.NoError(t, errors.Join(err, file.Sync()))
			longestSync = max(longestSync, time.Since(start))
		}
	})
	return func(launchedAt time.Time) (bool, time.Duration) {
		cancel()
		group.Wait()
		longestStall := timerProbe.FindLongestStall()
		t.Logf("host: timers up to %v late, synchronous writes up to %v", longestStall, longestSync)
		return longestStall > maxTimerLateness || longestSync > maxSyncDuration,
			timerProbe.SumStalls(launchedAt) + maxStartSyncCount*longestSync
	}
}
