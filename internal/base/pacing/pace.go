// Package pacing gives the work for which no call waits, such as handshakes, the processor time that calls leave.
//
// Each kind of that work slows down as clock.Scheduler.ContentionDelay grows. All servers on the same cores observe
// that delay, so the order of precedence holds between goroutines, threads and processes, without their cooperation.
package pacing

import (
	"math"
	"time"
)

// MaxFreeDelay is the contention delay up to which no work slows down.
const MaxFreeDelay = 1200 * time.Microsecond

// Priority is the contention delay at which a kind of work is slowest. Work of a higher priority thus displaces that
// of a lower one. Calls do not slow down. journal/priority.md compares other values.
type Priority time.Duration

const (
	// PriorityRedundancy is for work that only adds a further path, or a better one.
	PriorityRedundancy = Priority(2400 * time.Microsecond)
	// PriorityService is for work without which a handset may have no service.
	PriorityService = Priority(3600 * time.Microsecond)
)

// Pace describes one kind of work.
type Pace struct {
	Priority Priority
	// MinInterval separates two steps without contention, and must be positive. MaxInterval applies under any
	// contention, so the work never stops.
	MinInterval, MaxInterval time.Duration
}

// ComputeInterval returns the time that must separate two steps. It grows exponentially with contentionDelay, because
// the rate that the cores permit varies by orders of magnitude between hosts.
func (p Pace) ComputeInterval(contentionDelay time.Duration) time.Duration {
	switch {
	case contentionDelay <= MaxFreeDelay:
		return p.MinInterval
	case contentionDelay >= time.Duration(p.Priority):
		return p.MaxInterval
	}
	exponent := float64(contentionDelay-MaxFreeDelay) / float64(time.Duration(p.Priority)-MaxFreeDelay)
	interval := time.Duration(float64(p.MinInterval) * math.Pow(float64(p.MaxInterval)/float64(p.MinInterval), exponent))
	return interval.Round(time.Microsecond) // The last bits of math.Pow differ between architectures.
}
