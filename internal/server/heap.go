package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"ringtalk/internal/base/hugepage"
)

// Between two collections the heap grows by minHeapGrowthBytes or by minGCPercent of the live heap,
// whichever is more. Go's default of 100% wastes memory here: nearly all of the heap is sessions, and
// frames allocate nothing. journal/cost-reduction.md has the measurements.
const (
	minHeapGrowthBytes = 10 << 20
	minGCPercent       = 25
	// maxGCPercent also scales the runtime's minimum heap size of 4 MiB.
	maxGCPercent = 200
	// gcPercentStep makes changes rare, because each one stops all goroutines for a moment.
	gcPercentStep = 5
)

// hugePageHeapBytes covers the heap of a server with about 8,000 sessions.
const hugePageHeapBytes = 48 << 20

// ConfigureHeap tunes the Go heap of a process that runs only a server. Call it once, before Run.
// The environment variable GOGC overrides the pacing of collections.
func ConfigureHeap() {
	hugepage.Reserve(hugePageHeapBytes)
	if os.Getenv("GOGC") == "" {
		paceNextCollection(0)
	}
	runtime.GC()
}

// paceNextCollection updates the GC percentage after every collection from the next one on.
func paceNextCollection(currentPercent int) {
	runtime.AddCleanup(new(*byte), func(previousPercent int) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		percent := computeGCPercent(samples[0].Value.Uint64())
		if percent != previousPercent {
			debug.SetGCPercent(percent)
		}
		paceNextCollection(percent)
	}, currentPercent)
}

func computeGCPercent(liveBytes uint64) int {
	percent := int(min(100*minHeapGrowthBytes/max(liveBytes, 1), maxGCPercent))
	return max(percent-percent%gcPercentStep, minGCPercent)
}
