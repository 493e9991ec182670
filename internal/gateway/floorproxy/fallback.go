package floorproxy

import (
	"slices"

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

// CanRedirect reports whether no hold is in progress or ending.
func (p *Proxy) CanRedirect() bool { return p.press.state <= stateRequested }

// Redirect moves the open request and the queued speech to group, and announces that with tone. The owner has joined
// group. Alarms keep their group. It requires CanRedirect.
func (p *Proxy) Redirect(group string, tone Tone) {
	if p.press.state == stateRequested {
		p.Handset.Release(p.Group)
	}
	p.Group, p.press, p.talkerBurst = group, press{}, client.Event{}
	p.queueNotice(tone)
	p.AnnounceFloor()
	p.updatePress()
}

// MoveBursts puts the queued speech ahead of that of target. It does nothing during a request or a hold.
func (p *Proxy) MoveBursts(target *Proxy) {
	if len(p.queue) == 0 || p.request != nil || p.input.burst != nil || !p.CanRedirect() {
		return
	}
	for index, queued := range p.queue {
		target.queue = slices.Insert(target.queue, index,
			&queuedBurst{Burst: queued.Burst, isBuffered: true, isWarned: queued.isWarned})
	}
	p.queue = nil
	p.updatePress()
	target.updatePress()
}

// GetHeardBurst returns the EventBurstStarted of another handset's burst in progress, or the zero event.
func (p *Proxy) GetHeardBurst() client.Event { return p.talkerBurst }
