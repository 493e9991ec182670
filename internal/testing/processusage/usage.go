// Package processusage reads the CPU time and memory of a process from the operating system.
package processusage

import "time"

// Usage is a reading of one process.
type Usage struct {
	// CPUTime is the user plus system time of all threads since the process started.
	CPUTime time.Duration
	// ResidentBytes is the current resident set size.
	ResidentBytes int64
}
