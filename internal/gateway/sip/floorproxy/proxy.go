// Package floorproxy requests and holds a group's floor on behalf of one SIP caller. Toward the
// caller it is an MCPTT floor control server or, for a plain phone, a DTMF menu with tones. The
// group's controller makes every decision. The package does no I/O and counts time in ticks.
package floorproxy

import (
	"cmp"
	"slices"
	"time"

	"github.com/pion/rtp"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

const (
	// mediaTimeout ends a hold without audio packets. It is timer T1 of MCPTT.
	mediaTimeout = 4 * time.Second
	// releaseDelay is how long audio that was sent before a release, but arrives after it, is accepted.
	releaseDelay = 60 * time.Millisecond
	// BacklogReadTime is how long the packets that a stall has left in the socket are read before their burst ends.
	BacklogReadTime = 200 * time.Millisecond

	// The reasons for which the proxy itself ends a press.
	reasonMediaTimeout client.Reason = "media_timeout"
	reasonFloorTaken   client.Reason = "floor_taken"
)

// Handset is the part of client.Handset that a Proxy uses. Its methods must not call the Proxy.
type Handset interface {
	Press(group string, priority client.Priority) (client.RequestID, error)
	PressForAlarm(group string) (client.RequestID, error)
	Release(group string)
	Profile() client.Profile
	RaiseAlarm(group string) (client.Alarm, error)
	WithdrawAlarms() error
	OwnAlarms() []client.Alarm
	SendFrame(group string, payload []byte) error
	SetBacklog(group string, firstSequence uint32, frames [][]byte) error
}

// pressState is the state of the caller's press.
type pressState int

const (
	stateIdle      pressState = iota
	stateRequested            // Waiting for the controller, or in its queue.
	stateHolding
	stateDraining  // The caller has released, and its last audio is being forwarded.
	stateReleasing // The handset has released, and the event that ends the press is awaited.
	stateRecording // The hold ended during a stall, whose audio is being read for the recording.
	stateRetrying  // The press of the queued speech was refused, and is repeated after retryDelay.
)

// notifier reports floor events to the caller.
type notifier interface {
	notifyQueued(position int, priority client.Priority)
	notifyGranted(priority client.Priority, remaining time.Duration)
	notifyRefused(reason client.Reason)
	notifyRevoked(reason client.Reason)
	// notifyFloor reports the EventBurstStarted of the current talker, or an idle floor with the zero event.
	notifyFloor(burst client.Event)
}

// Proxy is the floor state of one call. Set the exported fields and call SetSession before any
// other method. It is not safe for concurrent use.
type Proxy struct {
	Handset Handset
	Group   string
	// AlarmGroup is the group of the call's alarms. The caller hears the state of no others.
	AlarmGroup  string
	SendMessage func(mcptt.Message)
	PlayTone    func(media.Tone)
	// OnSpeechDiscarded receives the length of queued speech whose press is refused for good.
	OnSpeechDiscarded func(frameCount int, reason client.Reason)

	session  media.Session
	notifier notifier
	// messages is the notifier of an MCPTT caller.
	messages messageNotifier
	// now is the sum of all ticks.
	now time.Duration
	// burst is the EventBurstStarted of the burst being received, or the zero event.
	burst  client.Event
	alarm  alarmAnnouncer
	bursts burstAnnouncer
	// toneEnd is when the latest tone ends.
	toneEnd time.Duration

	state    pressState
	request  client.RequestID
	priority client.Priority
	// permittedPriority is that of the controller's latest answer, which the membership may have lowered.
	permittedPriority client.Priority
	// nextPriority, if not zero, is that of a press to make when the open one has ended.
	nextPriority client.Priority
	// deferredPriority, if not zero, is that of an ordinary request that follows the hold of the queued speech.
	deferredPriority client.Priority
	// queuePosition is zero unless the press is queued.
	queuePosition int
	uplink        *media.Uplink
	// nextUplink, unless it is nil, queues the audio between a hold and the emergency hold that replaces it.
	nextUplink *media.Uplink
	// nextUplink takes audio until nextDeadline, which is zero afterwards. nextInputEnd is zero until the caller releases.
	nextDeadline, nextInputEnd time.Duration
	// postponedSpeech has the queued frames of a withdrawn alarm, whose press follows that of the caller.
	postponedSpeech [][]byte
	// sentFrameCount counts the frames of the hold that the handset has accepted, and refusedFrameCount the others.
	sentFrameCount, refusedFrameCount int
	// refusedFrames has those since the latest accepted frame.
	refusedFrames [][]byte
	// holdEnd is the EventFloorEnded that started stateRecording.
	holdEnd client.Event
	// deadline ends mediaTimeout in stateHolding, releaseDelay in stateDraining, BacklogReadTime in stateRecording
	// and retryDelay in stateRetrying.
	deadline time.Duration
	// maxBurstEnd is when the controller will revoke the hold.
	maxBurstEnd time.Duration
}

// SetSession applies the outcome of an SDP negotiation. Call hold releases the floor, so that the
// group does not hear music on hold.
func (p *Proxy) SetSession(session media.Session) {
	if !session.CallerSends || (p.session.CallerReceives && !session.CallerReceives) {
		p.releaseFloor()
	}
	hasNewPayloadType := session.PayloadType != p.session.PayloadType ||
		session.UplinkPayloadType != p.session.UplinkPayloadType
	if session.Codec != p.session.Codec || hasNewPayloadType {
		p.uplink = p.uplink.ChangeSession(session)
		if p.nextUplink != nil {
			p.nextUplink = p.nextUplink.ChangeSession(session)
		}
	}
	p.session, p.notifier, p.messages.sendMessage = session, toneNotifier(p.playTone), p.SendMessage
	if session.FloorAddress.IsValid() {
		p.notifier = &p.messages
	}
}

// AnnounceFloor tells a caller that does not hold the floor who does.
func (p *Proxy) AnnounceFloor() {
	// An idle floor is not announced to a requester, whose client would take it as the answer.
	isQueuedBehindTalker := p.queuePosition > 0 && p.burst.Token != 0
	if p.state == stateIdle || p.state == stateRequested && (isQueuedBehindTalker || p.isPressOnlyForQueuedSpeech()) {
		p.notifier.notifyFloor(p.burst)
	}
}

// HandleAudio accepts an RTP packet from the caller, and discards it unless the caller holds the floor.
func (p *Proxy) HandleAudio(packet *rtp.Packet) {
	if p.state == stateHolding {
		p.deadline = p.now + mediaTimeout
		p.messages.confirmMessage(mcptt.FloorGranted)
	}
	if p.state == stateHolding || (p.hasOpenBurst() && p.now < p.deadline) {
		p.uplink.PushPacket(packet)
	} else if p.isQueueingSpeech() {
		p.nextUplink.PushPacket(packet)
	}
}

func (p *Proxy) hasOpenBurst() bool {
	return p.state == stateHolding || p.state == stateDraining || p.state == stateRecording
}

// Tick forwards the audio that is due and runs the timers. Call it once per media.FrameDuration.
func (p *Proxy) Tick() {
	p.now += media.FrameDuration
	p.messages.tick()
	p.announceAlarm()
	p.announceBursts()
	if p.nextUplink != nil && p.nextDeadline != 0 && p.now >= p.nextDeadline {
		p.stopQueueingSpeech()
	}
	if p.state == stateRecording && p.now >= p.deadline {
		p.finishRecording()
	}
	if p.state == stateRetrying && (p.now >= p.deadline || p.nextPriority > p.priority) {
		p.finishPress("")
	}
	if p.state != stateHolding && p.state != stateDraining {
		return
	}
	frames := p.uplink.PopFrames()
	if p.uplink.HasBacklog() { // The hold can end while frames are sent.
		p.declareBacklog(slices.Concat(frames, p.uplink.ConvertBacklog()))
	}
	for _, frame := range frames {
		if !p.sendFrame(frame) {
			p.refusedFrameCount++
			p.refusedFrames = append(p.refusedFrames, frame)
		}
	}
	isInputIdle := len(frames) == 0 && p.uplink.IsEmpty() // The empty backlog distinguishes a pause from a stall.
	if p.state == stateDraining || p.uplink.HasBacklog() || isInputIdle {
		p.declareBacklog(p.uplink.ConvertBacklog())
	}
	switch {
	case p.state == stateHolding && p.uplink.HasOverflowed():
		p.notifier.notifyRevoked(client.ReasonOverloaded)
		p.releaseFloor()
	case p.now < p.deadline:
	case p.state == stateHolding:
		p.notifier.notifyRevoked(reasonMediaTimeout)
		p.releasePress()
	case p.uplink.IsEmpty():
		p.releasePress()
	}
}

// FlushAudio passes all queued audio to the handset, at the end of the call. It returns the frames that
// still wait for an emergency hold. No other method may follow it.
func (p *Proxy) FlushAudio() (queuedSpeech [][]byte) {
	queuedSpeech = p.postponedSpeech
	if p.nextUplink != nil {
		queuedSpeech = slices.Concat(p.nextUplink.ConvertAllPackets(), p.postponedSpeech)
	}
	if !p.hasOpenBurst() {
		return queuedSpeech
	}
	frames := p.uplink.ConvertBacklog()
	for len(frames) > 0 && p.sendFrame(frames[0]) {
		frames = frames[1:]
	}
	p.declareBacklog(frames)
	return queuedSpeech
}

// sendFrame reports whether the handset accepts frame. It refuses it after the hold, and above its frame rate.
func (p *Proxy) sendFrame(frame []byte) bool {
	if p.Handset.SendFrame(p.Group, frame) != nil {
		return false
	}
	p.sentFrameCount, p.refusedFrames = p.sentFrameCount+1, nil
	return true
}

// declareBacklog makes the handset record frames even if the hold ends before they are sent.
func (p *Proxy) declareBacklog(frames [][]byte) {
	frames = slices.Concat(p.refusedFrames, frames)
	_ = p.Handset.SetBacklog(p.Group, uint32(p.sentFrameCount), frames) // No frame of an uplink is too large.
}

// HandleEvent processes an event of the handset in the proxy's group.
func (p *Proxy) HandleEvent(event client.Event) {
	switch {
	case event.Type == client.EventAlarmChanged:
		p.handleAlarm(*event.Alarm)
	case event.Type == client.EventBurstStarted:
		p.burst = event
		p.AnnounceFloor()
		p.refuseUnsupportedQueueing()
	case event.Type == client.EventBurstEnded && event.Token == p.burst.Token:
		p.burst = client.Event{}
		p.AnnounceFloor()
	case event.Type == client.EventLiveLost:
		p.queueNotice(notLiveTone)
	case event.Type == client.EventBurstStored || event.Type == client.EventBurstNotStored:
		p.handleStorageOutcome(event)
	case p.state == stateIdle || event.Request != p.request:
	case event.Type == client.EventQueued && p.state == stateRequested:
		p.queuePosition, p.permittedPriority = event.Position, event.Priority
		p.notifyQueuePosition()
		p.refuseUnsupportedQueueing()
	case event.Type == client.EventGranted && p.state == stateRequested:
		p.state, p.queuePosition, p.burst = stateHolding, 0, client.Event{}
		if p.nextUplink == nil {
			p.nextInputEnd = 0 // That release belongs to an earlier request.
		}
		p.uplink, p.nextUplink = cmp.Or(p.nextUplink, media.NewUplink(p.session)), nil
		p.deadline, p.maxBurstEnd = p.now+mediaTimeout, p.now+event.MaxBurst
		p.permittedPriority = event.Priority
		p.requeueExcessSpeech(event.MaxBurst)
		p.declareBacklog(nil) // A stall can precede the first backlog.
		if !p.uplink.IsEmpty() {
			p.declareBacklog(p.uplink.ConvertBacklog())
		}
		if p.nextInputEnd != 0 {
			p.state, p.deadline = stateDraining, p.nextInputEnd
			if p.nextUplink == nil {
				p.nextPriority, p.deferredPriority = p.deferredPriority, 0
			}
		} else {
			p.notifier.notifyGranted(p.permittedPriority, event.MaxBurst)
		}
	case event.Type == client.EventRefused && p.needsDelayedRetry(event.Reason):
		p.delayRetry(event.Reason)
	case event.IsBurstOpen && p.hasOpenBurst():
		p.startRecording(event)
	case event.Type == client.EventRefused || event.Type == client.EventFloorEnded:
		p.trackBurst(event)
		p.finishPress(event.Reason)
	}
}

// startRecording takes the event of a hold that ended before all of its packets were read.
func (p *Proxy) startRecording(holdEnd client.Event) {
	if p.now < p.deadline {
		p.deadline = p.now + BacklogReadTime
	}
	p.state, p.holdEnd = stateRecording, holdEnd
	p.notifier.notifyRevoked(holdEnd.Reason)
}

func (p *Proxy) finishRecording() {
	frames := p.uplink.ConvertBacklog()
	p.declareBacklog(frames)
	p.releasePress()
	p.holdEnd.FrameCount = p.sentFrameCount + len(p.refusedFrames) + len(frames)
	p.trackBurst(p.holdEnd)
	p.finishPress(p.holdEnd.Reason)
}

// requestFloor answers a repeated request with the state of the open press. A request with a
// higher permitted priority replaces a press that is still waiting, and an emergency also replaces a hold.
func (p *Proxy) requestFloor(priority client.Priority) {
	if p.session.CallerSends {
		switch {
		case p.nextUplink == nil || p.nextInputEnd == 0:
		case p.limitPriority(priority) > max(p.priority, p.nextPriority):
			if p.postponeQueuedSpeech(); priority == client.PriorityEmergency && p.nextDeadline != 0 {
				p.nextUplink = media.NewUplink(p.session) // The caller's audio is still queued until nextDeadline.
			}
		case priority < client.PriorityEmergency:
			p.deferredPriority = max(p.deferredPriority, priority)
			p.notifyQueuePosition()
			return
		}
		p.nextInputEnd, p.deferredPriority = 0, 0
	}
	switch {
	case !p.session.CallerSends:
		p.notifier.notifyRefused(client.ReasonReceiveOnly)
	case p.state == stateIdle:
		p.startPress(priority, false)
	case p.state == stateHolding && p.priority < priority && p.limitPriority(priority) == client.PriorityEmergency:
		p.releaseFloor()
		p.nextPriority, p.nextUplink, p.nextDeadline = priority, media.NewUplink(p.session), p.now+maxQueueingTime
	case p.state == stateHolding:
		p.notifier.notifyGranted(p.permittedPriority, p.maxBurstEnd-p.now)
	case p.state == stateRequested && p.limitPriority(priority) <= p.priority:
		p.notifyQueuePosition()
	case p.state == stateRequested:
		p.releasePress()
		p.nextPriority = priority
	default:
		p.nextPriority = max(p.nextPriority, priority)
	}
}

// limitPriority returns the priority that the membership permits for a request of priority.
func (p *Proxy) limitPriority(priority client.Priority) client.Priority {
	profile := p.Handset.Profile()
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		if membership.Name == p.Group && membership.PriorityLimit != 0 {
			return min(priority, client.Priority(membership.PriorityLimit))
		}
	}
	return priority
}

func (p *Proxy) releaseFloor() {
	p.deferredPriority = 0
	if p.hasQueuedSpeech() {
		p.nextInputEnd = cmp.Or(p.nextInputEnd, p.now+releaseDelay)
		return
	}
	p.nextPriority, p.nextUplink = 0, nil
	switch p.state {
	case stateRequested:
		p.releasePress()
	case stateHolding:
		p.state, p.deadline = stateDraining, p.now+releaseDelay
	}
}

// startPress takes isDeferred for a request that has waited for an earlier press, and has raised any alarm already.
func (p *Proxy) startPress(priority client.Priority, isDeferred bool) {
	var request client.RequestID
	var err error
	if p.nextUplink != nil && p.nextInputEnd != 0 && p.isAlarmWithdrawnOrExpired() {
		priority = client.PriorityNormal
		if p.limitPriority(p.deferredPriority) > priority {
			priority, p.deferredPriority = p.deferredPriority, 0
			p.postponeQueuedSpeech()
		}
	}
	if isDeferred && priority == client.PriorityEmergency {
		request, err = p.Handset.PressForAlarm(p.Group)
	} else {
		request, err = p.Handset.Press(p.Group, priority)
	}
	if err != nil {
		p.notifier.notifyRefused(client.ReasonOffline)
		return
	}
	p.state, p.request, p.priority, p.permittedPriority = stateRequested, request, priority, 0
	p.messages.stopRetransmission()
}

func (p *Proxy) releasePress() {
	p.state, p.queuePosition = stateReleasing, 0
	p.Handset.Release(p.Group)
}

func (p *Proxy) finishPress(reason client.Reason) {
	switch p.state {
	case stateRequested:
		p.handleRefusal(reason)
	case stateHolding, stateDraining: // After a stall, a release can be handled before the audio that preceded it.
		if p.state == stateHolding || reason != client.ReasonReleased {
			p.notifier.notifyRevoked(reason)
		}
	}
	p.sentFrameCount, p.refusedFrameCount, p.refusedFrames = 0, 0, nil
	nextPriority := p.nextPriority
	p.state, p.queuePosition, p.nextPriority = stateIdle, 0, 0
	if nextPriority != 0 {
		p.startPress(nextPriority, true)
	}
	if p.state == stateIdle {
		p.discardNextUplink(reason)
		if p.requestHoldForSpeech(p.postponedSpeech, client.PriorityNormal) {
			p.postponedSpeech = nil
		}
	}
	p.AnnounceFloor()
}

func (p *Proxy) supportsQueueing() bool {
	return p.session.SupportsQueueing || !p.session.FloorAddress.IsValid()
}

func (p *Proxy) notifyQueuePosition() {
	if p.queuePosition > 0 && p.supportsQueueing() && !p.isPressOnlyForQueuedSpeech() {
		p.notifier.notifyQueued(p.queuePosition, cmp.Or(p.deferredPriority, p.permittedPriority))
	}
}

// refuseUnsupportedQueueing cancels the press of an MCPTT caller without mc_queueing once it waits
// behind a talker. The short wait after a burst, or for a pre-emption, is not a reason to refuse.
func (p *Proxy) refuseUnsupportedQueueing() {
	isPreempting := p.permittedPriority == client.PriorityEmergency && p.burst.Priority != client.PriorityEmergency
	if p.queuePosition > 0 && p.burst.Token != 0 && !p.supportsQueueing() && !isPreempting && !p.isPressOnlyForQueuedSpeech() {
		p.notifier.notifyRefused(reasonFloorTaken)
		p.releaseFloor()
		p.AnnounceFloor()
	}
}
