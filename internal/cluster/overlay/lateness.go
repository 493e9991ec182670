package overlay

import (
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// toleratedLateness is what the fixed timeouts between servers allow for.
	toleratedLateness = 2 * probeInterval
	// From minLateness, one pause takes the estimate no further than toleratedLateness, even if it spans two ticks.
	minLateness = toleratedLateness / 4
	maxLateness = 4 * time.Second
	// latenessDecay applies per tick, and halves the estimate in about 4 s.
	latenessDecay = 0.96
)

// latenessEstimator follows the recurring lateness of this server's ticks and of its peers' answers. As in Lifeguard,
// it is evidence against the observer: such lateness shows an overload, which verdicts, elections and retries would
// prolong. The estimate at most doubles per tick, and never twice in a row for one peer, so neither a single pause
// nor a single slow peer delays the detection of a crash (journal/stability.md).
type latenessEstimator struct {
	estimate time.Duration
	// peak is the largest sample of the current tick, and peakSource its peer, or zero for this server.
	peak       time.Duration
	peakSource wire.ID
	// raisedBy is the source of the latest increase.
	raisedBy wire.ID
}

func (e *latenessEstimator) addSample(source wire.ID, lateness time.Duration) {
	if lateness > e.peak && (source.IsZero() || source != e.raisedBy) {
		e.peak, e.peakSource = lateness, source
	}
}

// endTick applies the samples since its previous call, and the lateness of the tick itself.
func (e *latenessEstimator) endTick(tickLateness time.Duration) {
	e.addSample(wire.ID{}, tickLateness)
	if e.estimate = max(time.Duration(float64(e.estimate)*latenessDecay), minLateness); e.peak > e.estimate {
		e.estimate, e.raisedBy = min(2*e.estimate, e.peak, maxLateness), e.peakSource
	}
	e.peak = 0
}

func (o *Overlay) updateLateness(tickLateness time.Duration) {
	o.lateness.endTick(tickLateness)
	o.tickLateness.endTick(tickLateness)
	o.endpoint.ReportLateness(o.GetStarvation())
}

// GetStarvation is GetExcessLateness while this server's own timers are late, and otherwise zero. A queue on a link
// also delays answers, but ends sooner than the requests that would wait for it.
func (o *Overlay) GetStarvation() time.Duration {
	if o.tickLateness.estimate <= probeInterval {
		return 0
	}
	return o.GetExcessLateness()
}

// IsOverloaded reports whether this server is so starved that the silence of a peer says nothing. It then declares no
// peer down and turns to no other, because every verdict and every new peer would add to the load of all.
func (o *Overlay) IsOverloaded() bool { return o.GetStarvation() >= maxLateness/2 }

// GetExcessLateness returns what a timeout between servers must add for an overload of this server or of its peers.
// It is zero without one.
func (o *Overlay) GetExcessLateness() time.Duration {
	return max(o.lateness.estimate-toleratedLateness, 0)
}
