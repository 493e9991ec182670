//go:build !linux

package harness

import (
	"errors"
	"time"
)

var errNotLinux = errors.New("CPU affinity and per-thread CPU time require Linux")

// ListAllowedCores fails on this platform, which ends the benchmark before it starts a server.
func ListAllowedCores() ([]int, error) { return nil, errNotLinux }

// PinProcess fails on this platform.
func PinProcess(int, []int) error { return errNotLinux }

// ReadNamedThreadCPU fails on this platform.
func ReadNamedThreadCPU(int, string) (time.Duration, error) { return 0, errNotLinux }

// ReadCurrentThreadCPU returns zero on this platform.
func ReadCurrentThreadCPU() time.Duration { return 0 }
