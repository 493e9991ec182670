package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ListAllowedCores returns the CPUs on which this process may run, in ascending order.
func ListAllowedCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinProcess restricts every present and future thread of the process pid to cores. The Go runtime
// adjusts GOMAXPROCS to the new affinity within about one second.
func PinProcess(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// An unpinned thread can create another during a pass, so repeat until a pass finds no new one.
	pinned := make(map[string]bool)
	for previousCount := -1; previousCount != len(pinned); {
		previousCount = len(pinned)
		for _, directory := range listThreadDirectories(pid) {
			threadID, _ := strconv.Atoi(filepath.Base(directory))
			if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin process %d to cores %v: %w", pid, cores, err)
			}
			pinned[directory] = true
		}
	}
	return nil
}

func listThreadDirectories(pid int) []string {
	directories, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // The pattern is well formed.
	return directories
}

// ReadCurrentThreadCPU returns the user plus system time of the calling thread.
func ReadCurrentThreadCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // This clock always exists.
	return time.Duration(used.Nano())
}

// ReadNamedThreadCPU returns the user plus system time of the thread threadName in the process pid.
func ReadNamedThreadCPU(pid int, threadName string) (used time.Duration, err error) {
	for _, directory := range listThreadDirectories(pid) {
		name, _ := os.ReadFile(filepath.Join(directory, "comm")) // A thread that has exited does not match.
		if strings.TrimSpace(string(name)) != threadName {
			continue
		}
		statistics, err := os.ReadFile(filepath.Join(directory, "schedstat"))
		if err == nil {
			_, err = fmt.Sscan(string(statistics), &used)
		}
		return used, err
	}
	return 0, fmt.Errorf("process %d has no thread named %q", pid, threadName)
}
