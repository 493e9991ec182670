package netem

import "time"

// Direction is a direction of a handset's link.
type Direction int

// The directions, as the handset sees them.
const (
	Uplink Direction = iota
	Downlink
)

// Schedule says when a link can pass datagrams. With a seed, it is a function of time alone: the
// traffic does not change it. The zero value can always pass them.
type Schedule struct {
	// OutageMean and OutageFraction are the arguments of NewOutages, for each direction.
	OutageMean     time.Duration
	OutageFraction float64
	// Traces is indexed by Direction. A direction without a trace has no limit.
	Traces [2]Trace
	// HasHolds means that Access.HoldUntil may be called.
	HasHolds bool
}

// IsLimited reports whether the schedule has outages, holds or a trace.
func (s Schedule) IsLimited() bool {
	hasOutages := s.OutageMean > 0 && s.OutageFraction > 0
	return hasOutages || s.HasHolds || s.Traces[Uplink] != nil || s.Traces[Downlink] != nil
}

// DRX describes discontinuous reception. The zero value is a radio that is always awake.
type DRX struct {
	// After Inactivity without a datagram, the downlink delivers only once per Cycle.
	Inactivity, Cycle time.Duration
}

// Radio applies a Schedule and DRX to both directions of one handset's link. Its times count from
// the start of the schedule; at negative times only DRX applies. It is not safe for concurrent use.
type Radio struct {
	traces      [2]Trace
	traceOffset time.Duration
	queues      [2]traceQueue
	outages     [2]*Outages

	drx      DRX
	drxPhase time.Duration
	// The radio is awake from wakeTime until drx.Inactivity after lastActivity.
	wakeTime, lastActivity time.Duration
}

// NewRadio returns a radio whose outages, offset in the traces and DRX phase are determined by seed.
func NewRadio(schedule Schedule, drx DRX, seed uint64) *Radio {
	random := newRandom(seed, seedStream)
	radio := &Radio{traces: schedule.Traces, drx: drx, wakeTime: -Never / 2, lastActivity: -Never / 2}
	for direction := range radio.outages {
		radio.outages[direction] = NewOutages(schedule.OutageMean, schedule.OutageFraction, random.Uint64())
	}
	period := max(schedule.Traces[Uplink].getPeriod(), schedule.Traces[Downlink].getPeriod())
	radio.traceOffset = time.Duration(random.Float64() * float64(period))
	radio.drxPhase = time.Duration(random.Float64() * float64(drx.Cycle))
	return radio
}

// Transmit returns how long a datagram of size bytes waits for the link, and whether it then
// passes. Successive values of now must not decrease.
func (r *Radio) Transmit(direction Direction, now time.Duration, size int) (wait time.Duration, isDelivered bool) {
	departure := r.wakeUp(direction, now)
	if departure < 0 {
		return departure - now, true
	}
	if trace := r.traces[direction]; trace != nil {
		departure = r.queues[direction].enqueue(trace, departure+r.traceOffset, size) - r.traceOffset
	}
	r.lastActivity = max(r.lastActivity, departure)
	r.outages[direction].FindNext(now) // No later datagram departs before now.
	return departure - now, departure < r.outages[direction].search(departure).Start
}

// wakeUp returns the time from which the radio is awake for a datagram that is ready at now.
func (r *Radio) wakeUp(direction Direction, now time.Duration) time.Duration {
	isAsleep := r.drx.Cycle > 0 && now-r.lastActivity > r.drx.Inactivity
	if direction == Uplink {
		r.wakeTime = now
	} else if isAsleep {
		r.wakeTime = now + ((r.drxPhase-now)%r.drx.Cycle+r.drx.Cycle)%r.drx.Cycle
	}
	awake := max(now, r.wakeTime)
	r.lastActivity = max(r.lastActivity, awake)
	return awake
}

// FindOpening returns the first time from at on at which direction can pass a datagram, whatever the
// traffic. The calls may come in any order, but must not be mixed with calls of Transmit.
func (r *Radio) FindOpening(direction Direction, at time.Duration) time.Duration {
	for trace := r.traces[direction]; at >= 0; {
		if trace != nil {
			at = trace.getTime(trace.findIndex(at+r.traceOffset)) - r.traceOffset
		}
		outage := r.outages[direction].search(at)
		if at < outage.Start {
			break
		}
		at = outage.End
	}
	return at
}
