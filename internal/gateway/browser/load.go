package browser

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/machine"
)

const (
	loadSampleInterval = 250 * time.Millisecond
	// sampleWeight is that of the newest sample in the average. One collection or stall then makes no gateway busy.
	sampleWeight = 0.2
	// A gateway is busy from busyUtilization until it is below recoveredUtilization.
	busyUtilization      = 0.6
	recoveredUtilization = 0.5
	// While its utilization is above busyUtilization, one in sheddingDivisor pages is asked to move at each sample.
	sheddingDivisor = 100
	// At most one in maxMovingDivisor is trying to, because each attempt costs a server a TLS handshake.
	maxMovingDivisor = 20
	// reserveShare of the gateway's utilization is kept free for what comes in bursts: collecting its large heap,
	// and the standbys that start to listen when audio is late.
	reserveShare = 0.5
	// If all handsets are pages, a datagram costs relativePageCost times as much, and the gateway's loops take at
	// least minLoopShare of the process's time.
	relativePageCost = 4
	minLoopShare     = 0.35
)

// Utilization returns the average share of the time for which the gateway's busiest event loop is busy.
func (g *Gateway) Utilization() float64 { return math.Float64frombits(g.utilizationBits.Load()) }

// AddLoad returns the load of the server with this gateway, given that of its node and process.
func (g *Gateway) AddLoad(load machine.Load) machine.Load {
	sample := g.getLatestSample()
	if sample == 0 {
		return load
	}
	pageShare := min(sample/max(load.Utilization, sample)/minLoopShare, 1)
	load.NominalDatagramRate /= 1 + (relativePageCost-1)*pageShare
	reserve := reserveShare * min(sample, load.Utilization) // Idle cores are a reserve already.
	load.Utilization = min(max(load.Utilization+reserve, sample), 1)
	return load
}

func (g *Gateway) getLatestSample() float64 { return math.Float64frombits(g.sampleBits.Load()) }

func (g *Gateway) isSaturated() bool { return g.getLatestSample() >= busyUtilization }

func (g *Gateway) sampleLoad() { g.applyLoadSample(g.loops.sampleUtilization()) }

// applyLoadSample asks pages to move, or to stay after all. A page leaves only once another gateway serves it.
func (g *Gateway) applyLoadSample(sample float64) {
	g.sampleBits.Store(math.Float64bits(sample))
	utilization := g.Utilization() + sampleWeight*(sample-g.Utilization())
	g.utilizationBits.Store(math.Float64bits(utilization))
	if utilization < recoveredUtilization && g.isBusy.Swap(false) {
		for _, s := range g.listSessions() {
			s.reportBusy(false)
		}
	} else if utilization >= busyUtilization {
		g.isBusy.Store(true)
		shedSessions(g.listSessions())
	}
}

func shedSessions(sessions []*session) {
	totalCount := len(sessions)
	staying := slices.DeleteFunc(sessions, func(s *session) bool { return s.isAskedToMove.Load() })
	if totalCount-len(staying) > totalCount/maxMovingDivisor {
		return
	}
	for _, s := range staying[:(len(staying)+sheddingDivisor-1)/sheddingDivisor] {
		s.reportBusy(true)
	}
}

func (s *session) reportBusy(isBusy bool) {
	if s.page.version == protocolVersion && s.isAskedToMove.Swap(isBusy) != isBusy {
		s.page.sendMessage(gatewayMessage{"type": "busy", "isBusy": isBusy})
	}
}
