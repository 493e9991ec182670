package page

import (
	"math"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
)

// The constants of web/src/audio/mixer.ts and web/src/core/reception/reception.ts.
const (
	jitterBufferDelay = 4 * client.FrameDuration
	maxRefillGap      = 8 * client.FrameDuration
	expiryMargin      = client.FrameDuration
	minLocalSlack     = 16 * client.FrameDuration
	maxInitialSlack   = 170 * time.Millisecond
	lossySlack        = 5 * client.FrameDuration
	lossyFrameCount   = 3000
	maxPitchPeriod    = client.FrameDuration / 2
	// scalingStep is the mean by which a scaled frame of real speech is longer or shorter.
	scalingStep      = 5 * time.Millisecond
	burstSettleDelay = 600 * time.Millisecond
)

// group merges what the gateways deliver for one group, and is its jitter buffer.
type group struct {
	page     *Page
	name     string
	isJoined bool
	// press is the latest one, or nil.
	press *press
	// floorAvailability says for each gateway that has reported the floor whether it reaches the controller.
	floorAvailability map[*connection]bool
	// lastToken is the latest burst that a new gateway need not report as missed.
	lastToken      uint64
	hasLastToken   bool
	playedCounts   map[uint64]int
	reportedTokens map[uint64]bool

	highestToken uint64
	nextSequence uint32
	// nextStart is when frame nextSequence starts to play, or zero before the first frame of a burst.
	nextStart client.Time
	// localSlack is the slack of the burst's first frame if the network is local, and otherwise zero.
	localSlack time.Duration
	queue      []scheduledFrame
	// endRequesters are the gateways that wait until the burst of highestToken has played.
	endRequesters []*connection
	timer         *client.Timer
}

type scheduledFrame struct {
	client.Frame
	start, expiry client.Time
}

func newGroup(page *Page, name string) *group {
	g := &group{
		page: page, name: name, floorAvailability: map[*connection]bool{},
		playedCounts: map[uint64]int{}, reportedTokens: map[uint64]bool{},
	}
	g.timer = page.NewTimer(g.playDueFrames)
	return g
}

// findSelectedGroup returns a group with an open press, or else the first one, or nil.
func (p *Page) findSelectedGroup() *group {
	if len(p.groups) == 0 {
		return nil
	}
	return p.groups[max(slices.IndexFunc(p.groups, func(g *group) bool { return g.press.isOpen() }), 0)]
}

// isCutOff reports whether c has said that it cannot reach the controller. It is false for a nil group.
func (g *group) isCutOff(c *connection) bool {
	if g == nil {
		return false
	}
	isAvailable, isReported := g.floorAvailability[c]
	return isReported && !isAvailable
}

// awaitsGateway reports whether the user or the listeners are waiting for the gateway of the press.
func (g *group) awaitsGateway() bool {
	p := g.press
	return p != nil &&
		(p.phase == phaseRequesting || p.phase == phaseReleasing || p.phase == phaseHolding && p.hasOverdueFrame())
}

func (g *group) emitEvent(event client.Event) {
	event.Group = g.name
	g.page.config.OnEvent(event)
}

func (g *group) updateJoinState() {
	isJoined := slices.ContainsFunc(g.page.connections, func(c *connection) bool { return c.joinedGroups[g.name] })
	if isJoined == g.isJoined {
		return
	}
	if g.isJoined = isJoined; isJoined {
		g.emitEvent(client.Event{Type: client.EventJoined})
	} else {
		g.emitEvent(client.Event{Type: client.EventInterrupted})
	}
}

func (g *group) handleFloor(c *connection, floor browser.FloorState) {
	if floor.Holder != nil {
		g.page.requestDisplayName(floor.Holder.Handset)
	}
	if g.floorAvailability[c] = floor.IsAvailable; g.hasLastToken || !floor.IsAvailable {
		return
	}
	if g.hasLastToken, g.lastToken = true, floor.Token; floor.Holder != nil {
		g.lastToken--
	}
}

func (g *group) handleEvent(c *connection, event browser.EventFields) {
	isDelivering := func(other *connection) bool { return other != c && other.activeGroups[g.name] }
	mayGetFrames := int(g.nextSequence) < event.FrameCount && slices.ContainsFunc(g.page.connections, isDelivering)
	if event.RequestsConfirmation && event.Token == g.highestToken && !mayGetFrames {
		g.nextSequence, g.endRequesters = math.MaxUint32, append(g.endRequesters, c)
		g.playDueFrames()
	}
	switch {
	case event.Type == client.EventBurstStarted:
		g.raiseFence(event.Token)
		g.page.requestDisplayName(event.Talker)
	case event.Type == client.EventBurstEnded && c == g.page.primary:
		g.page.NewTimer(func() { g.reportPlayout(event.Token) }).ResetAfter(burstSettleDelay)
	case event.Type == client.EventBurstMissed:
		if !g.reportedTokens[event.Token] {
			g.reportPlayout(event.Token)
		}
		isOwn := event.Talker == g.page.config.Credentials.Name
		if !isOwn && g.playedCounts[event.Token] < event.FrameCount {
			recording := &client.RecordingInfo{IsComplete: event.Recording.IsComplete}
			g.emitEvent(client.Event{Type: event.Type, Token: event.Token, Recording: recording})
		}
	case g.press != nil:
		g.press.handleEvent(c, event)
	}
}

func (g *group) reportPlayout(token uint64) {
	g.lastToken, g.hasLastToken, g.reportedTokens[token] = max(g.lastToken, token), true, true
	if primary := g.page.primary; primary != nil {
		primary.send(message{
			"type": "played", "group": g.name, "token": formatToken(token), "frameCount": g.playedCounts[token],
		})
	}
}

func (g *group) raiseFence(token uint64) {
	if token > g.highestToken {
		g.highestToken, g.nextSequence, g.nextStart, g.endRequesters = token, 0, 0, nil
	}
}

// acceptFrame schedules frame, unless it is a duplicate, is superseded or cannot end before expiry.
func (g *group) acceptFrame(frame browser.Frame, expiry client.Time) {
	now := client.Now()
	g.raiseFence(frame.Token)
	if frame.Token < g.highestToken || frame.Sequence < g.nextSequence || now >= expiry {
		return
	}
	start := g.nextStart.Add(time.Duration(frame.Sequence-g.nextSequence) * client.FrameDuration)
	latestStart := expiry.Add(-client.FrameDuration)
	arrivalSlack := latestStart.Sub(now)
	if g.nextStart == 0 {
		if g.localSlack = 0; arrivalSlack > minLocalSlack {
			g.localSlack = arrivalSlack - jitterBufferDelay
		}
	}
	if g.nextStart == 0 || start < now || start > latestStart {
		if start = min(now.Add(jitterBufferDelay), latestStart.Add(-expiryMargin)); g.localSlack == 0 {
			start = max(start, latestStart.Add(-maxInitialSlack))
		}
		if gapEnd := g.nextStart.Add(maxRefillGap); now < gapEnd.Add(2*client.FrameDuration) {
			start = min(start, gapEnd)
		}
		start = max(now, g.nextStart, start)
	}
	if g.nextSequence = frame.Sequence + 1; start > latestStart {
		return
	}
	played := client.Frame{Group: g.name, Token: frame.Token, Sequence: frame.Sequence, Payload: frame.Payload}
	g.nextStart, g.queue = start.Add(client.FrameDuration), append(g.queue, scheduledFrame{played, start, expiry})
	if g.page.lossyFrameCount = max(g.page.lossyFrameCount-1, 0); arrivalSlack < maxInitialSlack {
		g.page.lossyFrameCount = lossyFrameCount
	}
	switch excessSlack := g.computeExcessSlack(latestStart.Sub(start)); {
	case frame.Sequence%2 == 0:
	case excessSlack > maxPitchPeriod/2:
		g.nextStart = g.nextStart.Add(scalingStep)
	case excessSlack < -maxPitchPeriod && start.Sub(now) > client.FrameDuration:
		g.nextStart = g.nextStart.Add(-scalingStep)
	}
	if len(g.queue) == 1 {
		g.timer.ResetAt(start)
	}
}

// computeExcessSlack returns by how much a frame with slack starts too early.
func (g *group) computeExcessSlack(slack time.Duration) time.Duration {
	switch {
	case g.localSlack != 0:
		return min(slack-g.localSlack+client.FrameDuration, 0)
	case g.page.lossyFrameCount > 0:
		return slack - lossySlack
	}
	return slack - maxInitialSlack
}

func (g *group) playDueFrames() {
	for ; len(g.queue) > 0; g.queue = g.queue[1:] {
		next, now := g.queue[0], client.Now()
		if next.start > now {
			g.timer.ResetAt(next.start)
			return
		}
		if now < next.expiry {
			g.playedCounts[next.Token]++
			g.page.config.OnFrame(next.Frame)
		}
	}
	if len(g.endRequesters) > 0 && client.Now() < g.nextStart { // The page confirms after the frame's last sample.
		g.timer.ResetAt(g.nextStart)
		return
	}
	for _, c := range g.endRequesters {
		c.send(message{"type": "confirm_end", "group": g.name, "token": formatToken(g.highestToken)})
	}
	g.endRequesters = nil
}
