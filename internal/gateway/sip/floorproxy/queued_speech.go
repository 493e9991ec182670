package floorproxy

import (
	"ringtalk/client"
	"ringtalk/internal/floor"
	"ringtalk/internal/gateway/sip/media"
)

// maxQueueingTime is how long a caller's audio is queued for the emergency hold that replaces its own.
const maxQueueingTime = floor.MaxEmergencyBacklog

func (p *Proxy) hasQueuedSpeech() bool { return p.nextUplink != nil && !p.nextUplink.IsEmpty() }

// ListQueuedSpeech returns the frames that wait for an emergency hold, and keeps them queued.
func (p *Proxy) ListQueuedSpeech() [][]byte {
	if p.nextUplink == nil {
		return nil
	}
	return p.nextUplink.ConvertBacklog()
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
func (p *Proxy) discardNextUplink() {
	if p.hasQueuedSpeech() {
		p.reportFinalFailure()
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

// PrepareEnd reports whether an ended call needs further ticks, because its audio waits for an emergency hold.
func (p *Proxy) PrepareEnd() (needsTick bool) {
	if p.nextUplink != nil {
		p.releaseFloor()
	}
	return p.nextUplink != nil
}

// ResumeQueuedSpeech requests an emergency hold for frames, which FlushAudio returned in an earlier call to the
// group. It must precede the caller's input.
func (p *Proxy) ResumeQueuedSpeech(frames [][]byte) {
	if len(frames) == 0 {
		return
	}
	if p.startPress(client.PriorityEmergency, true); p.state == stateRequested {
		p.nextUplink = media.NewUplink(p.session, frames...)
		p.releaseFloor()
	}
}
