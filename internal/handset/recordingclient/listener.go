package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// playoutTimeout is how long after its capture a frame may still be played.
	playoutTimeout = 400 * time.Millisecond
	// correctionTimeout is how long a burst that was played whole waits for ReportUnheard.
	correctionTimeout = 2 * time.Second
	// An incomplete burst is queried every pollInterval for promptPollCount times. The interval then
	// doubles up to maxPollInterval. A BurstNotice ends the wait.
	pollInterval    = 300 * time.Millisecond
	promptPollCount = 20
	maxPollInterval = time.Hour
	// incompleteTimeout is how long after its hold a burst may take to complete before it is reported anyway.
	incompleteTimeout = 3 * time.Second
	// A burst can start and end unseen during a join that takes longer than slowJoinDuration.
	slowJoinDuration = 700 * time.Millisecond
	// A join within assignmentWindow of a new membership counts from the start of that membership.
	assignmentWindow = 30 * time.Second
	// maxTokenRangeCount bounds the unresolved tokenRanges of a group. The oldest two are then merged.
	maxTokenRangeCount = 256
	// maxGroupCount bounds the groups that ReportMissedAfter adds before their join.
	maxGroupCount = 4096
)

// listener finds the bursts of one group that the handset did not play whole.
type listener struct {
	// joinedAt is zero while the group is not joined.
	joinedAt clock.Time
	// assignedAt is when the group was added to the profile of the running handset, or zero.
	assignedAt clock.Time
	// Every token up to latestToken is resolved, is in tokenRanges, or precedes the join.
	latestToken    uint64
	hasLatestToken bool
	// firstToken is the latest token that precedes the join.
	firstToken uint64
	// isResumed says that ReportMissedAfter has asked for bursts from before the join.
	isResumed   bool
	tokenRanges []*tokenRange
}

// tokenRange has the tokens with afterToken < token <= lastToken whose outcome is open. Only a tokenRange of
// one token has playout data.
type tokenRange struct {
	group                 *groupState
	afterToken, lastToken uint64
	// notBefore, if not zero, excludes the bursts that ended earlier.
	notBefore clock.Time
	exchange  *exchange
	pollCount int

	lastArrival clock.Time
	lastCapture clock.Time
	hasStart    bool
	hasEnd      bool
	frameCount  uint32
	// deliveredCount includes the frames that ReportUnheard has counted in unheardCount.
	deliveredCount, unheardCount uint32
	reason                       Reason
	// endedAt is when a server first said that the hold had ended.
	endedAt    clock.Time
	isReported bool
	// earlyInfo describes the complete burst while its end is still playing.
	earlyInfo *wire.BurstInfo
}

// Join starts to track the bursts of group.
func (c *Client) Join(group string) {
	if state := c.getOrCreateGroup(group); state.joinedAt == 0 {
		state.joinedAt = c.getTime()
		state.reportState(wire.ReceiptType_RECEIPT_TYPE_JOINED)
		state.reportMissedSinceAssignment()
	}
}

// Leave stops tracking further bursts of group.
func (c *Client) Leave(group wire.ID) {
	state := c.groups[group]
	if state == nil || state.joinedAt == 0 {
		return
	}
	if latest := state.findTokenRange(state.latestToken); latest != nil && !latest.hasEnd && latest.reason == "" {
		latest.reason = ReasonOtherGroup
	}
	state.joinedAt, state.hasLatestToken, state.isResumed = 0, false, false
	state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
}

// ReportMissedAfter makes every burst after token that this handset does not play count as missed.
func (c *Client) ReportMissedAfter(group string, token uint64) {
	if c.groups[wire.GroupID(group)] == nil && len(c.groups) >= maxGroupCount {
		return
	}
	state := c.getOrCreateGroup(group)
	state.isResumed = true
	if !state.hasLatestToken {
		state.latestToken, state.hasLatestToken, state.firstToken = token, true, token
	} else if token < state.firstToken {
		state.addTokenRange(token, state.firstToken).exchange.startRound(0)
		state.firstToken = token
	}
}

// ObserveBatch takes note of a batch of another talker, even if its frames have expired.
func (c *Client) ObserveBatch(server wire.ID, batch *wire.FrameBatch) {
	state, now := c.groups[batch.Group], c.getTime()
	if state == nil || state.joinedAt == 0 || batch.Token == 0 {
		return
	}
	c.lastLiveAudio = now
	c.resumeStalledExchanges()
	state.preferServer(server)
	isInProgressAtJoin := batch.FirstSequence > 0 && now.Sub(state.joinedAt) < time.Duration(batch.FirstSequence)*wire.FrameDuration
	state.advanceTo(batch.Token, batch.Token-1)
	observed := state.findTokenRange(batch.Token)
	if observed == nil || observed.hasEnd && batch.EndSequence() <= observed.frameCount {
		return
	}
	if observed.lastArrival == 0 && isInProgressAtJoin {
		observed.reason = ReasonOtherGroup
		if state.isResumed {
			observed.reason = ReasonOffline
		}
	}
	observed.lastArrival, observed.frameCount = now, max(observed.frameCount, batch.EndSequence())
	observed.hasStart = observed.hasStart || batch.FirstSequence == 0
	observed.hasEnd = batch.Flags&wire.BatchEndsBurst != 0
	if len(batch.Frames) > 0 {
		observed.lastCapture = max(observed.lastCapture, batch.Frames[len(batch.Frames)-1].Capture)
	}
	if observed.pollCount > 0 || observed.hasEnd {
		observed.pollCount = 0
		observed.exchange.postpone(0)
	}
}

// ObservePlayout counts a frame that was handed to the application.
func (c *Client) ObservePlayout(group wire.ID, token uint64) {
	for index := range c.playouts {
		if counter := &c.playouts[index]; counter.token == token && counter.group == group {
			counter.frameCount++
			return
		}
	}
	c.flushPlayouts()
	copy(c.playouts[1:], c.playouts[:])
	c.playouts[0] = playoutCounter{group, token, 1}
}

// playoutCounter has frames that are not yet in the deliveredCount of their tokenRange. It keeps the
// per-frame path within the Client's own memory.
type playoutCounter struct {
	group      wire.ID
	token      uint64
	frameCount uint32
}

func (c *Client) flushPlayouts() {
	for index := range c.playouts {
		counter := &c.playouts[index]
		if state := c.groups[counter.group]; counter.frameCount > 0 && state != nil {
			if played := state.findTokenRange(counter.token); played != nil {
				played.deliveredCount += counter.frameCount
			}
		}
		counter.frameCount = 0
	}
}

// ReportUnheard says that the user did not hear one frame that was handed to the application.
func (c *Client) ReportUnheard(group string, token uint64, reason Reason) {
	state := c.groups[wire.GroupID(group)]
	if state == nil || token == 0 || token > state.latestToken {
		return
	}
	unheard := state.findTokenRange(token)
	if unheard == nil {
		unheard = state.addTokenRange(token-1, token)
		unheard.exchange.startRound(0)
	}
	unheard.unheardCount++
	unheard.reason = reason
}

func (c *Client) handleNotice(_ *transport.Session, notice *wire.BurstNotice) {
	state := c.groups[wire.ParseID(notice.Group)]
	if state == nil || notice.Token == 0 {
		return
	}
	if state.joinedAt != 0 && state.hasLatestToken {
		state.advanceTo(notice.Token, notice.Token)
	}
	if noticed := state.findTokenRange(notice.Token); noticed != nil {
		noticed.pollCount = 0
		noticed.exchange.startRound(c.env.AddJitter(unavailableInterval))
	}
}

func (g *groupState) observeEndedToken(token uint64) {
	if g.joinedAt != 0 {
		g.advanceTo(token, token)
	}
}

// reportMissedSinceAssignment covers the bursts between the directory's change and the join, which is
// long for a handset without coverage. The servers list only the bursts of the present membership.
func (g *groupState) reportMissedSinceAssignment() {
	if g.assignedAt != 0 && g.joinedAt != 0 && g.client.env.Scheduler.Since(g.assignedAt) < assignmentWindow {
		g.assignedAt = 0
		g.client.ReportMissedAfter(g.name, 0)
	}
}

func (g *groupState) observeOwnToken(token uint64) {
	g.advanceTo(token, token-1)
	if own := g.findTokenRange(token); own != nil {
		own.remove()
	}
}

// advanceTo opens tokenRanges for the tokens up to token. If it is the first since the join, the tokens
// up to baseline precede the join.
func (g *groupState) advanceTo(token, baseline uint64) {
	if !g.hasLatestToken {
		resolvedToken := g.latestToken
		g.latestToken, g.hasLatestToken, g.firstToken = max(baseline, resolvedToken), true, baseline
		if baseline > resolvedToken && g.client.env.Scheduler.Since(g.joinedAt) > slowJoinDuration {
			duringJoin := g.addTokenRange(resolvedToken, baseline)
			duringJoin.notBefore = g.joinedAt
			duringJoin.exchange.startRound(0)
		}
	}
	if token <= g.latestToken {
		return
	}
	if token-1 > g.latestToken {
		g.addTokenRange(g.latestToken, token-1).exchange.startRound(0)
	}
	g.addTokenRange(token-1, token).exchange.startRound(playoutTimeout)
	g.latestToken = token
}

func (g *groupState) addTokenRange(afterToken, lastToken uint64) *tokenRange {
	if len(g.tokenRanges) >= maxTokenRangeCount {
		first, second := g.tokenRanges[0], g.tokenRanges[1]
		first.remove()
		*second = tokenRange{
			group: g, exchange: second.exchange,
			afterToken: min(first.afterToken, second.afterToken), lastToken: max(first.lastToken, second.lastToken),
		}
	}
	added := &tokenRange{group: g, afterToken: afterToken, lastToken: lastToken}
	added.exchange = newExchange(g, added.transmit, added.handleReply)
	g.tokenRanges = append(g.tokenRanges, added)
	return added
}

// findTokenRange returns the tokenRange of exactly token, or nil.
func (g *groupState) findTokenRange(token uint64) *tokenRange {
	for _, candidate := range slices.Backward(g.tokenRanges) {
		if candidate.lastToken == token && candidate.isSingle() {
			return candidate
		}
	}
	return nil
}
