package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"ringtalk/internal/base/hugepage"
)

// Between two collections the heap grows by minHeapGrowthBytes or by minGCPercent of the live heap,
// whichever is more. Go's default of 100% wastes memory here: nearly all of the heap is sessions, and
// frames allocate nothing. A busy server does allocate, for floor control and recordings, and a
// collection takes a large share of one core. Its heap may therefore grow by up to busyGCPercent, to
// keep collections minGCInterval apart. journal/cost-reduction.md and journal/cores.md have the measurements.
const (
	minHeapGrowthBytes = 10 << 20
	minGCPercent       = 25
	busyGCPercent      = 150
	minGCInterval      = 30 * time.Second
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
		paceNextCollection(collection{})
	}
	runtime.GC()
}

// collection describes the process at the end of a garbage collection.
type collection struct {
	endedAt                   time.Time
	liveBytes, allocatedBytes uint64
	nextPercent               int
}

// paceNextCollection updates the GC percentage after every collection from the next one on.
func paceNextCollection(latest collection) {
	runtime.AddCleanup(new(*byte), func(previous collection) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(samples)
		current := collection{endedAt: time.Now(), liveBytes: samples[0].Value.Uint64(), allocatedBytes: samples[1].Value.Uint64()}
		allocationRate := float64(current.allocatedBytes-previous.allocatedBytes) / current.endedAt.Sub(previous.endedAt).Seconds()
		current.nextPercent = computeGCPercent(current.liveBytes, allocationRate)
		if current.nextPercent != previous.nextPercent {
			debug.SetGCPercent(current.nextPercent)
		}
		paceNextCollection(current)
	}, latest)
}

// computeGCPercent takes allocationRate in bytes per second.
func computeGCPercent(liveBytes uint64, allocationRate float64) int {
	onePercent := float64(max(liveBytes, 1)) / 100
	smallHeapPercent := min(minHeapGrowthBytes/onePercent, maxGCPercent)
	busyPercent := min(allocationRate*minGCInterval.Seconds()/onePercent, busyGCPercent)
	percent := int(max(smallHeapPercent, busyPercent))
	return max(percent-percent%gcPercentStep, minGCPercent)
}
