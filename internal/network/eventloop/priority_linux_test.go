package eventloop

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func collectThreadPriorities(t *testing.T) map[int]bool {
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	priorities := map[int]bool{}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil {
			priorities[priority] = true
		}
	}
	return priorities
}

func canRaisePriority(t *testing.T) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	require.NoError(t, err)
	err = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+loopNiceIncrement)
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority))
	return err == nil
}

func TestBusyLoopOutranksOtherThreadsOnlyWithoutANeighbor(t *testing.T) {
	loop, err := New(Config{UsesWorkers: true})
	require.NoError(t, err)
	defer loop.close()
	stat, idleTicks := &fstest.MapFile{}, 0
	loop.meter.processorCount, loop.meter.neighbors.root = 1, fstest.MapFS{"proc/stat": stat}
	runBusySamples := func(count, neighborTicks int) {
		for range count {
			idleTicks += 50 - neighborTicks
			stat.Data = fmt.Appendf(nil, "cpu0 0 0 0 %d 0\n", idleTicks)
			loop.meter.neighbors.sampleUtilization([]int{0}, time.Second, time.Second/2)
			loop.meter.loopTime += time.Hour
			loop.scaleWorkers()
		}
	}
	initialPriorities, processorCount, isPrivileged := collectThreadPriorities(t), runtime.GOMAXPROCS(0), canRaisePriority(t)

	runBusySamples(20, 30)
	require.Equal(t, initialPriorities, collectThreadPriorities(t))
	runBusySamples(20, 0)
	assert.Equal(t, isPrivileged, len(collectThreadPriorities(t)) > len(initialPriorities))
	runBusySamples(1, 30)
	assert.Equal(t, initialPriorities, collectThreadPriorities(t))
	assert.Equal(t, processorCount, runtime.GOMAXPROCS(0))
}
