package page

import (
	"math"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/floor"
	"ringtalk/internal/gateway/browser"
)

// burstSettleDelay equals that of web/src/core/reception/playout_reports.ts.
const burstSettleDelay = 600 * time.Millisecond

// group merges what the gateways deliver for one group, and plays it.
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
	// buffer has the frames of highestToken.
	buffer jitterBuffer
	// endRequesters are the gateways that wait until the burst of highestToken has played.
	endRequesters []*connection
	timer         *client.Timer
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

func (g *group) handleFloor(c *connection, state browser.FloorState) {
	if state.Holder != nil {
		g.page.requestDisplayName(state.Holder.Handset)
	}
	if g.floorAvailability[c] = state.IsAvailable; g.hasLastToken || !state.IsAvailable {
		return
	}
	if g.hasLastToken, g.lastToken = true, state.Token; state.Holder != nil {
		g.lastToken--
	}
}

func (g *group) handleEvent(c *connection, event browser.EventFields) {
	isDelivering := func(other *connection) bool { return other != c && other.activeGroups[g.name] }
	mayGetFrames := int(g.nextSequence) < event.FrameCount && slices.ContainsFunc(g.page.connections, isDelivering)
	if event.RequestsConfirmation && event.Token == g.highestToken && !mayGetFrames {
		g.nextSequence = math.MaxUint32
		for _, source := range g.page.connections {
			isRecent := client.Now().Sub(source.frameAt) < floor.MaxFrameLifetime
			if (source == c || isRecent && source.link.stream.UsesDatagrams()) && !slices.Contains(g.endRequesters, source) {
				g.endRequesters = append(g.endRequesters, source)
			}
		}
		g.buffer.end(client.Now())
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
		g.highestToken, g.nextSequence, g.endRequesters = token, 0, nil
		g.buffer = jitterBuffer{spread: &g.page.spread}
	}
}

// acceptFrame queues frame, unless it is a duplicate, is superseded or has expired.
func (g *group) acceptFrame(frame browser.Frame, expiry client.Time) {
	now := client.Now()
	g.raiseFence(frame.Token)
	if frame.Token < g.highestToken || frame.Sequence < g.nextSequence || now >= expiry {
		return
	}
	g.nextSequence = frame.Sequence + 1
	played := client.Frame{Group: g.name, Token: frame.Token, Sequence: frame.Sequence, Payload: frame.Payload}
	g.buffer.addFrame(bufferedFrame{Frame: played, arrival: now, expiry: expiry})
	if len(g.buffer.queue) <= 2 { // A later frame does not change when the first one starts.
		g.playDueFrames()
	}
}

func (g *group) playDueFrames() {
	for len(g.buffer.queue) > 0 {
		start, now := g.buffer.computeStart(), client.Now()
		if start > now {
			g.timer.ResetAt(start)
			return
		}
		if frame, isPlayed := g.buffer.startFrame(start); isPlayed && now < frame.expiry {
			g.playedCounts[frame.Token]++
			g.page.config.OnFrame(frame.Frame)
		}
	}
	if len(g.endRequesters) > 0 && client.Now() < g.buffer.outputEnd { // The page confirms after the last sample.
		g.timer.ResetAt(g.buffer.outputEnd)
		return
	}
	for _, c := range g.endRequesters {
		c.send(message{"type": "confirm_end", "group": g.name, "token": formatToken(g.highestToken)})
	}
	g.endRequesters = nil
}
