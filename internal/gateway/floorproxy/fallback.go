package floorproxy

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

// The tones by which an endpoint hears that it is in its site's fallback group, and that it has returned.
var (
	ToneFallback = Tone{1000, 1000, 500, 500, 0, 1000, 1000, 500, 500, 0, 1000, 1000, 500, 500}
	ToneReturned = Tone{500, 500, 1000, 1000, 0, 500, 500, 1000, 1000, 1000, 1000}
)

// ToneGroupChanged announces any other change of the group in which an endpoint talks.
var ToneGroupChanged = Tone{800, 0, 1000, 0, 1200}

// SelectMoveTone returns the tone for a move from the group previous to next.
func SelectMoveTone(previous, next string) Tone {
	switch {
	case wire.GroupID(next).IsFallbackGroup():
		return ToneFallback
	case wire.GroupID(previous).IsFallbackGroup():
		return ToneReturned
	}
	return ToneGroupChanged
}

// fallbackDetectionTime is how long a new handset may need to learn that its site is cut off.
const fallbackDetectionTime = 5 * time.Second

// IsAbandonedFallbackGroup reports whether group is a fallback group that a handset with fallback and uptime does not
// hear. It may never grant again.
func IsAbandonedFallbackGroup(group string, fallback client.Fallback, uptime time.Duration) bool {
	return group != fallback.Group && uptime >= fallbackDetectionTime && wire.GroupID(group).IsFallbackGroup()
}

// PrepareRedirect reports whether Redirect may follow, and is repeated until then. No hold is redirected, and no speech
// whose talker does not know of the move. An emergency does not wait for the end of its speech, but for that of tone.
func (p *Proxy) PrepareRedirect(tone Tone) bool {
	switch open := p.request; {
	case p.press.state > stateRequested:
		return false
	case p.input.burst == nil:
		return true
	case open != p.input.burst || open.Priority != client.PriorityEmergency:
		return false
	case open.moveToneEnd == 0:
		p.playTone(tone)
		open.moveToneEnd = p.toneEnd
	}
	return p.now >= p.request.moveToneEnd
}

// Redirect moves the open request to group, which the owner has joined, and announces that with tone. Only an emergency
// requests the floor before the end of that. It returns all queued speech, which belongs to the previous group.
// It requires PrepareRedirect.
func (p *Proxy) Redirect(group, returnGroup string, tone Tone) (previousSpeech []Burst) {
	if p.press.state == stateRequested {
		p.Handset.Release(p.Group)
	}
	p.setInput(p.input.burst)
	p.press, p.talkerBurst = press{}, client.Event{}
	previousSpeech, p.queue = p.ListBursts(), nil
	p.Group, p.ReturnGroup = group, returnGroup
	open := p.request
	if open == nil || open.moveToneEnd == 0 {
		p.queueMoveTone(tone)
	}
	if len(previousSpeech) > 0 {
		p.queueNotice(ToneNotLive)
	}
	if open != nil {
		open.Frames, open.ReturnGroup, open.isWarned, open.moveToneEnd, open.retryAt = nil, returnGroup, false, 0, 0
		open.Audience = p.describeAudience()
		if p.queue = append(p.queue, open); open.isBuffered {
			open.startBuffering(p.now)
		}
	}
	p.AnnounceFloor()
	p.updatePress()
	return previousSpeech
}

// TakeReturningBursts removes the finished speech of an abandoned fallback group, and returns it by the group that this
// had replaced, whose members were all in its audience. Speech that such a group would refuse stays queued.
func (p *Proxy) TakeReturningBursts() map[string][]Burst {
	if len(p.queue) == 0 || p.press.state > stateRequested {
		return nil
	}
	taken, talkGroups := map[string][]Burst{}, p.Handset.Profile().ListTalkGroups()
	p.queue = slices.DeleteFunc(p.queue, func(queued *queuedBurst) bool {
		target := cmp.Or(queued.ReturnGroup, p.ReturnGroup)
		if queued == p.request || queued == p.input.burst || !slices.Contains(talkGroups, target) {
			return false
		}
		if queued.ReturnGroup = ""; len(queued.Frames) > 0 {
			taken[target], queued.Frames = append(taken[target], queued.Burst), nil
		}
		return true
	})
	p.updatePress()
	return taken
}

// GetHeardBurst returns the EventBurstStarted of another handset's burst in progress, or the zero event.
func (p *Proxy) GetHeardBurst() client.Event { return p.talkerBurst }
