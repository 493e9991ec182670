package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// maxAssumedAge leaves a batch the time of one frame for jitter.
const maxAssumedAge = subscription.PlayoutDeadline - wire.FrameDuration

// ageLimiter keeps an assumed bias, which no measurement supports, from making a whole burst late. It removes only
// as much of that bias as the burst's fastest batch needs, so delayed and repaired frames keep the rest.
type ageLimiter struct {
	token uint64
	// minAge is the least age on arrival of any frame of token, including the bias.
	minAge time.Duration
}

// limitAge moves the capture times of batch later, by at most assumedBias.
func (l *ageLimiter) limitAge(now clock.Time, batch *wire.FrameBatch, assumedBias time.Duration) {
	if len(batch.Frames) == 0 {
		return
	}
	age := now.Sub(batch.Frames[len(batch.Frames)-1].Capture)
	if batch.Token > l.token && batch.Flags&wire.BatchIsRepair == 0 {
		l.token, l.minAge = batch.Token, age
	}
	if batch.Token != l.token {
		return
	}
	l.minAge = min(l.minAge, age)
	excess := l.minAge + subscription.GetBatchingDelay(batch.FramesPerDatagram) - maxAssumedAge
	if correction := min(excess, assumedBias); correction > 0 {
		for index := range batch.Frames {
			batch.Frames[index].Capture = batch.Frames[index].Capture.Add(correction)
		}
	}
}
