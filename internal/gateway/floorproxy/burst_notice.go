package floorproxy

import (
	"slices"
	"time"

	"ringtalk/client"
)

const (
	// ConfirmationTimeout is how long after a hold the endpoint is told that its burst is not confirmed as stored.
	ConfirmationTimeout = 10 * time.Second
	// maxNoticeDelay is how long a notice waits for the end of another talker's burst, whose audio it would replace.
	maxNoticeDelay = 30 * time.Second
)

// ownBurst is a burst of the endpoint that is not confirmed as stored.
type ownBurst struct {
	group string
	token uint64
	// unsentCount is the number of its frames that only the recording has.
	unsentCount int
	deadline    time.Duration
	// isReported is true after its ToneNotStored, and awaitsStoredTone until a final failure of any burst.
	isReported, awaitsStoredTone bool
}

// burstAnnouncer tells the endpoint of speech that is not live or not stored. An ordinary burst causes no tone.
type burstAnnouncer struct {
	unconfirmed []ownBurst
	// notices has the tones that the endpoint has not heard to their end, each at most once.
	notices []Tone
	// queuedAt is when notices last ceased to be empty.
	queuedAt time.Duration
	// isPlaying says that the proxy's latest tone is notices[0].
	isPlaying bool
	// announcesMove says that notices[0] is the tone of a move. It waits for no talker, and an ordinary request waits for it.
	announcesMove bool
}

// playTone replaces the tone that is playing. An interrupted notice is repeated later.
func (p *Proxy) playTone(tone Tone) {
	p.toneEnd, p.bursts.isPlaying = p.now+tone.Duration(), false
	p.PlayTone(tone)
}

func (p *Proxy) queueNotice(tone Tone) {
	a := &p.bursts
	if len(a.notices) == 0 {
		a.queuedAt = p.now
	}
	if index := slices.IndexFunc(a.notices, func(queued Tone) bool { return slices.Equal(queued, tone) }); index >= 0 {
		if index == len(a.notices)-1 {
			return
		}
		a.notices, a.isPlaying = slices.Delete(a.notices, index, index+1), a.isPlaying && index > 0
	}
	a.notices = append(a.notices, tone)
}

// queueMoveTone replaces the tone of an earlier move, and precedes the other notices.
func (p *Proxy) queueMoveTone(tone Tone) {
	a := &p.bursts
	if a.announcesMove {
		a.notices = a.notices[1:]
	}
	if len(a.notices) == 0 {
		a.queuedAt = p.now
	}
	a.notices, a.isPlaying, a.announcesMove = slices.Insert(a.notices, 0, tone), false, true
}

// awaitsMoveTone reports whether the user who has requested next has not yet heard which group gets it.
func (p *Proxy) awaitsMoveTone(next *queuedBurst) bool {
	return p.bursts.announcesMove && p.endpoint.CanHear && next == p.request && next.Priority != client.PriorityEmergency
}

func (p *Proxy) trackBurst(ended ownBurst) {
	ended.group, ended.deadline, ended.awaitsStoredTone = p.Group, p.now+ConfirmationTimeout, ended.isReported
	p.bursts.unconfirmed = append(p.bursts.unconfirmed, ended)
}

// findOwnBurst returns the index of the burst of event in p.bursts.unconfirmed, or -1. The proxy may have left its group.
func (p *Proxy) findOwnBurst(event client.Event) int {
	return slices.IndexFunc(p.bursts.unconfirmed, func(burst ownBurst) bool {
		return burst.group == event.Group && burst.token == event.Token
	})
}

// handleLiveChange takes an EventLiveLost, which follows at least one frame that has expired, or an EventLiveRestored.
func (p *Proxy) handleLiveChange(event client.Event) {
	isLost := event.Type == client.EventLiveLost
	index := p.findOwnBurst(event)
	if index >= 0 && isLost {
		p.bursts.unconfirmed[index].unsentCount++
	} else if index < 0 && p.press.state >= stateHolding {
		if p.press.isNotLive = isLost; isLost {
			p.press.notLiveCount++
		}
	}
	if isLost {
		p.queueNotice(ToneNotLive)
	}
}

// awaitsRecordingOutcome reports whether unsent frames may still turn out to have no recording.
func (p *Proxy) awaitsRecordingOutcome() bool {
	return slices.ContainsFunc(p.bursts.unconfirmed, func(burst ownBurst) bool {
		return burst.unsentCount > 0 && p.now < burst.deadline
	})
}

// handleStorageOutcome takes an EventBurstStored or EventBurstNotStored.
func (p *Proxy) handleStorageOutcome(event client.Event) {
	a := &p.bursts
	index := p.findOwnBurst(event)
	if index < 0 {
		return
	}
	if isRetried := event.Reason == client.ReasonDiskFull || event.Reason == client.ReasonStorageFailed; isRetried {
		a.unconfirmed[index].deadline = p.now
		return
	}
	ended := a.unconfirmed[index]
	a.unconfirmed = slices.Delete(a.unconfirmed, index, index+1)
	hasWarning := slices.ContainsFunc(a.unconfirmed, isBurstReported) ||
		slices.ContainsFunc(p.queue, func(queued *queuedBurst) bool { return queued.isWarned })
	switch {
	case event.Reason == client.ReasonRecordingOff && ended.unsentCount == 0:
	case event.Type == client.EventBurstNotStored:
		if p.reportFinalFailure(); ended.unsentCount > 0 {
			p.OnSpeechDiscarded(ended.unsentCount, event.Reason)
		}
	case ended.awaitsStoredTone && !hasWarning:
		p.queueNotice(ToneStored)
	}
}

// reportFinalFailure also forgets the earlier and the pending warnings, because their ToneStored would seem to cover the failure.
func (p *Proxy) reportFinalFailure() {
	for index := range p.bursts.unconfirmed {
		p.bursts.unconfirmed[index].awaitsStoredTone = false
	}
	for _, queued := range p.queue {
		queued.isWarned, queued.needsWarning = false, false
	}
	p.queueNotice(ToneNotStored)
}

func isBurstReported(burst ownBurst) bool { return burst.awaitsStoredTone }

func (p *Proxy) announceBursts() {
	a := &p.bursts
	for index := range a.unconfirmed {
		if burst := &a.unconfirmed[index]; !burst.isReported && p.now >= burst.deadline {
			burst.isReported, burst.awaitsStoredTone = true, true
			p.queueNotice(ToneNotStored)
		}
	}
	for _, queued := range p.queue {
		if queued.needsWarning && p.now >= queued.bufferingEnd && len(queued.Frames) > 0 && !p.isHolding(queued) {
			queued.needsWarning, queued.isWarned = false, true
			p.queueNotice(ToneNotStored)
		}
	}
	switch {
	case !p.endpoint.CanHear:
		a.isPlaying = false
	case p.now <= p.toneEnd:
	case a.isPlaying:
		a.notices, a.isPlaying, a.announcesMove = a.notices[1:], false, false
	case len(a.notices) > 0 && (a.announcesMove || p.talkerBurst.Token == 0 || p.now >= a.queuedAt+maxNoticeDelay):
		p.playTone(a.notices[0])
		a.isPlaying = true
	}
}
