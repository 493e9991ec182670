package eventloop

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// prioritizedProcessorCount is the least GOMAXPROCS at which the collector takes no time slices from
	// the loop's processor.
	prioritizedProcessorCount = 4
	// The loop often waits for another thread, which a larger increment would let a new neighbor starve.
	backgroundNiceIncrement = 10
	// loopNiceIncrement needs CAP_SYS_NICE or RLIMIT_NICE. It cuts a collection's share of the core from 24% to 4%.
	loopNiceIncrement = -9
)

// prioritizeThread gives the calling goroutine a thread that the kernel prefers to all others of the process, until
// that goroutine calls restore. It does nothing and returns nil if the process may not raise a priority, as restore must.
//
// On one core the Go scheduler lets the garbage collector, or a goroutine in fsync, keep a loop waiting for
// 10 to 20 ms at a time. With further processors the kernel schedules them instead, in the loop's idle time.
func prioritizeThread() (restore func()) {
	runtime.LockOSThread()        // New threads now inherit from another thread.
	const priorityOfNiceZero = 20 // The system call returns 20 - nice.
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	initialNice := priorityOfNiceZero - priority
	if unix.Setpriority(unix.PRIO_PROCESS, 0, initialNice+loopNiceIncrement) != nil {
		runtime.UnlockOSThread()
		return nil
	}
	processorCount := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), prioritizedProcessorCount))
	setNiceOfOtherThreads(initialNice + backgroundNiceIncrement)
	return func() {
		setNiceOfOtherThreads(initialNice)
		runtime.GOMAXPROCS(processorCount)
		setNiceOfOtherThreads(initialNice) // A thread that started meanwhile may have inherited the low priority.
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, initialNice)
		runtime.UnlockOSThread()
	}
}

func setNiceOfOtherThreads(nice int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); id != unix.Gettid() {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice) // The thread may have ended.
		}
	}
}
