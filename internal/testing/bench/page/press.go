package page

import (
	"bytes"
	"slices"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
)

// The constants of web/src/core/floor/press.ts and own_bursts.ts.
const (
	answerTimeout                          = 1900 * time.Millisecond
	resendWindow                           = 300 * time.Millisecond
	uploadDelay                            = 3 * time.Second
	confirmationMargin                     = 35 * time.Millisecond
	minBatchFrameCount, maxBatchFrameCount = 3, 5
	minCopyAge                             = 50 * time.Millisecond
	stallTimeout                           = time.Second
	sealDelay                              = 1100 * time.Millisecond
)

type pressPhase uint8

const (
	phaseRequesting pressPhase = iota
	phaseQueued
	phaseHolding
	phaseReleasing // The hold is over for the user, but no gateway has confirmed the release.
	phaseEnded
)

// press enforces the lease on the local clock, and can move between gateways.
type press struct {
	group                   *group
	request                 client.RequestID
	priority                client.Priority
	phase                   pressPhase
	token, declinedToken    uint64
	phaseStart, leaseExpiry client.Time
	ticket                  []byte
	payloads                [][]byte
	captureTimes            []client.Time
	// answeredAt is when the target last answered, or became the target.
	answeredAt                  client.Time
	confirmedCount, copiedCount int
	// forwardedCount is the previous confirmedCount.
	forwardedCount int
	// sealableAt is when every frame has expired that the target's own hold does not account for.
	sealableAt client.Time
	// routes has target and, until that answers, its predecessors.
	routes                  map[*connection]*route
	target, uploadedThrough *connection
}

type route struct {
	isGranted                   bool
	firstSequence, nextSequence int
}

func newPress(g *group, request client.RequestID, priority client.Priority) *press {
	return &press{
		group: g, request: request, priority: priority, phaseStart: client.Now(), routes: map[*connection]*route{},
	}
}

// isOpen is false for a nil press.
func (p *press) isOpen() bool { return p != nil && p.phase <= phaseHolding }

// moveTo opens the press on c, which may be nil, under the same request ID.
func (p *press) moveTo(c *connection) {
	if p.checkDeadlines(); p.phase == phaseEnded || c == nil || c == p.target {
		return
	}
	p.postponeSeal()
	if p.target, p.answeredAt = c, client.Now(); p.routes[c] == nil {
		p.openRoute(c)
	}
	p.sendPendingData()
}

func (p *press) openRoute(c *connection) {
	nextSequence := p.countFramesOlderThan(resendWindow)
	p.postponeSeal()
	p.routes[c] = &route{firstSequence: nextSequence, nextSequence: nextSequence}
	opening := message{
		"type": "press", "group": p.group.name, "request": p.request, "priority": p.priority,
		"nextSequence": nextSequence,
	}
	if p.declinedToken != 0 {
		opening["declinedToken"] = formatToken(p.declinedToken)
	}
	c.send(opening)
}

func (p *press) closeRoute(c *connection, messageType string) {
	closing := message{"type": messageType, "group": p.group.name}
	if messageType == "release" && c == p.target && client.Now() >= p.sealableAt {
		closing["sealedToken"] = formatToken(p.token)
	}
	c.send(closing)
	delete(p.routes, c)
}

func (p *press) sendFrame(payload []byte) error {
	if p.checkDeadlines(); p.phase != phaseHolding {
		return client.ErrNotHolder
	}
	p.payloads, p.captureTimes = append(p.payloads, bytes.Clone(payload)), append(p.captureTimes, client.Now())
	if len(p.payloads) == 1 {
		p.group.page.unstoredBursts = append(p.group.page.unstoredBursts, p)
	}
	p.sendPendingData()
	return nil
}

// sendPendingData sends the frames that each route lacks, and then any release.
func (p *press) sendPendingData() {
	for c, r := range p.routes {
		for ; r.nextSequence < len(p.payloads); r.nextSequence++ {
			p.transmitFrame(c, r.nextSequence, p.captureTimes[r.nextSequence])
		}
		if p.phase == phaseReleasing && c == p.target && (r.isGranted || r.firstSequence == len(p.payloads)) {
			c.send(message{"type": "release", "group": p.group.name})
		}
	}
}

func (p *press) postponeSeal() {
	if len(p.payloads) > 0 {
		p.sealableAt = client.Now().Add(sealDelay)
	}
}

func (p *press) transmitFrame(c *connection, sequence int, capturedAt client.Time) {
	if c != p.target || !p.routes[c].isGranted {
		p.postponeSeal()
	}
	c.sendData(websocket.MessageBinary, browser.Frame{
		Group: p.group.name, Token: p.token, Sequence: uint32(sequence),
		TimeMillis: c.convertToGateway(capturedAt), Payload: p.payloads[sequence],
	}.Append(nil))
}

// hasOverdueFrame reports whether a gateway should have confirmed another frame by now.
func (p *press) hasOverdueFrame() bool {
	batchFrameCount := min(max(p.confirmedCount-p.forwardedCount, minBatchFrameCount), maxBatchFrameCount)
	allowance := time.Duration(batchFrameCount)*client.FrameDuration + confirmationMargin
	return p.confirmedCount < len(p.payloads) &&
		p.group.page.invokedAt.Sub(p.captureTimes[p.confirmedCount]) > p.target.roundTripTime+allowance
}

// isStalled reports whether the target owes an answer or a renewal, as one that is cut off does.
func (p *press) isStalled() bool {
	isAnswerDue := p.phase == phaseRequesting || p.phase == phaseHolding
	return isAnswerDue && p.target != nil && p.group.page.invokedAt.Sub(p.answeredAt) > stallTimeout
}

// copyOverdueFrames sends the latest frames through standby, which may be nil, while a confirmation is overdue.
func (p *press) copyOverdueFrames(standby *connection) {
	if p.phase == phaseEnded || standby == nil || p.routes[standby] != nil || !p.hasOverdueFrame() {
		return
	}
	if p.target.isCongested || standby.isCongested {
		return
	}
	p.copiedCount = max(p.copiedCount, p.forwardedCount, p.countFramesOlderThan(resendWindow))
	for ; p.copiedCount < p.countFramesOlderThan(minCopyAge); p.copiedCount++ {
		capturedAt := p.captureTimes[p.copiedCount]
		if p.phase == phaseReleasing {
			capturedAt = min(capturedAt, p.phaseStart.Add(-minCopyAge))
		}
		p.transmitFrame(standby, p.copiedCount, capturedAt)
	}
}

func (p *press) countFramesOlderThan(age time.Duration) int {
	frameCount, _ := slices.BinarySearch(p.captureTimes, client.Now().Add(-age))
	return frameCount
}

func (p *press) release() {
	if p.isOpen() {
		p.finish(phaseReleasing, client.ReasonReleased)
		p.sendPendingData()
	}
}

func (p *press) end(reason client.Reason) {
	p.finish(phaseEnded, reason)
	for c := range p.routes {
		p.closeRoute(c, "release")
	}
}

// finish enters a phase after the hold, and reports the outcome of a press that was open.
func (p *press) finish(phase pressPhase, reason client.Reason) {
	previous := p.phase
	p.phase, p.phaseStart = phase, client.Now()
	switch {
	case previous == phaseHolding:
		p.group.emitEvent(client.Event{Type: client.EventFloorEnded, Reason: reason, FrameCount: len(p.payloads)})
	case previous < phaseHolding && reason == client.ReasonReleased:
		p.group.emitEvent(client.Event{Type: client.EventRefused, Reason: client.ReasonCancelled})
	case previous < phaseHolding:
		p.group.emitEvent(client.Event{Type: client.EventRefused, Reason: reason})
	}
}

func (p *press) checkDeadlines() {
	switch {
	case p.phase == phaseEnded:
	case p.token != 0 && client.Now() >= p.leaseExpiry:
		p.end(client.ReasonLeaseExpired)
	case (p.phase == phaseRequesting || p.phase == phaseReleasing) && client.Now().Sub(p.phaseStart) >= answerTimeout:
		p.end(client.ReasonNoQuorum)
	}
}

func (p *press) handleEvent(c *connection, event browser.EventFields) {
	if event.Type == browser.EventFramesConfirmed && event.Token == p.token && p.routes[c] != nil && event.FrameCount > p.confirmedCount {
		p.forwardedCount, p.confirmedCount = p.confirmedCount, event.FrameCount
	}
	isDeclined := event.LeaseExpiry != 0 && event.Token <= p.declinedToken
	if p.checkDeadlines(); p.routes[c] == nil || event.Request != p.request || isDeclined {
		return
	}
	if c == p.target {
		p.answeredAt = client.Now()
	}
	if event.LeaseExpiry != 0 {
		p.leaseExpiry = max(p.leaseExpiry, c.convertToLocal(event.LeaseExpiry))
		p.group.emitEvent(client.Event{Type: client.EventLeaseRenewed, Lease: p.leaseExpiry.Sub(client.Now())})
	}
	switch {
	case event.Type == client.EventGranted:
		p.routes[c].isGranted, p.ticket = true, event.Ticket
		p.handleGrant(event.Token)
	case event.Type == client.EventQueued && p.phase == phaseRequesting:
		p.phase = phaseQueued
		p.group.emitEvent(client.Event{Type: client.EventQueued})
	case event.Type == client.EventRefused || event.Type == client.EventFloorEnded:
		p.handleEnd(c, event.Reason, event.Token)
		return
	}
	for previous := range p.routes {
		if c == p.target && previous != c {
			p.closeRoute(previous, "abandon")
		}
	}
}

func (p *press) handleEnd(c *connection, reason client.Reason, token uint64) {
	switch {
	case c != p.target:
		p.closeRoute(c, "abandon")
	case reason == client.ReasonPreempted && p.phase < phaseHolding && token != 0:
		p.declinedToken = max(p.declinedToken, token)
		p.openRoute(c)
	case reason == client.ReasonNoQuorum && (p.phase == phaseQueued || p.phase == phaseHolding):
		p.openRoute(c)
	default:
		p.end(reason)
	}
}

func (p *press) handleGrant(token uint64) {
	lease := p.leaseExpiry.Sub(client.Now())
	if lease <= 0 || p.token != 0 && token != p.token {
		p.end(client.ReasonLeaseExpired)
		return
	}
	p.token = token
	p.sendPendingData()
	if p.phase < phaseHolding {
		p.phase = phaseHolding
		p.group.raiseFence(token)
		p.group.emitEvent(client.Event{Type: client.EventGranted, Token: token, Lease: lease})
	}
}

// handleStorageOutcome forgets a burst unless the page's own copy can improve the outcome.
func (p *Page) handleStorageOutcome(event browser.EventFields) {
	p.unstoredBursts = slices.DeleteFunc(p.unstoredBursts, func(burst *press) bool {
		isPartial := event.Type == client.EventBurstStored && event.FrameCount < len(burst.payloads)
		canImprove := isPartial || event.Reason == client.ReasonIncomplete || event.Reason == client.ReasonOffline
		return burst.group.name == event.Group && burst.token == event.Token && !canImprove
	})
}

func (p *Page) uploadNextBurst() {
	for _, burst := range p.unstoredBursts {
		if burst.isOpen() || burst.uploadedThrough.isUsable() || client.Now().Sub(burst.phaseStart) < uploadDelay {
			continue
		}
		if c := p.findBulkConnection(); c != nil {
			burst.uploadedThrough = c
			c.send(message{
				"type": "upload", "group": burst.group.name, "token": formatToken(burst.token),
				"ticket": burst.ticket, "frames": burst.payloads,
			})
		}
		return
	}
}
