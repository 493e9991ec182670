package floorproxy

import (
	"errors"
	"math"
	"slices"
	"time"

	"ringtalk/client"
)

// RetryDelay paces the presses of buffered speech that are refused at once.
const RetryDelay = time.Second

// The errors of Handset.Press and Handset.PressForAlarm with which the owner steers a request.
var (
	// ErrPressPending keeps the request open while another endpoint's press of the same handset ends.
	ErrPressPending = errors.New("another press of the handset is open in the group")
	// ErrNoGroup refuses the request permanently.
	ErrNoGroup = errors.New("the endpoint is in no group")
)

// maxTurnoverTime exceeds the wait after a burst. A longer one is that behind a holder who sends no frames.
const maxTurnoverTime = time.Second

type pressState int

const (
	stateIdle      pressState = iota
	stateRequested            // Waiting for the controller, or in its queue.
	stateHolding
	stateReleasing // The handset has released, and the event that ends the press is awaited.
	stateRecording // The hold ended during a stall, whose audio is being read for the recording.
)

// press is the handset's request for the floor on behalf of one burst. The zero value means that there is none.
type press struct {
	state    pressState
	burst    *queuedBurst
	id       client.RequestID
	priority client.Priority
	// permittedPriority is that of the controller's latest answer, which the membership may have lowered.
	permittedPriority client.Priority
	// queuePosition is zero unless the press is queued, since queuedAt.
	queuePosition int
	queuedAt      time.Duration

	// maxBurstEnd is when the controller will revoke the hold, maxBurst after the grant.
	maxBurstEnd, maxBurst time.Duration
	// bufferedCount is the number of frames that waited for the grant. The hold takes at most frameLimit.
	bufferedCount, frameLimit, sentCount int
	pacer                                pacer
	// notLiveCount is the number of sent frames that no server has confirmed in time. It rises while isNotLive.
	notLiveCount int
	isNotLive    bool
	// holdEnd is the EventFloorEnded that started stateRecording.
	holdEnd client.Event
}

func (p *Proxy) isHolding(queued *queuedBurst) bool {
	return p.press.state == stateHolding && p.press.burst == queued
}

// updatePress makes the press follow the queue. Every change of either is followed by it.
func (p *Proxy) updatePress() {
	if p.press.state == stateRecording && p.input.burst != p.press.burst {
		p.finishRecording()
		defer p.AnnounceFloor()
	}
	next, preempts := p.selectNextBurst()
	switch pressed := p.press.burst; {
	case p.press.state == stateIdle && next != nil && p.now >= next.retryAt:
		p.updatePriorities() // No event reports the expiry of an alarm.
		if next, _ = p.selectNextBurst(); !p.awaitsMoveTone(next) {
			p.startPress(next)
		}
	case p.press.state == stateRequested && (next != pressed || next.getPriority() != p.press.priority):
		p.releasePress()
	case p.press.state != stateHolding:
	case !slices.Contains(p.queue, pressed):
		p.releasePress()
	case p.isHoldFull():
		p.interruptHold(client.ReasonMaxBurst)
	case preempts && pressed.getPriority() != client.PriorityEmergency:
		if pressed.hasBacklog() || pressed == p.input.burst { // Otherwise it ends within maxJitterFrames.
			p.interruptHold(client.ReasonPreempted)
		}
	}
}

func (p *Proxy) startPress(next *queuedBurst) {
	started := press{state: stateRequested, burst: next, priority: next.getPriority()}
	var err error
	// An emergency whose group has ended goes to any that the profile names, so also to one of the same name.
	mayChangeAudience := started.priority == client.PriorityEmergency && p.FollowsProfile
	switch {
	case len(next.Frames) > 0 && next.Audience.Group == p.Group && p.Group != "" && !mayChangeAudience:
		started.id, err = p.Handset.PressForAudience(next.Audience, started.priority)
	case started.priority == client.PriorityEmergency:
		started.id, err = p.Handset.PressForAlarm(p.Group)
	default:
		started.id, err = p.Handset.Press(p.Group, started.priority)
	}
	switch {
	case errors.Is(err, ErrPressPending):
		if next == p.request && !next.isAnswered && !p.endpoint.RefusesQueueing {
			next.isAnswered = true
			p.endpoint.Notifier.NotifyQueued(1, started.priority)
		}
	case errors.Is(err, ErrNoGroup), err != nil && p.FollowsProfile && p.Group == "":
		if len(next.Frames) > 0 || !next.isBuffered { // The refusal reports the first buffered frames as discarded.
			p.handleRefusal(next, client.ReasonNoSuchGroup)
		}
	case errors.Is(err, client.ErrAlreadyPressed): // Another endpoint shares the handset.
		p.handleRefusal(next, client.ReasonQueueFull)
	case err != nil:
		p.handleRefusal(next, client.ReasonOffline)
	default:
		p.press = started
	}
}

// HasPress reports whether the handset's press in the group belongs to this proxy.
func (p *Proxy) HasPress() bool { return p.press.state != stateIdle }

// YieldPress ends a press that is no emergency, for the emergency of another endpoint that shares the handset.
func (p *Proxy) YieldPress() {
	switch {
	case p.press.priority == client.PriorityEmergency:
	case p.press.state == stateHolding:
		p.interruptHold(client.ReasonPreempted)
	case p.press.state == stateRequested:
		p.releasePress()
	}
}

// releasePress leaves the unsent frames in their burst, for a further hold.
func (p *Proxy) releasePress() {
	if p.press.state == stateHolding && len(p.press.burst.Frames) > 0 {
		rest := p.press.burst.Burst
		if rest.Frames = p.listHoldFrames(); len(rest.Frames) > 0 && p.OnBacklogReturned != nil {
			p.OnBacklogReturned(rest)
		}
		p.declareBacklog(nil)
	}
	p.press.state, p.press.queuePosition = stateReleasing, 0
	p.Handset.Release(p.Group)
}

// findHoldEnd returns the EventFloorEnded of the press before its delivery to HandleEvent.
func (p *Proxy) findHoldEnd() (holdEnd client.Event, hasEnded bool) {
	holdEnd = p.Handset.GetHoldEnd(p.Group)
	return holdEnd, p.press.state != stateIdle && holdEnd.Request == p.press.id
}

func (p *Proxy) interruptHold(reason client.Reason) {
	if p.request == p.press.burst {
		p.revokeRequest(reason)
	}
	p.releasePress()
}

func (p *Proxy) handlePressEvent(event client.Event) {
	switch state := p.press.state; {
	case event.Type == client.EventQueued && state == stateRequested:
		if p.press.queuePosition == 0 {
			p.press.queuedAt = p.now
		}
		p.press.queuePosition, p.press.permittedPriority, p.press.burst.IsProvisional = event.Position, event.Priority, false
		if p.request != nil {
			p.request.isAnswered = true
			p.repeatAnswer()
			p.refuseUnsupportedQueueing()
		}
	case event.Type == client.EventGranted && state == stateRequested:
		p.startHold(event)
	case event.IsBurstOpen && state == stateHolding:
		p.startRecording(event)
	case event.Type == client.EventRefused, event.Type == client.EventFloorEnded:
		if event.Type == client.EventFloorEnded {
			p.finishHold(event)
		} else if state == stateRequested {
			p.handleRefusal(p.press.burst, event.Reason)
		}
		p.press = press{}
		p.updatePress()
		p.AnnounceFloor()
	}
}

func (p *Proxy) startHold(grant client.Event) {
	held := p.press.burst
	p.talkerBurst, held.IsProvisional = client.Event{}, false
	p.press.state, p.press.queuePosition, p.press.permittedPriority = stateHolding, 0, grant.Priority
	p.press.maxBurstEnd, p.press.bufferedCount, p.press.frameLimit = p.now+grant.MaxBurst, len(held.Frames), math.MaxInt
	if p.press.maxBurst = grant.MaxBurst; len(held.Frames) > 0 {
		p.limitHoldFrames()
	}
	p.declareBacklog(p.listHoldFrames()) // The hold can end, and a stall can start, before the next tick.
	if held != p.request {
		return
	}
	if p.input.burst != held {
		p.setInput(held)
	}
	held.isAnswered, p.input.frameLimit = true, len(held.Frames)+maxBufferedFrames
	p.HandleKeepalive()
	p.endpoint.Notifier.NotifyGranted(grant.Priority, grant.MaxBurst)
}

// limitHoldFrames is for a hold that can send more frames than its duration has. The servers refuse an upload beyond the
// maximum burst, which an emergency may exceed by its buffered speech.
func (p *Proxy) limitHoldFrames() {
	if p.press.maxBurst < client.FrameDuration {
		return
	}
	limit := int(p.press.maxBurst / client.FrameDuration)
	if p.press.permittedPriority == client.PriorityEmergency {
		limit += maxBufferedFrames
	}
	p.press.frameLimit = max(limit, p.press.sentCount)
}

// isHoldFull lets a talker continue for the silence that has filled a stall. A further hold sends that speech.
func (p *Proxy) isHoldFull() bool {
	held := p.press.burst
	return p.press.sentCount >= p.press.frameLimit && len(held.Frames) > 0 &&
		(held != p.request || len(held.Frames) > p.press.pacer.stallCount)
}

// handleRefusal keeps buffered speech unless the refusal is permanent. The endpoint's request shares the outcome of
// the burst ahead of it, unless it is still buffering.
func (p *Proxy) handleRefusal(refused *queuedBurst, reason client.Reason) {
	isTemporary := true
	switch reason {
	case client.ReasonNoQuorum, client.ReasonLeaseExpired, client.ReasonRestored: // These cannot recur at once.
	case client.ReasonOverloaded, client.ReasonQueueFull, client.ReasonOffline:
		refused.retryAt = p.now + RetryDelay
	case client.ReasonNoSuchGroup:
		isTemporary, refused.retryAt = p.ReopenGroup != nil && p.ReopenGroup(), p.now+RetryDelay
	default:
		isTemporary = false
	}
	if p.MovesEmergencyAfter(reason) && (refused.awaitsReplacementGroup() || p.awaitsProfile(refused)) {
		isTemporary, refused.retryAt = true, p.now+RetryDelay
	}
	open := p.request
	if open != nil && (isTemporary && p.now >= open.bufferingEnd || !isTemporary && open == refused) {
		p.endpoint.Notifier.NotifyRefused(reason)
		p.closeRequest(0)
	}
	if isTemporary {
		return
	}
	if p.input.burst == refused {
		p.setInput(nil)
	}
	if p.MovesEmergencyAfter(reason) {
		p.moveEmergencySpeech(refused)
	}
	if len(refused.Frames) > 0 {
		p.reportFinalFailure()
	}
	p.discardFrames(refused, reason)
}

// startRecording takes the event of a hold that ended before all of its input was read.
func (p *Proxy) startRecording(holdEnd client.Event) {
	p.press.state, p.press.holdEnd = stateRecording, holdEnd
	if p.request == nil || p.request == p.press.burst {
		p.endpoint.Notifier.NotifyRevoked(holdEnd.Reason)
		p.closeRequest(BacklogReadTime)
	}
	if p.input.burst == p.press.burst {
		p.input.deadline = p.now + BacklogReadTime
	}
}

func (p *Proxy) finishRecording() {
	frames, holdEnd := p.listHoldFrames(), p.press.holdEnd
	p.declareBacklog(frames)
	p.Handset.Release(p.Group)
	holdEnd.FrameCount = p.press.sentCount + len(frames)
	p.finishHold(holdEnd)
	p.press = press{}
}

// finishHold removes the frames that the handset has recorded. The others wait for a further hold if they were
// buffered, delayed or continued, or the proxy ended this one. Otherwise they were spoken as the floor was taken away.
func (p *Proxy) finishHold(holdEnd client.Event) {
	held, isRevoked := p.press.burst, p.press.state == stateHolding
	isRequested := held == p.request && isRevoked
	if isRequested || isRevoked && p.request == nil && holdEnd.Reason != client.ReasonReleased {
		p.revokeRequest(holdEnd.Reason) // After a stall, a release can be handled before the audio that preceded it.
	}
	if isRevoked && p.input.burst == held {
		p.setInput(nil)
	}
	if orderToken := held.orderToken; orderToken != 0 && holdEnd.FrameCount > 0 {
		held.orderToken = 0
		p.OnReadBack(orderToken, holdEnd.Token)
	}
	unsentCount := min(max(holdEnd.FrameCount-p.press.sentCount, 0), len(held.Frames))
	held.Frames = held.Frames[unsentCount:]
	if len(held.Frames) > 0 && isRevoked && holdEnd.FrameCount >= p.press.bufferedCount && !held.isContinued &&
		p.press.pacer.stallCount == 0 {
		if p.discardFrames(held, holdEnd.Reason); !isRequested {
			p.reportFinalFailure()
			return
		}
	}
	if len(held.Frames) > 0 && (!held.isBuffered || holdEnd.Reason == client.ReasonMaxBurst || holdEnd.Reason == client.ReasonReleased) {
		held.startBuffering(p.now)
	}
	if holdEnd.FrameCount > 0 {
		p.trackBurst(ownBurst{token: holdEnd.Token, unsentCount: unsentCount + p.press.notLiveCount, isReported: held.isWarned})
	}
}
