package admission

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// trainDuration bounds the queue that a train builds, since its length follows the proven rate.
	// A busy link gets the shortest train that can disprove its limit.
	trainDuration     = 60 * time.Millisecond
	busyTrainDuration = 20 * time.Millisecond
	minTrainLength    = 128
	maxTrainLength    = 8192
	// timingError is by how much coalesced wake-ups at both ends usually delay an echo.
	timingError = 10 * time.Millisecond
	// The proven rate is the link's limit once conclusiveTrainCount trains have not raised it by minGain.
	conclusiveTrainCount = 3
	minGain              = 1.25
	// After eagerTrainCount trains without that gain, the interval doubles up to maxTrainInterval.
	eagerTrainCount  = 6
	minTrainInterval = 2 * time.Second
	maxTrainInterval = 10 * time.Minute
)

// linkProbe measures the packet rate of the server's link before calls need it. Congestion would show
// a limit only after too many bursts had been admitted, and those last for seconds.
//
// It sends another server a marker to echo. If the echo shows an idle path, a train of empty datagrams
// and a second marker follow. The train's length over the lateness of the second echo is a rate that
// the link has certainly carried.
type linkProbe struct {
	env      machine.Environment
	endpoint *transport.Endpoint

	provenRate float64
	// trainCount counts the trains since the latest gain, and resultCount those that arrived late.
	trainCount, resultCount int
	nextAttemptAt           clock.Time
	trainPeers              []*transport.Session
	plannedDuration         time.Duration

	// Without a queue, peer's echo of marker arrives at echoDueAt. trainLength datagrams preceded it.
	peer        *transport.Session
	marker      byte
	trainLength int
	echoDueAt   clock.Time
}

func newLinkProbe(env machine.Environment, endpoint *transport.Endpoint) *linkProbe {
	p := &linkProbe{env: env, endpoint: endpoint, provenRate: minTrainLength / trainDuration.Seconds()}
	endpoint.Handle(wire.KindTrainMarker, transport.FromServers, func(session *transport.Session, marker []byte) {
		session.Send(wire.KindTrainEcho, marker[:min(len(marker), 1)])
	})
	endpoint.Handle(wire.KindTrainEcho, transport.FromServers, p.handleEcho)
	return p
}

// getLimit returns the link's limit, or zero if none is known below neededRate.
func (p *linkProbe) getLimit(neededRate float64) float64 {
	if p.resultCount < conclusiveTrainCount || p.provenRate >= neededRate {
		return 0
	}
	return p.provenRate
}

func (p *linkProbe) recordCarriedRate(rate float64) { p.provenRate = max(p.provenRate, rate) }

// isAttemptDue is false for a busy link with a confirmed limit, which even a short train can fill.
func (p *linkProbe) isAttemptDue(neededRate float64, isBusy bool) bool {
	isSafe := !isBusy || p.resultCount <= conclusiveTrainCount
	return isSafe && p.provenRate < neededRate && p.env.Scheduler.Now() >= p.nextAttemptAt
}

// startAttempt asks one of peers, which must not be empty, for the echoes.
func (p *linkProbe) startAttempt(peers []*transport.Session, isBusy bool) {
	index := p.env.Random.IntN(len(peers))
	p.peer, p.trainPeers, p.plannedDuration = peers[index], peers, trainDuration
	if len(peers) > 1 { // The marker must not also wait for the train in the peer's link.
		p.trainPeers = slices.Delete(peers, index, index+1)
	}
	if isBusy {
		p.plannedDuration = busyTrainDuration
	}
	// The trains of servers that started together must not meet.
	p.env.Scheduler.AfterFunc(time.Duration(p.env.Random.Int64N(int64(sampleInterval/2))), func() { p.sendTrain(0) })
}

func (p *linkProbe) sendTrain(length int) {
	p.marker, p.trainLength, p.echoDueAt = p.marker+1, length, p.env.Scheduler.Now().Add(p.peer.MinRoundTripTime())
	for index := range length {
		p.endpoint.OpenPath(p.trainPeers[index%len(p.trainPeers)].RemoteAddress())
	}
	p.peer.Send(wire.KindTrainMarker, []byte{p.marker})
}

func (p *linkProbe) handleEcho(session *transport.Session, marker []byte) {
	lateness := p.env.Scheduler.Since(p.echoDueAt)
	switch {
	case session != p.peer || len(marker) != 1 || marker[0] != p.marker:
	case p.trainLength > 0:
		p.addResult(lateness)
	case lateness <= 2*timingError:
		if p.trainCount++; p.trainCount >= eagerTrainCount {
			interval := p.env.ComputeBackoff(minTrainInterval, maxTrainInterval, p.trainCount-eagerTrainCount)
			p.nextAttemptAt = p.env.Scheduler.Now().Add(interval)
		}
		p.sendTrain(min(int(p.provenRate*p.plannedDuration.Seconds()), maxTrainLength))
		p.echoDueAt = p.echoDueAt.Add(min(lateness, 0)) // An early echo shows a shorter round trip.
	}
}

func (p *linkProbe) addResult(lateness time.Duration) {
	rate := float64(p.trainLength) / max(lateness, timingError).Seconds()
	if rate >= minGain*p.provenRate {
		p.trainCount, p.resultCount, p.nextAttemptAt = 0, 0, 0
	} else if lateness > trainDuration/2 && p.plannedDuration == trainDuration {
		p.resultCount++
	}
	p.recordCarriedRate(rate)
}
