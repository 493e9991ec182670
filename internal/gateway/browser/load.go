package browser

import (
	"math"
	"time"
)

const (
	loadSampleInterval = 250 * time.Millisecond
	// sampleWeight is that of the newest sample in the average. One collection or stall then makes no gateway busy.
	sampleWeight = 0.2
	// A gateway is busy from busyUtilization until it is below recoveredUtilization.
	busyUtilization      = 0.7
	recoveredUtilization = 0.6
	// While its utilization is above busyUtilization, one in sheddingDivisor pages is asked to move at each sample.
	sheddingDivisor = 100
)

// Utilization returns the average share of the time for which the gateway's busiest event loop is busy.
func (g *Gateway) Utilization() float64 { return math.Float64frombits(g.utilizationBits.Load()) }

func (g *Gateway) sampleLoad() { g.applyLoadSample(g.loops.sampleUtilization()) }

// applyLoadSample asks pages to move, or to stay after all. A page leaves only once another gateway serves it.
func (g *Gateway) applyLoadSample(sample float64) {
	utilization := g.Utilization() + sampleWeight*(sample-g.Utilization())
	g.utilizationBits.Store(math.Float64bits(utilization))
	if utilization < recoveredUtilization && g.isBusy.Swap(false) {
		for _, s := range g.listSessions() {
			s.reportBusy(false)
		}
	} else if utilization >= busyUtilization {
		g.isBusy.Store(true)
		sessions := g.listSessions()
		for _, s := range sessions[:(len(sessions)+sheddingDivisor-1)/sheddingDivisor] {
			s.reportBusy(true)
		}
	}
}

func (s *session) reportBusy(isBusy bool) {
	if s.page.version == protocolVersion && s.isAskedToMove.Swap(isBusy) != isBusy {
		s.page.sendMessage(gatewayMessage{"type": "busy", "isBusy": isBusy})
	}
}
