// Package clock provides the monotonic time and the timers of the deterministic protocol code.
package clock

import (
	"math"
	"time"
)

// Time is a reading of one node's monotonic clock, in nanoseconds from an arbitrary origin.
// Readings are positive, so zero can mean "unset". Readings of different nodes are not comparable.
type Time int64

// Never is later than every clock reading.
const Never Time = math.MaxInt64

// MaxRateErrorPPM is the assumed bound on the rate error of each monotonic clock, in parts per million.
const MaxRateErrorPPM = 200

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// MaxDrift bounds how far two clocks can diverge while either of them measures interval.
func MaxDrift(interval time.Duration) time.Duration {
	return interval.Abs()/(1_000_000/(2*MaxRateErrorPPM)-1) + 1
}
