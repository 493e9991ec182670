package server

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFallsAsTheLiveHeapGrows(t *testing.T) {
	for liveMebibytes, expected := range map[uint64]int{0: 200, 4: 200, 10: 100, 21: 45, 40: 25, 4000: 25} {
		require.Equal(t, expected, computeGCPercent(liveMebibytes<<20, 0), "live heap of %d MiB", liveMebibytes)
	}
}

func TestGCPercentRisesWithTheAllocationRate(t *testing.T) {
	for mebibytesPerSecond, expected := range map[float64]int{0.1: 25, 2: 60, 100: 150} {
		require.Equal(t, expected, computeGCPercent(100<<20, mebibytesPerSecond*(1<<20)), "%v MiB/s", mebibytesPerSecond)
	}
}

func TestConfiguredHeapFollowsTheLiveSize(t *testing.T) {
	t.Setenv("GOGC", "")
	ConfigureHeap()
	readGCPercent := func() uint64 {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	retained := make([]byte, 64<<20)
	require.Eventually(t, func() bool { return readGCPercent() == minGCPercent }, time.Minute, time.Millisecond)
	runtime.KeepAlive(retained)
	require.Eventually(t, func() bool { return readGCPercent() > minGCPercent }, time.Minute, time.Millisecond)
}

func TestOnlyALargeHeapIsCollectedBeforeItsGoal(t *testing.T) {
	require.False(t, heapSample{liveBytes: 100 << 20, usedBytes: 150 << 20, goalBytes: 250 << 20}.isCollectionDue())
	require.True(t, heapSample{liveBytes: 100 << 20, usedBytes: 200 << 20, goalBytes: 250 << 20}.isCollectionDue())
	require.False(t, heapSample{liveBytes: 10 << 20, usedBytes: 19 << 20, goalBytes: 20 << 20}.isCollectionDue())
}
