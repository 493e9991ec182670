package client

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
)

// Time is a reading of the clock of Now, in nanoseconds from an arbitrary origin.
type Time int64

// Now reads the monotonic clock on which leases and frames expire. It counts suspend time.
func Now() Time { return Time(eventloop.Now()) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Timer is a reusable one-shot timer that belongs to the goroutine of a Loop.
type Timer struct {
	timer *clock.Timer
}

// ResetAt arms the timer for deadline, in place of any earlier deadline.
func (t *Timer) ResetAt(deadline Time) { t.timer.ResetAt(clock.Time(deadline)) }

// ResetAfter arms the timer for delay from now, in place of any earlier deadline.
func (t *Timer) ResetAfter(delay time.Duration) { t.timer.ResetAfter(delay) }

// Stop disarms the timer.
func (t *Timer) Stop() { t.timer.Stop() }

// IsArmed reports whether the timer will fire.
func (t *Timer) IsArmed() bool { return t.timer.IsArmed() }
