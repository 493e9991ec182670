package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A reading whose wall clock has moved by more than maxClockSkew against its monotonic clock follows a suspend, a
	// step or a preemption. A shorter suspend, or one that a step cancels, is noticed after anchorLifetime.
	maxClockSkew   = 20 * time.Microsecond
	anchorLifetime = 100 * time.Millisecond
	// maxAnchorAttemptCount bounds the attempts to read all clocks within maxClockSkew.
	maxAnchorAttemptCount = 16
)

// bootClock derives the clock that counts suspend time from the two of package time, which need no system call. A
// suspend advances it and the wall clock alike, and nothing else changes its offset from the monotonic clock.
// It is safe for concurrent use.
type bootClock struct {
	readRuntimeClocks func() (monotonic, wall time.Duration)
	readBootTime      func() time.Duration
	anchor            atomic.Pointer[clockAnchor]
	mutex             sync.Mutex
}

// clockAnchor has the offsets of the other clocks from the monotonic one.
type clockAnchor struct {
	// bootOffset is a lower bound, and never falls.
	bootOffset, wallOffset time.Duration
	expiresAt              time.Duration
}

func (c *bootClock) readTime() time.Duration {
	monotonic, wall := c.readRuntimeClocks()
	if monotonic < 0 { // Package testing/synctest has replaced the clocks.
		return c.readBootTime()
	}
	anchor := c.anchor.Load()
	if anchor != nil && monotonic < anchor.expiresAt && (wall-monotonic-anchor.wallOffset).Abs() <= maxClockSkew {
		return monotonic + anchor.bootOffset
	}
	return c.renewAnchor()
}

func (c *bootClock) renewAnchor() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for attemptCount := 1; ; attemptCount++ {
		// wallOffset precedes the system call, so that a suspend after that call causes another renewal.
		start, wall := c.readRuntimeClocks()
		bootTime := c.readBootTime()
		end, _ := c.readRuntimeClocks()
		anchor := &clockAnchor{bootOffset: bootTime - end, wallOffset: wall - start, expiresAt: end + anchorLifetime}
		if end-start > maxClockSkew && attemptCount < maxAnchorAttemptCount {
			continue
		}
		if previous := c.anchor.Load(); previous != nil {
			anchor.bootOffset = max(anchor.bootOffset, previous.bootOffset)
		}
		c.anchor.Store(anchor)
		return end + anchor.bootOffset
	}
}
