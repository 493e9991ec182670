package overlay

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// The local wall clock is used while it is within maxClockDeviation of the median.
	maxClockDeviation = time.Second
	// A peer's clock counts for clockSampleLifetime after its latest ping, so that it also corrects a server that is cut off.
	clockSampleLifetime = 10 * time.Minute
	// Two clocks cannot show which is wrong.
	minPeerClockCount   = 2
	maxClockPeriodCount = 16
	// Another server can date a burst up to clockPeriodMargin outside the period that this one has observed.
	clockPeriodMargin = heartbeatInterval + maxClockDeviation
	// An event can be reported, and so dated, up to ambiguityMargin after it, on the other side of a step.
	ambiguityMargin = time.Minute
)

// peerClocks has the wall clocks of the peers, each as its offset from the local monotonic clock.
type peerClocks struct {
	clockSamples map[wire.ID]clockSample
	// sortedOffsets is valid until sortedUntil.
	sortedOffsets []time.Duration
	sortedUntil   clock.Time
	// clockPeriods has the latest periods between steps of GetRingTime, oldest first.
	clockPeriods []clockPeriod
	// earlierCorrections has those of earlier runs. onClockStep may be nil.
	earlierCorrections []ClockCorrection
	onClockStep        func()
	expiryClock        expiryClock
}

// ClockCorrection says that GetRingTime has stepped forward by StepMs since it showed the Unix milliseconds from FirstMs to LastMs.
// A StepMs of zero says only that those dates surround a step.
type ClockCorrection struct{ FirstMs, LastMs, StepMs int64 }

type clockPeriod struct {
	offset time.Duration
	// firstReadAt and lastReadAt are the calls of GetRingTime that found offset.
	firstReadAt, lastReadAt clock.Time
}

type clockSample struct {
	offset     time.Duration
	receivedAt clock.Time
}

// GetRingTime returns the local wall clock, or the median of the servers' clocks if the local one deviates from it.
// Dates that several servers compare come from it, so that a minority of wrong clocks changes no answer.
func (o *Overlay) GetRingTime() time.Time {
	ringTime, now := o.computeRingTime(), o.env.Scheduler.Now()
	offset, last := time.Duration(ringTime.UnixNano()-int64(now)), len(o.clockPeriods)-1
	if last >= 0 && (offset-o.clockPeriods[last].offset).Abs() <= maxClockDeviation {
		o.clockPeriods[last].offset, o.clockPeriods[last].lastReadAt = offset, now
	} else {
		o.clockPeriods = append(o.clockPeriods[max(last+2-maxClockPeriodCount, 0):], clockPeriod{offset, now, now})
		if o.onClockStep != nil && last >= 0 {
			o.env.Scheduler.AfterFunc(0, o.onClockStep)
		}
	}
	return ringTime
}

// MeasureAge returns the time since GetRingTime last showed date, even if it has stepped since.
func (o *Overlay) MeasureAge(date time.Time) time.Duration {
	ringTime := o.GetRingTime()
	for _, period := range slices.Backward(o.clockPeriods) {
		shownAt := clock.Time(date.UnixNano()).Add(-period.offset)
		if period.firstReadAt.Add(-clockPeriodMargin) <= shownAt && shownAt <= period.lastReadAt.Add(clockPeriodMargin) {
			return o.env.Scheduler.Since(shownAt)
		}
	}
	for _, correction := range slices.Backward(o.earlierCorrections) {
		if correction.StepMs != 0 && correction.FirstMs <= date.UnixMilli() && date.UnixMilli() <= correction.LastMs {
			return ringTime.Sub(date) - time.Duration(correction.StepMs)*time.Millisecond
		}
	}
	return ringTime.Sub(date)
}

// ListClockCorrections returns what MeasureAge and ListAmbiguousDates need in a later run, oldest first.
func (o *Overlay) ListClockCorrections() []ClockCorrection {
	corrections := slices.Clone(o.earlierCorrections)
	for index, period := range o.clockPeriods {
		if index > 0 {
			corrections = append(corrections, describeStep(o.clockPeriods[index-1], period))
		}
		if step := o.clockPeriods[len(o.clockPeriods)-1].offset - period.offset; step > maxClockDeviation {
			corrections = append(corrections, ClockCorrection{
				FirstMs: time.Duration(period.firstReadAt.Add(period.offset - clockPeriodMargin)).Milliseconds(),
				LastMs:  time.Duration(period.lastReadAt.Add(period.offset + clockPeriodMargin)).Milliseconds(),
				StepMs:  step.Milliseconds(),
			})
		}
	}
	return corrections[max(len(corrections)-4*maxClockPeriodCount, 0):]
}

func describeStep(before, after clockPeriod) ClockCorrection {
	last, first := time.Duration(before.lastReadAt.Add(before.offset)), time.Duration(after.firstReadAt.Add(after.offset))
	return ClockCorrection{
		FirstMs: (min(last, first) - ambiguityMargin).Milliseconds(),
		LastMs:  (max(last, first) + ambiguityMargin).Milliseconds(),
	}
}

// ListAmbiguousDates returns the dates around each step of GetRingTime, which do not show the order of events.
// It adds those between the two middle clocks if they differ, since each half of the servers then keeps its own time.
func (o *Overlay) ListAmbiguousDates() (intervals []*wire.DateInterval) {
	o.GetRingTime() // It notices a step.
	corrections := o.ListClockCorrections()
	if lower, upper := o.findMiddleClocks(); upper.offset-lower.offset > maxClockDeviation {
		corrections = append(corrections, describeStep(lower, upper))
	}
	for _, correction := range corrections {
		if correction.StepMs == 0 {
			intervals = append(intervals, &wire.DateInterval{FirstMs: correction.FirstMs, LastMs: correction.LastMs})
		}
	}
	return intervals
}

// findMiddleClocks returns the two middle wall clocks of the peers and this server, as read now. They are the same one
// if the number of clocks is odd.
func (o *Overlay) findMiddleClocks() (lower, upper clockPeriod) {
	now := o.env.Scheduler.Now()
	offsets := append(slices.Clone(o.listClockOffsets()), time.Duration(o.env.WallClock().UnixNano()-int64(now)))
	slices.Sort(offsets)
	return clockPeriod{offsets[(len(offsets)-1)/2], now, now}, clockPeriod{offsets[len(offsets)/2], now, now}
}

// ResumeClockCorrections takes an earlier run's result of ListClockCorrections. onStep runs whenever that result may have changed.
func (o *Overlay) ResumeClockCorrections(corrections []ClockCorrection, onStep func()) {
	o.earlierCorrections, o.onClockStep = corrections, onStep
}

func (o *Overlay) computeRingTime() time.Time {
	local, now, offsets := o.env.WallClock(), o.env.Scheduler.Now(), o.listClockOffsets()
	if len(offsets) < minPeerClockCount {
		return local
	}
	// The median of the peers and this server is the local offset, limited to the middle of theirs.
	ownOffset := time.Duration(local.UnixNano() - int64(now))
	median := min(max(ownOffset, offsets[len(offsets)/2-1]), offsets[(len(offsets)+1)/2])
	if (median - ownOffset).Abs() <= maxClockDeviation {
		return local
	}
	return local.Add(median - ownOffset)
}

func (o *Overlay) listClockOffsets() []time.Duration {
	if now := o.env.Scheduler.Now(); now >= o.sortedUntil {
		o.sortedOffsets, o.sortedUntil = o.sortedOffsets[:0], now.Add(heartbeatInterval)
		for peer, sample := range o.clockSamples {
			if now.Sub(sample.receivedAt) > clockSampleLifetime {
				delete(o.clockSamples, peer)
			} else {
				o.sortedOffsets = append(o.sortedOffsets, sample.offset)
			}
		}
		slices.Sort(o.sortedOffsets)
	}
	return o.sortedOffsets
}

// observePeerClock does not depend on how long ping took, which may have waited during a pause.
func (o *Overlay) observePeerClock(session *transport.Session, ping *wire.OverlayPing) {
	sentAt, uncertainty := session.ConvertPeerTime(clock.Time(time.Duration(ping.MonotonicMs) * time.Millisecond))
	if ping.WallClockMs == 0 || uncertainty > maxClockDeviation/2 {
		return
	}
	offset := time.Duration(ping.WallClockMs)*time.Millisecond - time.Duration(sentAt)
	if previous, isKnown := o.clockSamples[session.Peer().ID]; (offset - previous.offset).Abs() > maxClockDeviation/2 {
		if o.sortedUntil = 0; isKnown {
			o.raiseAlert(alertDuration) // With sparse heartbeats, the medians would step up to sparseInterval apart.
		}
	}
	if o.clockSamples == nil {
		o.clockSamples = map[wire.ID]clockSample{}
	}
	o.clockSamples[session.Peer().ID] = clockSample{offset, o.env.Scheduler.Now()}
	o.GetRingTime() // An idle server must also update clockPeriods.
	o.startExpiryClock()
}
