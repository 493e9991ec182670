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

// The runtime starts a collection just before the heap reaches its goal, and then makes every goroutine that
// allocates help with it, which stops the event loop. A collection that starts at earlyTriggerShare of the
// growth needs no such help. A heap below minEarlyTriggerBytes is marked too quickly to delay a frame.
const (
	earlyTriggerShare    = 0.6
	minEarlyTriggerBytes = 24 << 20
	heapPollInterval     = time.Second
)

// hugePageHeapBytes covers the heap of a server at its capacity.
const hugePageHeapBytes = 512 << 20

// ConfigureHeap tunes the Go heap of a process that runs only a server. Call it once, before Run.
// The environment variable GOGC overrides the pacing of collections.
func ConfigureHeap() {
	hugepage.Reserve(hugePageHeapBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(maxGCPercent)
		go paceCollections()
	}
}

// heapSample is one reading of the runtime's metrics.
type heapSample struct {
	// liveBytes is the result of the latest collection. usedBytes includes the garbage since then.
	liveBytes, usedBytes, goalBytes uint64
	allocatedBytes, cycleCount      uint64
	gcPercent                       int
	sampledAt                       time.Time
}

func sampleHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gogc:percent"},
	}
	metrics.Read(samples)
	getValue := func(index int) uint64 { return samples[index].Value.Uint64() }
	return heapSample{getValue(0), getValue(1), getValue(2), getValue(3), getValue(4), int(getValue(5)), time.Now()}
}

func (h heapSample) isCollectionDue() bool {
	trigger := float64(h.liveBytes) + earlyTriggerShare*(float64(h.goalBytes)-float64(h.liveBytes))
	return h.liveBytes >= minEarlyTriggerBytes && float64(h.usedBytes) >= trigger
}

// paceCollections updates the GC percentage after each collection, and starts the next one. It never returns.
func paceCollections() {
	previous := sampleHeap()
	for range time.Tick(heapPollInterval) {
		switch current := sampleHeap(); {
		case current.cycleCount != previous.cycleCount:
			elapsed := current.sampledAt.Sub(previous.sampledAt)
			allocationRate := float64(current.allocatedBytes-previous.allocatedBytes) / elapsed.Seconds()
			if percent := computeGCPercent(current.liveBytes, allocationRate); percent != current.gcPercent {
				debug.SetGCPercent(percent)
			}
			previous = current
		case current.isCollectionDue():
			runtime.GC()
		}
	}
}

// computeGCPercent takes allocationRate in bytes per second.
func computeGCPercent(liveBytes uint64, allocationRate float64) int {
	onePercent := float64(max(liveBytes, 1)) / 100
	smallHeapPercent := min(minHeapGrowthBytes/onePercent, maxGCPercent)
	busyPercent := min(allocationRate*minGCInterval.Seconds()/onePercent, busyGCPercent)
	percent := int(max(smallHeapPercent, busyPercent))
	return max(percent-percent%gcPercentStep, minGCPercent)
}
