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
)

const (
	probeInterval = 2 * time.Millisecond
	// A host is slow if a timer or a synchronous write takes longer than these, even once.
	maxTimerLateness = 50 * time.Millisecond
	maxSyncDuration  = 100 * time.Millisecond
)

// startHostProbe measures the delays that the host causes without the product, until stop is called.
func startHostProbe(t *testing.T) (stop func() (isSlow bool)) {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(func() { group.Wait(); assert.NoError(t, file.Close()) })
	measureLongest := func(longest *time.Duration, pause time.Duration, operation func()) {
		for ; ctx.Err() == nil; time.Sleep(pause) {
			start := time.Now()
			operation()
			*longest = max(*longest, time.Since(start))
		}
	}
	var longestSleep, longestSync time.Duration
	group.Go(func() { measureLongest(&longestSleep, 0, func() { time.Sleep(probeInterval) }) })
	group.Go(func() {
		measureLongest(&longestSync, maxSyncDuration, func() {
			_, err := file.WriteString("probe")
			assert.NoError(t, errors.Join(err, file.Sync()))
		})
	})
	return func() bool {
		cancel()
		group.Wait()
		t.Logf("host: timers up to %v late, synchronous writes up to %v", longestSleep-probeInterval, longestSync)
		return longestSleep-probeInterval > maxTimerLateness || longestSync > maxSyncDuration
	}
}
