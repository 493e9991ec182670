package admission

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// sampleInterval is a multiple of the period at which the handsets' refreshes arrive together.
	sampleInterval = 250 * time.Millisecond
	// sampleWeight is the weight of the newest sample in the moving averages.
	sampleWeight = 0.5
	// typicalBurstDuration is how long the rate at which bursts end lags behind that at which they start.
	typicalBurstDuration = 5 * time.Second
	// minNominalShare is the least share of the nominal rate that counts as capacity. A server that is
	// busy at a lower rate is busy with something else than calls, and refusing presses would not help.
	minNominalShare = 0.2
	// Large groups and garbage collection come in long steps, which delay frames enough to draw NACKs
	// well before the server saturates. Each sample with an iteration above maxIterationTime therefore
	// takes deratingStep off the capacity, up to maxDerating, and each other one returns half as much.
	maxIterationTime = 25 * time.Millisecond
	deratingStep     = 0.04
	maxDerating      = 0.3
	// headroomDuration is how long a server keeps capacity for a preferred burst that did not fit.
	headroomDuration = 10 * time.Second
)

// gauge estimates this server's load. Rates are datagrams per second, sent plus received.
type gauge struct {
	utilization, measuredRate float64
	// bulkRate is the part of measuredRate that is administration. It is no load, since refusing a press would not reduce it.
	bulkRate           float64
	capacity, derating float64
	// A reserved rate is in freshRate until the next sample, which is about when its burst starts. It
	// then fades from fadingRate as fast as the moving average takes it up.
	freshRate, fadingRate float64
	// endingRate estimates the rate of the bursts that end between two samples, which new ones replace.
	endingRate float64

	headroomRate  float64
	headroomUntil clock.Time
}

func (g *gauge) addSample(now clock.Time, sample machine.Load, datagramRate float64) {
	g.utilization += sampleWeight * (sample.Utilization - g.utilization)
	g.measuredRate += sampleWeight * (datagramRate - g.measuredRate)
	g.fadingRate = max(g.fadingRate*(1-sampleWeight)+g.freshRate-g.endingRate, 0)
	g.endingRate += (g.freshRate - g.endingRate) * sampleInterval.Seconds() / typicalBurstDuration.Seconds()
	g.freshRate = 0
	// Wake-ups dominate the time of an idle server, so its utilization understates its capacity.
	g.capacity = sample.NominalDatagramRate * max(1-g.utilization, minNominalShare)
	if g.utilization > 0 {
		g.capacity = max(g.capacity, g.measuredRate/g.utilization)
	}
	if sample.LongestIteration > maxIterationTime {
		g.derating = min(g.derating+deratingStep, maxDerating)
	} else {
		g.derating = max(g.derating-deratingStep/2, 0)
	}
	g.capacity *= 1 - g.derating
	if now >= g.headroomUntil {
		g.headroomRate = 0
	}
}

func (g *gauge) addBulkSample(datagramRate float64) {
	g.bulkRate += sampleWeight * (datagramRate - g.bulkRate)
}

func (g *gauge) reserveHeadroom(now clock.Time, datagramRate float64) {
	g.headroomRate, g.headroomUntil = max(g.headroomRate, datagramRate), now.Add(headroomDuration)
}

func (g *gauge) getLoadEstimate() loadEstimate {
	if g.capacity == 0 {
		return loadEstimate{}
	}
	return loadEstimate{
		load:     (max(g.measuredRate-g.bulkRate, 0) + g.freshRate + g.fadingRate) / g.capacity,
		capacity: g.capacity,
		startup:  g.freshRate / g.capacity,
		headroom: g.headroomRate / g.capacity,
	}
}
