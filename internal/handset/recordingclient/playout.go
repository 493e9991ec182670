package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// playoutCounter has frames that are not yet in the deliveredCount of their tokenRange. It keeps the
// per-frame path within the Client's own memory.
type playoutCounter struct {
	group      wire.ID
	token      uint64
	frameCount uint32
}

// liveBurst lets the further batches of a burst from one peer bypass the state of its group.
type liveBurst struct {
	group, peer wire.ID
	token       uint64
	observed    *tokenRange
}

// ObserveBatch takes note of a batch of another talker, even if its frames have expired.
func (c *Client) ObserveBatch(peer wire.ID, batch *wire.FrameBatch) {
	c.config.Exchanges.ResumeSuspended()
	for index := range c.liveBursts {
		live := &c.liveBursts[index]
		if live.observed != nil && live.token == batch.Token && live.group == batch.Group &&
			live.peer == peer {
			c.lastLiveAudio = c.getTime()
			live.observed.addBatch(c, batch)
			return
		}
	}
	state := c.groups[batch.Group]
	if state == nil || !state.isTracked() || batch.Token == 0 {
		return
	}
	c.lastLiveAudio = c.getTime()
	state.preferServer(peer)
	if batch.Flags&wire.BatchIsOrder != 0 {
		state.noteOrder(batch.Token)
	}
	isPlayable := hasPlayableFrame(batch, c.getTime())
	if isPlayable {
		state.recordPlayableToken(batch.Token)
	}
	if observed := state.openLiveRange(batch, isPlayable); observed != nil {
		if observed.addBatch(c, batch); isPlayable {
			copy(c.liveBursts[1:], c.liveBursts[:])
			c.liveBursts[0] = liveBurst{batch.Group, peer, batch.Token, observed}
		}
	}
}

func hasPlayableFrame(batch *wire.FrameBatch, now clock.Time) bool {
	return len(batch.Frames) > 0 && batch.Frames[len(batch.Frames)-1].Expiry > now
}

// openLiveRange returns the range of exactly the batch's token, or nil if that is resolved or precedes the join.
func (g *groupState) openLiveRange(batch *wire.FrameBatch, isPlayable bool) *tokenRange {
	now, endedToken := g.client.getTime(), batch.Token-1
	if len(batch.Frames) == 0 && batch.Flags&wire.BatchEndsBurst != 0 {
		endedToken = batch.Token // A new subscriber also gets the end of a burst whose frames have expired.
	}
	g.advanceTo(batch.Token, endedToken)
	if len(batch.Frames) > 0 && g.firstLiveToken == 0 {
		g.firstLiveToken = batch.Token
	}
	isUntracked := batch.Token <= g.earlierToken && !g.knowsEarlierRuns || g.hasLeft && batch.Token > g.leftToken
	if isPlayable && isUntracked && batch.Token <= g.firstToken { // Its hold ended before the join.
		g.lowerFirstToken(batch.Token - 1)
	}
	if isPlayable && g.hasLeft && batch.Token > g.maxRangeToken { // An earlier join learned only of its end.
		g.reopenToken(batch.Token)
	}
	observed := g.isolateToken(batch.Token)
	burstAge := time.Duration(batch.FirstSequence) * wire.FrameDuration
	if observed != nil && observed.lastArrival == 0 && now.Sub(g.joinedAt) < burstAge {
		observed.reason = ReasonOtherGroup
		if precedesRun := now.Sub(g.client.startedAt) < burstAge; (g.isResumed || precedesRun) && !g.hasLeft || g.id.IsCall() {
			observed.reason = ReasonOffline
		}
	}
	return observed
}

func (r *tokenRange) addBatch(c *Client, batch *wire.FrameBatch) {
	isPlayable := hasPlayableFrame(batch, c.getTime())
	if isPlayable && (!r.hasEnd || r.getPlayedCount() < r.frameCount) {
		r.joinNumber = r.group.joinCount
		r.invalidateSavedCount()
	}
	if count := len(batch.Frames); count > 0 { // After a stall of the talker, the last frame expires later than the others imply.
		earlierDuration := time.Duration(batch.EndSequence()-1) * wire.FrameDuration
		r.firstExpiry = max(r.firstExpiry, batch.Frames[count-1].Expiry.Add(-earlierDuration))
	}
	if r.hasEnd && batch.EndSequence() <= r.frameCount {
		return
	}
	if batch.EndSequence() > r.frameCount {
		r.endedAt = 0 // The burst settles only after its last live frame.
	}
	r.lastArrival, r.frameCount = c.getTime(), max(r.frameCount, batch.EndSequence())
	maxAge := time.Duration(batch.EndSequence())*wire.FrameDuration + floor.MaxFrameLifetime
	r.precedesRun = r.precedesRun || r.lastArrival.Sub(c.startedAt) < maxAge
	r.hasStart = r.hasStart || batch.FirstSequence == 0 && (isPlayable || len(batch.Frames) == 0)
	r.hasEnd = batch.Flags&wire.BatchEndsBurst != 0
	switch {
	case r.state == awaitingLastFrames:
	case r.state == awaitingAmendment:
		r.queryAfter(0)
	case r.state != awaitingAnswer || r.hasEnd:
		r.state = awaitingAnswer
		r.request.Start(0)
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
	if !c.config.ReportsPlayout {
		c.flushPlayouts()
		copy(c.playouts[1:], c.playouts[:])
		c.playouts[0] = playoutCounter{group, token, 1}
	}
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

// SetOutputQueue delays the receipt for a live burst while isPending reports that frames from before queuedBy may
// still wait for the application.
func (c *Client) SetOutputQueue(isPending func(queuedBy clock.Time) bool) {
	c.isOutputPending = isPending
}

// unheardReasons is in ascending precedence, which is that of the servers' answers.
var unheardReasons = []Reason{ReasonOffline, ReasonFramesLost, ReasonOtherGroup, ReasonSoundOff, ReasonSuspended}

// ReportUnheard says that the user did not hear one frame that was handed to the application. With
// Config.ReportsPlayout it only gives the reason.
func (c *Client) ReportUnheard(group string, token uint64, reason Reason) {
	state := c.groups[wire.GroupID(group)]
	// A gateway's user can have received the burst through another gateway.
	if state == nil || token == 0 || c.isStandby || token > state.latestToken && !c.config.ReportsPlayout {
		return
	}
	unheard := state.reopenCount(token)
	if unheard.isPlayedWhole() && !c.config.ReportsPlayout {
		unheard.request.LimitDelay(playoutTimeout) // It waits for correctionTimeout.
	}
	if !unheard.hasUnheardReason || slices.Index(unheardReasons, reason) > slices.Index(unheardReasons, unheard.reason) {
		unheard.reason, unheard.hasUnheardReason = reason, true
	}
	if !c.config.ReportsPlayout {
		if unheard.unheardCount++; unheard.receipt != nil && unheard.state != awaitingAnswer {
			unheard.isReported = false
			unheard.queryAfter(playoutTimeout) // The count that it has sent is too high.
		}
	}
}

// SetPendingOutput says whether frames of a burst that were handed to the application still wait for its output. The
// burst has no count meanwhile.
func (c *Client) SetPendingOutput(group string, token uint64, isPending bool) {
	state := c.groups[wire.GroupID(group)]
	if state == nil || token == 0 || c.isStandby || token > state.latestToken {
		return
	}
	if isPending {
		state.reopenCount(token).hasPendingOutput = true
	} else if r := state.findTokenRange(token); r != nil && r.hasPendingOutput {
		r.hasPendingOutput, r.isReported = false, false
		r.queryAfter(0)
	}
}

// ReportPlayed says how many frames of a burst the user has heard live in all. It requires Config.ReportsPlayout.
func (c *Client) ReportPlayed(group string, token uint64, frameCount int) {
	state := c.addNamedGroup(group)
	if state == nil || token == 0 || !c.config.ReportsPlayout {
		return
	}
	played := state.reopenToken(token)
	played.deliveredCount = max(played.deliveredCount, uint32(min(max(frameCount, 0), wire.SequenceLimit)))
	played.invalidateSavedCount()
	played.hasPlayoutReport, played.isReported = true, false
	played.queryAfter(0)
}
