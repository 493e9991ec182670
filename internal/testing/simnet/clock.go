package simnet

import (
	"time"

	"ringtalk/internal/base/clock"
)

const partsPerMillion = 1_000_000

// Now returns the reading of the host's monotonic clock.
func (h *Host) Now() clock.Time { return h.readClock(h.shard.now) }

// TrueTime is Network.Now for code that runs inside the host's machine.
func (h *Host) TrueTime() time.Duration { return h.shard.now }

// WallClock returns the host's date, which includes every StepWallClock.
func (h *Host) WallClock() time.Time { return startDate.Add(h.shard.now + h.wallClockOffset) }

// StepWallClock moves the host's wall clock by step. The monotonic clock is unaffected.
func (h *Host) StepWallClock(step time.Duration) { h.wallClockOffset += step }

func (h *Host) readClock(trueTime time.Duration) clock.Time {
	return h.clockOrigin.Add(trueTime + scaleDuration(trueTime, h.config.RateErrorPPM, partsPerMillion))
}

// convertDeadline returns a future true time at which the host's clock has just reached deadline.
func (h *Host) convertDeadline(deadline clock.Time) time.Duration {
	elapsed, rateError := deadline.Sub(h.clockOrigin), h.config.RateErrorPPM
	trueTime := max(elapsed-scaleDuration(elapsed, rateError, partsPerMillion+rateError), h.shard.now+1)
	for h.readClock(trueTime) < deadline { // Corrects a rounding error of at most 2 ns.
		trueTime++
	}
	return trueTime
}

// scaleDuration returns duration*numerator/denominator without intermediate overflow.
func scaleDuration(duration time.Duration, numerator, denominator int64) time.Duration {
	quotient, remainder := int64(duration)/denominator, int64(duration)%denominator
	return time.Duration(quotient*numerator + remainder*numerator/denominator)
}
