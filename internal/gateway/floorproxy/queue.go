package floorproxy

import (
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/floor"
)

const (
	// MaxBufferingTime bounds the speech that a burst takes before its grant, and the backlog that a hold adds to it.
	MaxBufferingTime  = floor.MaxEmergencyBacklog
	maxBufferedFrames = int(MaxBufferingTime / client.FrameDuration)
	// maxQueuedFrames and maxQueuedBursts bound the buffered speech of a long outage to about 3 MB, and as much again for
	// emergencies.
	maxQueuedFrames = 16 * maxBufferedFrames
	maxQueuedBursts = 256
)

// Burst is speech that waits for a hold. Its JSON form is part of stored files.
type Burst struct {
	// Frames are 20 ms Opus packets. Their elements are never modified.
	Frames   [][]byte        `json:"frames"`
	Priority client.Priority `json:"priority"`
	// AlarmID identifies the alarm of an emergency. Its withdrawal changes Priority to normal.
	AlarmID string `json:"alarmId,omitempty"`
	// IsAlarmExpired means that the handset has dropped that alarm, as it does an hour after the acknowledgement. The
	// burst then has normal priority. Each Proxy determines it anew.
	IsAlarmExpired bool `json:"-"`
	// ReturnGroup is Proxy.ReturnGroup at the request, or the argument of BindProvisionalBursts.
	ReturnGroup string `json:"returnGroup,omitempty"`
	// Audience is that of the request, or of its ReturnGroup. It applies only in its own group, and is zero in older files.
	Audience client.Audience `json:"audience,omitzero"`
	// IsProvisional is true from Proxy.MarkProvisional until the group accepts a press, or a profile rules it out.
	IsProvisional bool `json:"isProvisional,omitempty"`
	// isWarned is true while the burst's ToneNotStored is to be followed by ToneStored.
	isWarned bool
}

// queuedBurst is a Burst with the state that lasts only as long as its proxy.
type queuedBurst struct {
	Burst
	// isBuffered means that the burst has or takes speech without a hold, so that its press is repeated in an outage.
	isBuffered bool
	// bufferingEnd is when the endpoint is told that a buffered burst still has no hold.
	bufferingEnd time.Duration
	// needsWarning is true until that ToneNotStored.
	needsWarning bool
	// isAnswered means that the endpoint's request has been queued or granted.
	isAnswered bool
	// isContinued means that the endpoint will request the floor again for the rest of this speech.
	isContinued bool
	retryAt     time.Duration
	// refusalCount counts the permanent refusals that the profile did not explain.
	refusalCount int
	// hasProfile means that SettleProvisionalBursts has seen the burst.
	hasProfile bool
	// orderToken is the argument of MarkReadBack until OnReadBack.
	orderToken uint64
	// moveToneEnd is when the tone ends that has announced a redirection during the request, or zero.
	moveToneEnd time.Duration
}

func (b *queuedBurst) getPriority() client.Priority {
	if b.IsAlarmExpired {
		return client.PriorityNormal
	}
	return b.Priority
}

func (b *queuedBurst) hasBacklog() bool { return len(b.Frames) > maxJitterFrames }

func (b *queuedBurst) startBuffering(now time.Duration) {
	b.isBuffered, b.bufferingEnd, b.needsWarning = true, now+MaxBufferingTime, true
}

// ListBursts returns the speech that a crash would lose, oldest first. The handset saves the backlog of its hold.
func (p *Proxy) ListBursts() []Burst { return p.listBursts(false) }

// ListUnsentBursts is ListBursts with the backlog of the hold, for when the handset cannot save that.
func (p *Proxy) ListUnsentBursts() []Burst { return p.listBursts(true) }

func (p *Proxy) listBursts(includesBacklog bool) (bursts []Burst) {
	for _, queued := range p.queue {
		listed := queued.Burst
		if p.isHolding(queued) && !includesBacklog {
			listed.Frames = listed.Frames[len(p.listHoldFrames()):]
		}
		if listed.Frames = slices.Clip(listed.Frames); len(listed.Frames) > 0 {
			bursts = append(bursts, listed)
		}
	}
	return bursts
}

// AddBursts queues speech from Close or ListBursts of an earlier Proxy. It precedes the requests of its priority.
func (p *Proxy) AddBursts(bursts []Burst) {
	for index, added := range bursts {
		p.queue = slices.Insert(p.queue, index, &queuedBurst{Burst: added, isBuffered: true})
	}
	p.updatePriorities()
	p.updatePress()
}

// isQueueFull counts only emergency speech if isEmergency is set.
func (p *Proxy) isQueueFull(isEmergency bool) bool {
	burstCount, frameCount := 0, 0
	for _, queued := range p.queue {
		if !isEmergency || queued.Priority == client.PriorityEmergency {
			burstCount, frameCount = burstCount+1, frameCount+len(queued.Frames)
		}
	}
	return burstCount >= maxQueuedBursts || frameCount >= maxQueuedFrames
}

// openRequest replaces the open request by one for created. A full queue refuses only ordinary requests.
func (p *Proxy) openRequest(created *queuedBurst, isBuffered bool) {
	isFull := p.isQueueFull(created.Priority == client.PriorityEmergency)
	if isFull && created.Priority != client.PriorityEmergency {
		p.endpoint.Notifier.NotifyRefused(client.ReasonQueueFull)
		return
	}
	p.closeRequest(releaseDelay)
	if remainder := p.findRemainder(created); remainder != nil && isBuffered {
		created, remainder.isContinued = remainder, false
	} else {
		p.queue = append(p.queue, created)
	}
	p.request = created
	if isBuffered {
		created.startBuffering(p.now)
		if p.setInput(created); isFull {
			p.input.frameLimit = 0
		}
	}
	if p.updatePress(); p.request != nil {
		p.repeatAnswer()
	}
}

// ContinueSpeech is for Notifier.NotifyRevoked. It keeps the frames that the hold has not sent, because the endpoint
// will request the floor again without its user's action.
func (p *Proxy) ContinueSpeech() {
	if p.request != nil {
		p.request.isContinued = true
	}
}

// findRemainder returns the burst whose few unsent frames can begin the speech of created, or nil. Otherwise they take a
// hold of their own.
func (p *Proxy) findRemainder(created *queuedBurst) *queuedBurst {
	if len(p.queue) == 0 || p.press.state > stateRequested {
		return nil
	}
	last := p.queue[len(p.queue)-1]
	if !last.isContinued || last.hasBacklog() || last.Priority != created.Priority || last.AlarmID != created.AlarmID {
		return nil
	}
	return last
}

// closeRequest ends the open request, whose burst takes frames for a further inputDelay.
func (p *Proxy) closeRequest(inputDelay time.Duration) {
	closed := p.request
	if p.request = nil; closed == nil {
		return
	}
	if p.input.burst == closed {
		p.input.deadline = p.now + inputDelay
		p.expireInput()
	}
	p.updatePriorities()
}

// updatePriorities demotes the released speech of withdrawn and expired alarms. It stores a withdrawal in the burst,
// because the next press reopens the same alarm.
func (p *Proxy) updatePriorities() {
	for _, queued := range p.queue {
		if queued == p.request || queued.AlarmID == "" {
			continue
		}
		alarms := p.Handset.OwnAlarms()
		index := slices.IndexFunc(alarms, func(own client.Alarm) bool { return own.ID == queued.AlarmID })
		if queued.IsAlarmExpired = index < 0; index >= 0 && alarms[index].IsWithdrawn {
			queued.Priority, queued.AlarmID = client.PriorityNormal, ""
		}
	}
}

// getPriorityLimit returns the highest priority that the membership permits.
func (p *Proxy) getPriorityLimit() client.Priority {
	profile := p.Handset.Profile()
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		if membership.Name == p.Group && membership.PriorityLimit != 0 {
			return client.Priority(membership.PriorityLimit)
		}
	}
	return client.PriorityEmergency
}

// selectNextBurst removes the finished bursts, and returns the oldest one of the highest permitted priority, or nil.
func (p *Proxy) selectNextBurst() (next *queuedBurst, preempts bool) {
	p.queue = slices.DeleteFunc(p.queue, func(queued *queuedBurst) bool {
		return len(queued.Frames) == 0 && queued != p.request && queued != p.input.burst
	})
	if len(p.queue) == 0 {
		return nil, false
	} else if len(p.queue) == 1 {
		return p.queue[0], false
	}
	limit := p.getPriorityLimit()
	next = slices.MaxFunc(p.queue, func(first, second *queuedBurst) int {
		return int(min(first.getPriority(), limit)) - int(min(second.getPriority(), limit))
	})
	return next, min(next.getPriority(), limit) == client.PriorityEmergency
}

// discardFrames reports the frames of discarded as lost, and removes them.
func (p *Proxy) discardFrames(discarded *queuedBurst, reason client.Reason) {
	if frameCount := len(discarded.Frames); frameCount > 0 {
		discarded.Frames = nil
		p.OnSpeechDiscarded(frameCount, reason)
	}
}
