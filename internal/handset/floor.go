package handset

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// Press requests the floor of a joined group. Events with the returned ID report the outcome.
func (h *Handset) Press(group string, priority Priority) (RequestID, error) {
	h.raiseAlarmForPress(group, priority)
	return h.requestFloor(group, priority)
}

// PressForAlarm is Press with PriorityEmergency, but raises an alarm only if the handset has none, open or acknowledged.
func (h *Handset) PressForAlarm(group string) (RequestID, error) {
	if !h.alarms.HasAlarm() {
		h.raiseAlarmForPress(group, PriorityEmergency)
	}
	return h.requestFloor(group, PriorityEmergency)
}

func (h *Handset) requestFloor(group string, priority Priority) (RequestID, error) {
	if _, err := h.startPress(group, h.lastRequest+1, priority); err != nil {
		return 0, err
	}
	return h.lastRequest, nil
}

// Resume is Press for a gateway whose user numbers its own requests, in increasing order. If
// another handset with the same credentials and Config.Instance made the request, this one takes
// it over with its queue position or token, and continues the burst at nextSequence.
//
// Only Release ends such a request at the controller, because only the user knows when it has
// stopped talking.
func (h *Handset) Resume(group string, request RequestID, priority Priority, nextSequence uint32) error {
	started, err := h.startPress(group, request, priority)
	if err == nil {
		started.isResumed, started.firstSequence = true, nextSequence%wire.SequenceLimit
		// A burst that continues was granted before, and any missing alarm was raised then.
		started.entry.HasAlarm = started.entry.HasAlarm && (nextSequence > 0 || h.alarms.HasResumedAlarm())
		h.lastResumedRequest = max(h.lastResumedRequest, request)
	}
	return err
}

func (h *Handset) startPress(group string, request RequestID, priority Priority) (*press, error) {
	c, err := h.findJoinedCall(group)
	switch {
	case err != nil:
		return nil, err
	case priority < PriorityNormal || priority > PriorityEmergency:
		return nil, ErrInvalidPriority
	case c.getOpenPress() != nil:
		return nil, ErrAlreadyPressed
	}
	c.endOpenBurst()
	h.privateCalls.renewCall(group)
	h.lastRequest = max(h.lastRequest, request)
	if !c.subscription.Route().GetDelegated() {
		c.subscription.ProbeParents() // The replies say which replica should take the frames.
	}
	return c.addPress(request, priority), nil
}

// mayBeResumed reports whether request may belong to the user of a gateway, here or on another handset
// with the same Config.Instance.
func (h *Handset) mayBeResumed(request RequestID) bool {
	isLaterPress := request > h.lastResumedRequest && request <= h.lastRequest
	return h.lastResumedRequest != 0 && !isLaterPress
}

// Release ends the hold in a group, or cancels the request. Without either it has no effect. It also
// ends a resumed request in a group that has just been left.
func (h *Handset) Release(group string) {
	c := h.findCall(wire.GroupID(group))
	if c == nil {
		return
	}
	c.endOpenBurst()
	if len(c.presses) > 0 {
		latest := c.presses[len(c.presses)-1]
		if open := c.getOpenPress(); open != nil {
			latest = open
			open.end(ReasonReleased)
		}
		latest.startRelease()
	}
}

// Abandon forgets the open request in a group without an event or a message, because another
// handset has taken it over with Resume.
func (h *Handset) Abandon(group string) {
	if c, err := h.findJoinedCall(group); err == nil && c.getOpenPress() != nil {
		c.getOpenPress().remove()
		h.recordings.EndHold(c.group, false)
	}
}

// SendFrame transmits 20 ms of audio captured now. It does not retain payload.
func (h *Handset) SendFrame(group string, payload []byte) error {
	return h.SendFrameCapturedAt(group, payload, 0)
}

// SendFrameCapturedAt is SendFrame for audio captured age ago. A frame too old to be played still
// takes its sequence number.
func (h *Handset) SendFrameCapturedAt(group string, payload []byte, age time.Duration) error {
	c, err := h.findJoinedCall(group)
	if err != nil {
		return err
	}
	open := c.getOpenPress()
	if open == nil || !open.checkHold() {
		return ErrNotHolder
	}
	if len(payload) > wire.MaxFramePayloadSize {
		return ErrFrameTooLarge
	}
	open.backlog.observeFrame(c.getTime())
	return c.sender.addFrame(payload, c.getTime().Add(-max(age, 0)))
}

func (c *call) getOpenPress() *press {
	if index := slices.IndexFunc(c.presses, (*press).isOpen); index >= 0 {
		return c.presses[index]
	}
	return nil
}

func (c *call) findPress(request RequestID) *press {
	hasRequestID := func(candidate *press) bool { return candidate.id == request }
	if index := slices.IndexFunc(c.presses, hasRequestID); index >= 0 {
		return c.presses[index]
	}
	return nil
}

func (c *call) handleFloorStatus(status *wire.FloorStatus) {
	request := RequestID(status.Entry.Request)
	if known := c.findPress(request); known != nil {
		known.handleStatus(status)
	} else if status.Phase != wire.FloorPhase_FLOOR_PHASE_ENDED && !c.handset.mayBeResumed(request) {
		// A delayed copy of a refused request has reached the queue.
		forgotten := c.addPress(request, PriorityNormal)
		forgotten.wasForgotten = true
		forgotten.startRelease()
	}
}
