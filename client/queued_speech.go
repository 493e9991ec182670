package client

import "time"

// Audience tells those for whom a gateway has captured speech from later holders of their name. Its JSON form is part of
// stored files.
type Audience struct {
	Group string `json:"group"`
	// Version is one that Group had at CapturedAt, or zero if the profile had none.
	Version    uint64    `json:"version,omitempty"`
	CapturedAt time.Time `json:"capturedAt"`
}

// DescribeAudience returns the audience of speech for group whose capture begins now.
func (h *Handset) DescribeAudience(group string) Audience {
	audience := Audience{Group: group, CapturedAt: time.Now()}
	h.runOnLoop(func() { audience.Version = h.inline.core.GetGroupVersion(group) })
	return audience
}

// PressForAudience is Press, or PressForAlarm with PriorityEmergency, for speech that has been captured for audience. It
// is refused with ReasonNoSuchGroup if another group has taken the name since then, and with ReasonNotMember if the
// certificates of a member of a private call have been revoked.
func (h *Handset) PressForAudience(audience Audience, priority Priority) (RequestID, error) {
	core, group := h.inline.core, audience.Group
	if priority == PriorityEmergency {
		defer h.finishAlarmChange()
	}
	return h.startPress(group, priority, func() (request RequestID, err error) {
		if priority == PriorityEmergency {
			id, pressError := core.PressForAlarm(group)
			request, err = RequestID(id), pressError
		} else {
			request, err = h.inline.Press(group, priority)
		}
		if err == nil {
			core.MarkQueuedSpeech(group, audience.Version, time.Since(audience.CapturedAt))
		}
		return request, err
	})
}
