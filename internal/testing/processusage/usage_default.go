//go:build !linux

package processusage

import (
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// Read returns the usage of the process with the given ID. CPUTime has a resolution of 10 ms.
func Read(processID int) (Usage, error) {
	output, err := exec.Command("ps", "-o", "rss=,time=", "-p", strconv.Itoa(processID)).Output()
	if err != nil {
		return Usage{}, fmt.Errorf("run ps for process %d: %w", processID, err)
	}
	var residentKiB int64
	var minutes, seconds float64
	if _, err := fmt.Sscanf(string(output), "%d %f:%f", &residentKiB, &minutes, &seconds); err != nil {
		return Usage{}, fmt.Errorf("parse ps output %q: %w", output, err)
	}
	return Usage{
		CPUTime: time.Duration((minutes*60 + seconds) * float64(time.Second)), ResidentBytes: residentKiB << 10,
	}, nil
}
