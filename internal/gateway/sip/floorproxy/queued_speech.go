package floorproxy

import (
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/floor"
	"ringtalk/internal/gateway/sip/media"
)

// maxQueueingTime is how long a caller's audio is queued for the emergency hold that replaces its own.
const maxQueueingTime = floor.MaxEmergencyBacklog

// retryDelay paces the presses that are refused at once.
const retryDelay = time.Second

func (p *Proxy) hasQueuedSpeech() bool { return p.nextUplink != nil && !p.nextUplink.IsEmpty() }

// ListQueuedSpeech returns the frames that wait for an emergency hold, then the postponed ones, and keeps all queued.
func (p *Proxy) ListQueuedSpeech() [][]byte {
	if p.nextUplink == nil {
		return p.postponedSpeech
	}
	return slices.Concat(p.nextUplink.ConvertBacklog(), p.postponedSpeech)
}

// postponeQueuedSpeech separates the frames of nextUplink, which must not be nil, from the next hold.
func (p *Proxy) postponeQueuedSpeech() {
	p.postponedSpeech, p.nextUplink = slices.Concat(p.postponedSpeech, p.nextUplink.ConvertAllPackets()), nil
}

// RequeueEmergencyBacklog makes FlushAudio return the backlog of an emergency hold. Otherwise only the recording
// gets it, which the group may not have.
func (p *Proxy) RequeueEmergencyBacklog() {
	isSending := p.state == stateHolding || p.state == stateDraining
	if isSending && p.priority == client.PriorityEmergency && p.uplink.HasBacklog() {
		frames := p.uplink.ConvertAllPackets()
		if p.nextUplink != nil {
			frames = slices.Concat(frames, p.nextUplink.ConvertAllPackets())
		}
		p.uplink, p.nextUplink = media.NewUplink(p.session), media.NewUplink(p.session, frames...)
	}
}

// isPressOnlyForQueuedSpeech reports whether the caller has released the request for which its speech is queued,
// and has made no other.
func (p *Proxy) isPressOnlyForQueuedSpeech() bool {
	return p.nextUplink != nil && p.nextInputEnd != 0 && p.deferredPriority == 0
}

// isQueueingSpeech reports whether nextUplink takes the caller's audio.
func (p *Proxy) isQueueingSpeech() bool {
	return p.nextUplink != nil && p.nextDeadline != 0 && (p.nextInputEnd == 0 || p.now < p.nextInputEnd)
}

// stopQueueingSpeech keeps the queued speech for the grant, and tells the caller that it is not stored yet.
func (p *Proxy) stopQueueingSpeech() {
	frames := p.nextUplink.ConvertAllPackets()
	if p.nextUplink, p.nextDeadline = nil, 0; len(frames) > 0 {
		p.nextUplink = media.NewUplink(p.session, frames...)
		p.bursts.unconfirmed = append(p.bursts.unconfirmed, ownBurst{deadline: p.now})
	} else if p.nextInputEnd != 0 {
		deferredPriority := p.deferredPriority
		p.releaseFloor()
		p.nextPriority = deferredPriority
	}
}

// discardNextUplink tells the caller that its speech after an emergency request is not stored.
func (p *Proxy) discardNextUplink(reason client.Reason) {
	if p.hasQueuedSpeech() {
		p.reportFinalFailure()
		p.OnSpeechDiscarded(len(p.nextUplink.ConvertAllPackets()), reason)
	}
	p.nextUplink, p.deferredPriority = nil, 0
}

// handleRefusal repeats a press that failed in an outage, if speech is queued for it.
func (p *Proxy) handleRefusal(reason client.Reason) {
	if p.nextUplink == nil || reason != client.ReasonNoQuorum && reason != client.ReasonLeaseExpired {
		p.notifier.notifyRefused(reason)
		return
	}
	p.nextPriority = p.priority
	if !p.isQueueingSpeech() && !p.isPressOnlyForQueuedSpeech() {
		p.notifier.notifyRefused(reason)
		p.nextInputEnd, p.deferredPriority = p.now, 0
	}
}

// needsDelayedRetry reports whether the press of queued speech was refused only because it is no emergency.
func (p *Proxy) needsDelayedRetry(reason client.Reason) bool {
	return p.state == stateRequested && p.hasQueuedSpeech() && p.priority < client.PriorityEmergency &&
		(reason == client.ReasonOverloaded || reason == client.ReasonQueueFull)
}

func (p *Proxy) delayRetry(reason client.Reason) {
	p.state, p.queuePosition, p.nextPriority, p.deadline = stateRetrying, 0, p.priority, p.now+retryDelay
	if p.deferredPriority != 0 {
		p.notifier.notifyRefused(reason)
		p.deferredPriority = 0
	}
}

// requeueExcessSpeech leaves released speech beyond maxBurst for a further hold, because the servers refuse a longer
// upload. That of an emergency may be maxQueueingTime longer.
func (p *Proxy) requeueExcessSpeech(maxBurst time.Duration) {
	if p.nextInputEnd == 0 {
		return
	}
	if p.permittedPriority == client.PriorityEmergency {
		maxBurst += maxQueueingTime
	}
	frames, frameLimit := p.uplink.ConvertBacklog(), int(maxBurst/media.FrameDuration)
	if frameLimit > 0 && len(frames) > frameLimit {
		frames = p.uplink.ConvertAllPackets()
		p.uplink = media.NewUplink(p.session, frames[:frameLimit:frameLimit]...)
		p.nextUplink, p.nextDeadline, p.nextPriority = media.NewUplink(p.session, frames[frameLimit:]...), 0, p.priority
	}
}

// PrepareEnd reports whether an ended call needs further ticks, because its audio waits for a hold or is a backlog.
func (p *Proxy) PrepareEnd() (needsTick bool) {
	hasBacklog := p.state == stateHolding && p.uplink.HasBacklog() || p.state == stateDraining && !p.uplink.IsEmpty()
	if needsTick = p.nextUplink != nil || hasBacklog || len(p.postponedSpeech) > 0 && !p.IsIdle(); needsTick {
		p.releaseFloor()
	}
	return needsTick
}

// IsIdle reports whether no press is open.
func (p *Proxy) IsIdle() bool { return p.state == stateIdle }

// ResumeQueuedSpeech requests a hold for frames, which FlushAudio returned in an earlier call to the group.
// It requires IsIdle, and reports whether it has retained frames.
func (p *Proxy) ResumeQueuedSpeech(frames [][]byte) (isRequested bool) {
	return p.requestHoldForSpeech(frames, client.PriorityEmergency)
}

func (p *Proxy) requestHoldForSpeech(frames [][]byte, priority client.Priority) (isRequested bool) {
	if len(frames) == 0 {
		return false
	}
	p.nextUplink, p.nextDeadline = media.NewUplink(p.session, frames...), 0
	p.releaseFloor()
	if p.startPress(priority, true); p.IsIdle() {
		p.nextUplink = nil
	}
	return !p.IsIdle()
}
