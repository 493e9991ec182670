// Package floorproxy requests and holds a group's floor on behalf of an endpoint that knows no floor, such as a phone
// or a radio. It keys, buffers speech until the grant, paces it, and signals the outcome with tones. The group's
// controller makes every decision. The package does no I/O and counts time in ticks.
//
// The owner of a Proxy:
//   - sets its exported fields, joins the group, and calls SetEndpoint;
//   - calls Tick once per client.FrameDuration, and HandleEvent with each event of the group or of no group;
//   - passes the user's keys to RequestFloor, ReleaseFloor and WithdrawAlarms, and its audio to HandleFrame;
//   - saves ListBursts, and passes the saved bursts to AddBursts after a crash;
//   - when the endpoint leaves, calls Tick while PrepareEnd returns true, and then Close. It passes the result to
//     AddBursts of the group's next Proxy.
//
// Each request is a Burst in one queue, and owns its frames and its priority. The oldest burst of the highest priority
// requests the floor, and an emergency also interrupts the hold of any other burst, which keeps its unsent frames.
// Each frame that HandleFrame takes is sent, recorded, returned by Close or reported to OnSpeechDiscarded, once.
package floorproxy

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/client"
)

// The reasons for which the proxy itself ends a request or discards speech.
const (
	ReasonMediaTimeout client.Reason = "media_timeout"
	ReasonFloorTaken   client.Reason = "floor_taken"
	ReasonInvalidAudio client.Reason = "invalid_audio"
)

// Handset is the part of client.Handset that a Proxy uses. Its methods must not call the Proxy.
type Handset interface {
	Press(group string, priority client.Priority) (client.RequestID, error)
	PressForAlarm(group string) (client.RequestID, error)
	DescribeAudience(group string) client.Audience
	PressForAudience(audience client.Audience, priority client.Priority) (client.RequestID, error)
	Release(group string)
	GetHoldEnd(group string) client.Event
	Profile() client.Profile
	RaiseAlarm(group string) (client.Alarm, error)
	WithdrawAlarms() error
	OwnAlarms() []client.Alarm
	SendFrame(group string, payload []byte) error
	SetBacklog(group string, firstSequence uint32, frames [][]byte) error
}

// Notifier reports floor events to an endpoint whose protocol has messages for them. It must not call the Proxy.
type Notifier interface {
	NotifyQueued(position int, priority client.Priority)
	NotifyGranted(priority client.Priority, remaining time.Duration)
	NotifyRefused(reason client.Reason)
	NotifyRevoked(reason client.Reason)
	// NotifyFloor reports the EventBurstStarted of the current talker, or an idle floor with the zero event.
	NotifyFloor(burst client.Event)
}

// Endpoint describes what the endpoint can do at present.
type Endpoint struct {
	// CanSend is false while its requests are to be refused. CanHear is false while tones must wait.
	CanSend, CanHear bool
	// RefusesQueueing ends a request that waits behind a talker with ReasonFloorTaken.
	RefusesQueueing bool
	// Notifier replaces the tones of floor events, unless it is nil. Alarms and storage always use tones.
	Notifier Notifier
}

// Proxy is the floor state of one endpoint in one group. It is not safe for concurrent use.
type Proxy struct {
	Handset Handset
	Group   string
	// AlarmGroups, or else Group, are those of the endpoint's alarms. It hears the state of no others.
	AlarmGroups []string
	// ReturnGroup is the group that Group replaces, if that is a fallback group.
	ReturnGroup string
	// BuffersUntilGrant keeps the speech between each request and its grant, for an endpoint whose user does not wait
	// for a tone. Without it, only an emergency that follows unfinished speech of the endpoint is buffered.
	BuffersUntilGrant bool
	// PlayTone replaces the tone that is playing.
	PlayTone func(Tone)
	// OnSpeechDiscarded receives the length of speech that is neither sent nor recorded.
	OnSpeechDiscarded func(frameCount int, reason client.Reason)
	// FlushInput, unless it is nil, runs before a burst stops taking frames. It passes the audio that the owner still
	// has, such as that behind a missing packet, to HandleFrame.
	FlushInput func()
	// OnSpeechQueued, unless it is nil, asks for ListBursts to be saved while speech arrives without a hold. It must not block.
	OnSpeechQueued func()
	// OnBacklogReturned, unless it is nil, receives the rest of an interrupted hold before the handset drops its copy.
	OnBacklogReturned func(rest Burst)
	// OnReadBack receives the argument of MarkReadBack, and the token of the first hold that has sent frames of that speech.
	OnReadBack func(orderToken, token uint64)
	// MoveEmergencySpeech, unless it is nil, takes the buffered speech of an emergency in a receive-only Group, and
	// queues it in one of talkGroups, which is not empty. That happens if the profile was unknown or outdated.
	MoveEmergencySpeech func(refused Burst, talkGroups []string)
	// FollowsProfile means that a profile has chosen Group, and no caller. MoveEmergencySpeech then also applies if the
	// group or the membership has ended.
	FollowsProfile bool
	// ReopenGroup, unless it is nil, follows a refusal with client.ReasonNoSuchGroup. It reports whether a later press
	// may succeed, and must not block.
	ReopenGroup func() (mayReopen bool)

	endpoint Endpoint
	// now is the sum of all ticks.
	now time.Duration
	// talkerBurst is the EventBurstStarted of the burst being received, or the zero event.
	talkerBurst client.Event

	// queue has the unfinished bursts, oldest first.
	queue []*queuedBurst
	// request is the burst for which the endpoint's key is down, or nil.
	request *queuedBurst
	input   input
	press   press

	alarm  alarmAnnouncer
	bursts burstAnnouncer
	// toneEnd is when the latest tone ends.
	toneEnd time.Duration
}

// SetEndpoint releases the floor if the endpoint stops sending or hearing, so that the group gets no music on hold.
func (p *Proxy) SetEndpoint(endpoint Endpoint) {
	isSuspended := !endpoint.CanSend || p.endpoint.CanHear && !endpoint.CanHear
	if p.endpoint = endpoint; endpoint.Notifier == nil {
		p.endpoint.Notifier = toneNotifier(p.playTone)
	}
	if isSuspended {
		p.ReleaseFloor()
	}
}

// RequestFloor raises an alarm for each emergency, even one that it refuses. It answers a repeated request with the
// state of the open one. A higher permitted priority replaces a waiting request, and an emergency also replaces a hold.
func (p *Proxy) RequestFloor(priority client.Priority) {
	alarmID := ""
	if priority == client.PriorityEmergency {
		alarmID = p.raiseAlarm()
	}
	p.requestBurst(priority, alarmID)
}

// RequestForAlarm is RequestFloor for the speech of an open alarm, to which it adds no press.
func (p *Proxy) RequestForAlarm(alarmID string) { p.requestBurst(client.PriorityEmergency, alarmID) }

func (p *Proxy) requestBurst(priority client.Priority, alarmID string) {
	created := &queuedBurst{Burst: Burst{Priority: priority, AlarmID: alarmID, ReturnGroup: p.ReturnGroup}}
	created.Audience = p.describeAudience()
	limit, open := p.getPriorityLimit(), p.request
	isEmergency := min(priority, limit) == client.PriorityEmergency
	switch {
	case !p.endpoint.CanSend:
		p.endpoint.Notifier.NotifyRefused(client.ReasonReceiveOnly)
	case open == nil || min(priority, limit) > open.Priority && (isEmergency || !p.isHolding(open)):
		isSpeaking := slices.ContainsFunc(p.queue, func(queued *queuedBurst) bool {
			return len(queued.Frames) > 0 || queued.isBuffered || p.isHolding(queued)
		})
		p.openRequest(created, p.BuffersUntilGrant || isEmergency && isSpeaking)
	default:
		if open.Priority == priority {
			open.AlarmID = created.AlarmID
		}
		p.repeatAnswer()
	}
}

// describeAudience returns Burst.Audience for a request that opens now.
func (p *Proxy) describeAudience() client.Audience {
	return p.Handset.DescribeAudience(cmp.Or(p.ReturnGroup, p.Group))
}

// MarkReadBack says that the speech of the open request is the read-back of the order with orderToken, unless that is zero.
func (p *Proxy) MarkReadBack(orderToken uint64) {
	if p.request != nil && orderToken != 0 {
		p.request.orderToken = orderToken
	}
}

// IsIdle reports whether the proxy has no request, press or queued speech.
func (p *Proxy) IsIdle() bool { return p.press.state == stateIdle && len(p.queue) == 0 }

// NeedsTick reports whether a timer of the proxy is running. Otherwise the owner may omit Tick.
func (p *Proxy) NeedsTick() bool {
	hasNotice := len(p.bursts.unconfirmed)+len(p.bursts.notices) > 0
	return !p.IsIdle() || hasNotice || p.alarm.tone != nil || p.now < p.toneEnd
}

// SetGroup moves an idle proxy to group, which the owner has joined.
func (p *Proxy) SetGroup(group string) {
	p.Group, p.talkerBurst = group, client.Event{}
	p.alarm.latest = client.Alarm{}
}

// ReleaseFloor ends or cancels the open request. The speech that it has queued is still sent.
func (p *Proxy) ReleaseFloor() {
	if p.request != nil {
		p.closeRequest(releaseDelay)
		p.updatePress()
	}
}

// GetQueuePosition returns zero unless the open request waits in the controller's queue.
func (p *Proxy) GetQueuePosition() (position int, priority client.Priority) {
	switch p.request {
	case nil:
		return 0, 0
	case p.press.burst:
		return p.press.queuePosition, p.press.permittedPriority
	default:
		return p.press.queuePosition, p.request.Priority
	}
}

// AnnounceFloor tells an endpoint that does not hold the floor who does.
func (p *Proxy) AnnounceFloor() {
	// An idle floor is not announced to a requester, whose client would take it as the answer.
	if p.press.state <= stateRequested && (p.request == nil || p.isQueuedBehindTalker()) {
		p.endpoint.Notifier.NotifyFloor(p.talkerBurst)
	}
}

// Tick forwards the audio that is due and runs the timers.
func (p *Proxy) Tick() {
	p.now += client.FrameDuration
	p.announceAlarm()
	p.announceBursts()
	p.reportQueuedSpeech()
	p.expireInput()
	p.refuseUnsupportedQueueing()
	if p.press.state == stateHolding {
		p.sendDueFrames()
	}
	p.updatePress()
}

// HandleEvent processes an event of the handset.
func (p *Proxy) HandleEvent(event client.Event) {
	switch {
	case event.Type == client.EventAlarmChanged:
		p.handleAlarm(*event.Alarm)
		p.updatePriorities()
	case event.Type == client.EventBurstStarted:
		p.talkerBurst = event
		p.AnnounceFloor()
		p.refuseUnsupportedQueueing()
	case event.Type == client.EventBurstEnded && event.Token == p.talkerBurst.Token:
		p.talkerBurst = client.Event{}
		p.AnnounceFloor()
	case event.Type == client.EventLiveLost || event.Type == client.EventLiveRestored:
		p.handleLiveChange(event)
	case event.Type == client.EventBurstStored || event.Type == client.EventBurstNotStored:
		p.handleStorageOutcome(event)
	case p.press.state != stateIdle && event.Request == p.press.id:
		p.handlePressEvent(event)
	}
	p.updatePress()
}

// PrepareEnd releases the floor, and reports whether speech is still queued, or may yet turn out to be unrecorded.
func (p *Proxy) PrepareEnd() (needsTick bool) {
	p.ReleaseFloor()
	return p.awaitsRecordingOutcome() || slices.ContainsFunc(p.queue, func(queued *queuedBurst) bool {
		return !p.isHolding(queued) || len(queued.Frames) > 0
	})
}

// Close ends the press, and returns the speech that is neither sent nor recorded. No other method may follow it.
func (p *Proxy) Close() []Burst {
	p.request = nil
	p.setInput(nil)
	if holdEnd, hasEnded := p.findHoldEnd(); hasEnded && holdEnd.IsBurstOpen && p.press.state == stateHolding {
		p.startRecording(holdEnd)
	}
	switch p.press.state {
	case stateHolding:
		if !p.press.burst.hasBacklog() {
			p.sendFrames(maxJitterFrames)
		}
		p.releasePress()
	case stateRequested:
		p.releasePress()
	case stateRecording:
		p.finishRecording()
	}
	// The hold may have ended before the release, in which case the handset has recorded its backlog.
	if holdEnd, hasEnded := p.findHoldEnd(); hasEnded {
		p.finishHold(holdEnd)
	}
	return p.ListBursts()
}

func (p *Proxy) repeatAnswer() {
	position, priority := p.GetQueuePosition()
	if p.isHolding(p.request) {
		p.endpoint.Notifier.NotifyGranted(p.press.permittedPriority, p.press.maxBurstEnd-p.now)
	} else if position > 0 && !p.endpoint.RefusesQueueing {
		p.endpoint.Notifier.NotifyQueued(position, priority)
	}
}

func (p *Proxy) isQueuedBehindTalker() bool {
	return p.press.queuePosition > 0 && p.talkerBurst.Token != 0
}

// refuseUnsupportedQueueing ignores the short wait after a burst, and that for a pre-emption.
func (p *Proxy) refuseUnsupportedQueueing() {
	isPreempting := p.press.permittedPriority == client.PriorityEmergency &&
		p.talkerBurst.Priority != client.PriorityEmergency
	isWaiting := p.isQueuedBehindTalker() || p.press.queuePosition > 0 && p.now >= p.press.queuedAt+maxTurnoverTime
	if p.endpoint.RefusesQueueing && p.request != nil && isWaiting && !isPreempting {
		p.endpoint.Notifier.NotifyRefused(ReasonFloorTaken)
		p.ReleaseFloor()
		p.AnnounceFloor()
	}
}
