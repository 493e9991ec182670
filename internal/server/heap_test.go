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
		require.Equal(t, expected, computeGCPercent(liveMebibytes<<20), "live heap of %d MiB", liveMebibytes)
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
