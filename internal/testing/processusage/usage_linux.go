package processusage

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the usage of the process with the given ID.
func Read(processID int) (Usage, error) {
	// This is clock_getcpuclockid(3). The clock counts nanoseconds; /proc/PID/stat counts 10 ms ticks.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(^int32(processID)<<3|schedulerClock, &cpuTime); err != nil {
		return Usage{}, fmt.Errorf("read CPU clock of process %d: %w", processID, err)
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	if err != nil {
		return Usage{}, err
	}
	var totalPages, residentPages int64
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages); err != nil {
		return Usage{}, fmt.Errorf("parse statm of process %d: %w", processID, err)
	}
	return Usage{CPUTime: time.Duration(cpuTime.Nano()), ResidentBytes: residentPages * int64(os.Getpagesize())}, nil
}
