package handset

import (
	"errors"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset/recordingclient"
)

// The events about the handset's own voice messages. Each sets Group and VoiceMessage.
const (
	EventVoiceMessageStored  EventType = "voice_message_stored"  // It is durable in two sites, with Token.
	EventVoiceMessageRefused EventType = "voice_message_refused" // The servers refuse it for good, for Reason.
)

// ErrVoiceMessageInCall is returned by StartVoiceMessage for the group of a private call.
var ErrVoiceMessageInCall = errors.New("a private call takes no voice message")

// PermitsVoiceMessage reports whether a press that has ended for r should continue as a voice message.
func (r Reason) PermitsVoiceMessage() bool {
	return r == ReasonOffline || r == ReasonNoQuorum || r == ReasonOverloaded || r == ReasonLeaseExpired
}

// StartVoiceMessage begins the capture of a voice message for group, which need not be joined, and returns its ID.
func (h *Handset) StartVoiceMessage(group string, priority Priority) (uint64, error) {
	return h.StartRedirectedVoiceMessage(group, "", priority)
}

// StartRedirectedVoiceMessage is StartVoiceMessage with recordingclient.Audience.ReplacedGroup, which applies only if
// group is the handset's active fallback group. Otherwise the user has chosen group for the crews that are in it.
func (h *Handset) StartRedirectedVoiceMessage(group, replacedGroup string, priority Priority) (uint64, error) {
	switch err := directory.ValidateReference("group", group); {
	case h.isClosed:
		return 0, ErrClosed
	case err != nil:
		return 0, err
	case wire.GroupID(group).IsCall():
		return 0, ErrVoiceMessageInCall
	case priority < PriorityNormal || priority > PriorityEmergency:
		return 0, ErrInvalidPriority
	}
	audience := recordingclient.Audience{Group: group, GroupVersion: h.profile.GroupVersions[group]}
	if h.fallback.isRecentlyActive(group) && directory.ValidateName("group", replacedGroup) == nil {
		audience.ReplacedGroup, audience.GroupVersion = replacedGroup, h.profile.GroupVersions[replacedGroup]
	}
	return h.recordings.StartVoiceMessage(audience, uint32(priority))
}

// AddVoiceMessageFrame adds 20 ms of audio to the open voice message. It does not retain payload.
func (h *Handset) AddVoiceMessageFrame(payload []byte) error {
	if len(payload) > wire.MaxFramePayloadSize {
		return ErrFrameTooLarge
	}
	return h.recordings.AddVoiceMessageFrame(payload)
}

func (h *Handset) reportVoiceMessage(message recordingclient.VoiceMessage, token uint64, reason recordingclient.Reason) {
	event := Event{Type: EventVoiceMessageStored, Group: message.Group, Token: token, Reason: Reason(reason), VoiceMessage: &message}
	if reason != "" {
		event.Type = EventVoiceMessageRefused
	}
	h.emitEvent(event)
}
