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
	// longTrainDuration bounds the queue that a train builds, since its length follows the known rate.
	// A busy link gets the shortest train that can refute its limit.
	longTrainDuration  = 60 * time.Millisecond
	shortTrainDuration = 20 * time.Millisecond
	minTrainLength     = 32
	maxTrainLength     = 8192
	initialRate        = minTrainLength * float64(time.Second) / float64(longTrainDuration)
	// timingError is by how much coalesced wake-ups at both ends usually delay an echo.
	timingError = 10 * time.Millisecond
	// A train whose echo is trainTimeout late has overflowed the link's queue.
	trainTimeout = 4 * longTrainDuration
	// After eagerTrainCount trains without a gain, the interval doubles up to maxTrainInterval.
	eagerTrainCount  = 6
	minTrainInterval = 2 * time.Second
	maxTrainInterval = 10 * time.Minute
	// retestInterval follows a congestion, and applies while the limit makes the server shed its listeners. If it has
	// to keep them, each train delays their frames, and busyRetestInterval applies.
	retestInterval     = 2 * time.Second
	busyRetestInterval = 5 * time.Second
	// Jitter makes trains late too. While a limit is doubtful, a train is repeated only after
	// minPromptEchoCount consecutive echoes without a train were on time.
	minPromptEchoCount = 6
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
	limit    *linkLimit

	// trainCount counts the trains since the latest gain.
	trainCount      int
	nextAttemptAt   clock.Time
	trainPeers      []*transport.Session
	plannedDuration time.Duration
	promptEchoCount int
	// overflowLength is that of the latest train that was lost, until a limit or a train of that length explains it.
	overflowLength int
	// callRate is the datagram rate if every session carries one stream.
	callRate float64

	// Without a queue, peer's echo of marker arrives at echoDueAt. trainLength datagrams preceded it.
	peer        *transport.Session
	marker      byte
	trainLength int
	echoDueAt   clock.Time
	// trainTimer is armed while the echo of a train is awaited.
	trainTimer *clock.Timer
}

func newLinkProbe(env machine.Environment, endpoint *transport.Endpoint, limit *linkLimit) *linkProbe {
	p := &linkProbe{env: env, endpoint: endpoint, limit: limit}
	limit.rate, p.trainTimer = initialRate, env.Scheduler.NewTimer(p.addOverflow)
	endpoint.Handle(wire.KindTrainMarker, transport.FromServers, func(session *transport.Session, marker []byte) {
		session.Send(wire.KindTrainEcho, marker[:min(len(marker), 1)])
	})
	endpoint.Handle(wire.KindTrainEcho, transport.FromServers, p.handleEcho)
	return p
}

// endBackoff brings the next attempt forward while the limit restricts calls, so that a false one ends soon.
func (p *linkProbe) endBackoff(interval time.Duration) {
	if now := p.env.Scheduler.Now(); p.nextAttemptAt.Sub(now) > 2*interval {
		p.nextAttemptAt = now.Add(p.env.AddJitter(interval))
	}
}

func (p *linkProbe) isAttemptDue() bool {
	return !p.trainTimer.IsArmed() && p.env.Scheduler.Now() >= max(p.nextAttemptAt, p.limit.testableAt)
}

// startAttempt asks one of peers, which must not be empty, for the echoes.
func (p *linkProbe) startAttempt(peers []*transport.Session, isBusy bool) {
	index := p.env.Random.IntN(len(peers))
	p.peer, p.trainPeers, p.plannedDuration = peers[index], peers, longTrainDuration
	if len(peers) > 1 { // The marker must not also wait for the train in the peer's link.
		p.trainPeers = slices.Delete(peers, index, index+1)
	}
	if isBusy {
		p.plannedDuration = shortTrainDuration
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
	case p.trainTimer.IsArmed():
		p.trainTimer.Stop()
		p.addResult(lateness)
	case p.trainLength > 0:
	case lateness > 2*timingError:
		p.promptEchoCount = 0
	default:
		if p.promptEchoCount++; p.promptEchoCount < minPromptEchoCount && p.limit.isDoubtful(p.callRate) {
			return
		}
		p.scheduleNextAttempt()
		p.sendTrain(min(int(p.limit.rate*p.plannedDuration.Seconds()), maxTrainLength))
		p.echoDueAt = p.echoDueAt.Add(min(lateness, 0)) // An early echo shows a shorter round trip.
		p.trainTimer.ResetAt(p.echoDueAt.Add(trainTimeout))
	}
}

func (p *linkProbe) scheduleNextAttempt() {
	p.trainCount++
	var interval time.Duration
	if p.trainCount >= eagerTrainCount || p.plannedDuration == shortTrainDuration {
		interval = p.env.ComputeBackoff(minTrainInterval, maxTrainInterval, p.trainCount-eagerTrainCount)
	}
	p.nextAttemptAt = p.env.Scheduler.Now().Add(interval)
	p.limit.expiresAt = p.nextAttemptAt.Add(limitDuration)
}

func (p *linkProbe) addResult(lateness time.Duration) {
	isGain, wasConclusive := false, p.limit.isConclusive()
	if p.plannedDuration == longTrainDuration {
		isGain = p.limit.addLongTrain(p.trainLength, lateness)
	} else {
		isGain = p.limit.addShortTrain(lateness)
	}
	if wasConclusive || p.trainLength >= p.overflowLength {
		p.overflowLength = 0
	}
	// On a link that drops without a queue, gains and overflows would alternate without end.
	if isGain && p.overflowLength == 0 {
		p.trainCount, p.nextAttemptAt = 0, 0
	}
	if isGain && wasConclusive {
		p.limit.raisedAt = p.env.Scheduler.Now()
	}
}

// addOverflow halves a rate that is no limit yet. It may be too high for the link, as after a train behind a
// draining queue, and every further train would then be lost too.
func (p *linkProbe) addOverflow() {
	if p.limit.isConclusive() {
		return
	}
	if p.overflowLength == 0 {
		p.trainCount, p.nextAttemptAt = 0, 0
	}
	p.overflowLength, p.limit.rate = p.trainLength, max(p.limit.rate/2, initialRate)
}
