package client

import (
	"context"
	"fmt"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
)

// The events about the handset's own voice messages. Each sets Group and VoiceMessage. A message yields one of them, in
// this run or a later one. After a crash the event can be repeated, but the message is not.
const (
	// EventVoiceMessageStored says that the message is durable in two sites, as the recording with Token.
	EventVoiceMessageStored = EventType(handset.EventVoiceMessageStored)
	// EventVoiceMessageRefused says that the handset has given up the message, for ReasonNotMember, ReasonReceiveOnly,
	// ReasonNoSuchGroup, ReasonRecordingOff or ReasonUploadRefused. The event has the only copy of its frames.
	EventVoiceMessageRefused = EventType(handset.EventVoiceMessageRefused)
)

// ReasonVoiceMessage is the reason of the EventBurstMissed by which a listener learns of a voice message.
const ReasonVoiceMessage = Reason(recordingclient.ReasonVoiceMessage)

// The limits of voice messages.
const (
	// MaxVoiceMessageFrames is one minute.
	MaxVoiceMessageFrames = wire.MaxVoiceMessageFrames
	// MaxVoiceMessageCount bounds the messages that wait on one handset.
	MaxVoiceMessageCount = recordingclient.MaxVoiceMessageCount
)

// The errors of the capture of a voice message.
var (
	// ErrTooManyVoiceMessages means that MaxVoiceMessageCount messages wait. None of them is dropped.
	ErrTooManyVoiceMessages = recordingclient.ErrTooManyVoiceMessages
	// ErrVoiceMessageTooLong means that the message has MaxVoiceMessageFrames frames, which it keeps.
	ErrVoiceMessageTooLong = recordingclient.ErrVoiceMessageTooLong
	// ErrVoiceMessageOpen means that FinishVoiceMessage has not followed the previous StartVoiceMessage.
	ErrVoiceMessageOpen = recordingclient.ErrVoiceMessageOpen
	// ErrVoiceMessageInCall means that the group is that of a private call.
	ErrVoiceMessageInCall = handset.ErrVoiceMessageInCall
	// ErrNoVoiceMessage means that AddVoiceMessageFrame was called without StartVoiceMessage.
	ErrNoVoiceMessage = recordingclient.ErrNoVoiceMessage
)

// VoiceMessage is speech that the handset has captured without the floor.
type VoiceMessage struct {
	ID       uint64
	Group    string
	Priority Priority
	// CapturedAt is by the handset's wall clock.
	CapturedAt time.Time
	// Frames must not be modified.
	Frames [][]byte
	// IsTruncated says that MaxVoiceMessageFrames, Close or a crash stopped the capture.
	IsTruncated bool
}

func convertVoiceMessage(message *recordingclient.VoiceMessage) *VoiceMessage {
	if message == nil {
		return nil
	}
	return &VoiceMessage{
		ID: message.ID, Group: message.Group, Priority: Priority(message.Priority), CapturedAt: message.CapturedAt,
		Frames: message.Frames, IsTruncated: message.IsTruncated,
	}
}

// PermitsVoiceMessage reports whether the user of a press that has ended for r has no floor only because of an outage or
// an overload. If the button is still down, the application should then call StartVoiceMessage.
func (r Reason) PermitsVoiceMessage() bool { return handset.Reason(r).PermitsVoiceMessage() }

// StartVoiceMessage begins to capture speech that the members of group get later, as a recording, and returns its ID.
// The application must show that the speech is not live. It needs no connection, and raises no alarm.
// A message for the fallback group that replaces the user's own talk group goes to that if it is sent only after the cut.
func (h *Handset) StartVoiceMessage(group string, priority Priority) (id uint64, err error) {
	err = h.callInline(func() (err error) {
		id, err = h.inline.core.StartRedirectedVoiceMessage(group, h.scanner.talk.GetOwnGroup(), handset.Priority(priority))
		return err
	})
	return id, err
}

// AddVoiceMessageFrame is SendFrame for the open voice message.
func (h *Handset) AddVoiceMessageFrame(payload []byte) error {
	return h.callInline(func() error { return h.inline.core.AddVoiceMessageFrame(payload) })
}

// FinishVoiceMessage queues the open voice message behind the earlier ones of its group, or drops it if it has no frame.
// It does not wait for Config.BurstStore; FlushBursts does.
func (h *Handset) FinishVoiceMessage() {
	h.runOnLoop(func() { h.inline.core.Recordings().FinishVoiceMessage() })
}

// ListVoiceMessages returns the voice messages that are neither stored nor refused, oldest first.
func (h *Handset) ListVoiceMessages() (messages []VoiceMessage) {
	h.runOnLoop(func() {
		for _, message := range h.inline.core.Recordings().ListVoiceMessages() {
			messages = append(messages, *convertVoiceMessage(&message))
		}
	})
	return messages
}

// VoiceMessageTerms describes a voice message that the user of a gateway keeps.
type VoiceMessageTerms struct {
	Group string
	// IncidentOpenedAt is Membership.OpenedAt of Group at the capture, or zero. A later incident of that name then refuses
	// the message, as does any group that was created after the capture.
	IncidentOpenedAt time.Time
	// ID is random, and the same in each request for the message. After ReasonUploadRefused, a new one gets a new ticket.
	ID         uint64
	Priority   Priority
	FrameCount int
	// Age is the time since the first frame was captured.
	Age time.Duration
	// PrecedesEmergency exempts the message from load shedding, because an emergency's message waits behind it.
	PrecedesEmergency bool
}

// VoiceMessageTicket has either Token and Ticket for UploadBurst, or a reason of EventVoiceMessageRefused.
type VoiceMessageTicket struct {
	Token   uint64
	Ticket  Ticket
	Refusal Reason
}

// FetchVoiceMessageTicket is for a gateway. It retries until the group's controller decides or ctx ends.
func (h *Handset) FetchVoiceMessageTicket(ctx context.Context, terms VoiceMessageTerms) (VoiceMessageTicket, error) {
	if terms.FrameCount < 1 || terms.FrameCount > MaxVoiceMessageFrames {
		return VoiceMessageTicket{}, fmt.Errorf("FrameCount is %d, expected 1 to %d", terms.FrameCount, MaxVoiceMessageFrames)
	}
	return awaitResult(ctx, h, func(done func(VoiceMessageTicket, error)) func() {
		converted := recordingclient.MessageTerms{
			Group: terms.Group, ID: terms.ID, Priority: uint32(terms.Priority), FrameCount: terms.FrameCount,
			GroupVersion: uint64(max(terms.IncidentOpenedAt.UnixMicro(), 0)),
			CapturedAt:   h.inline.scheduler.Now().Add(-terms.Age), PrecedesEmergency: terms.PrecedesEmergency,
		}
		getTerms := func() recordingclient.MessageTerms { return converted }
		return h.inline.core.Recordings().RequestMessageTicket(getTerms, func(answer recordingclient.MessageTicket) {
			ticket := VoiceMessageTicket{Token: answer.Token, Ticket: Ticket(answer.Ticket)}
			if answer.Token == 0 {
				ticket.Refusal = Reason(answer.Refusal.GetName())
			}
			done(ticket, nil)
		})
	})
}
