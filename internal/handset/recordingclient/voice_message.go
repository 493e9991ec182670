package recordingclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// A voice message is an upload that gets its token and ticket after its capture. Only the oldest message of each group
// is sent, so their tokens are in the order of capture.

// MaxVoiceMessageCount bounds the voice messages that wait on one handset.
const MaxVoiceMessageCount = 32

// ReasonVoiceMessage is the reason for which every listener misses a voice message.
const ReasonVoiceMessage Reason = "voice_message"

// Errors of the capture of a voice message.
var (
	ErrTooManyVoiceMessages = fmt.Errorf("%d voice messages are waiting, which is the limit", MaxVoiceMessageCount)
	ErrVoiceMessageTooLong  = fmt.Errorf("a voice message has at most %d frames", wire.MaxVoiceMessageFrames)
	ErrVoiceMessageOpen     = errors.New("the previous voice message is not finished")
	ErrNoVoiceMessage       = errors.New("no voice message is being captured")
)

// voiceMessage is what an upload has besides that of a hold.
type voiceMessage struct {
	id         uint64
	priority   uint32
	capturedAt clock.Time
	// capturedAtMillis is by the handset's wall clock.
	capturedAtMillis int64
	// cancelRequest is nil until the message is the oldest of its group and finished.
	cancelRequest func()
}

// VoiceMessage describes one of the handset's own voice messages.
type VoiceMessage struct {
	ID       uint64
	Group    string
	Priority uint32
	// CapturedAt is by the handset's wall clock.
	CapturedAt time.Time
	// Frames must not be modified.
	Frames [][]byte
	// IsTruncated says that the length limit, or the end of a run, stopped the capture.
	IsTruncated bool
}

// StartVoiceMessage begins the capture of a voice message, and returns its ID.
func (c *Client) StartVoiceMessage(group string, priority uint32) (uint64, error) {
	switch {
	case c.findOpenMessage() != nil:
		return 0, ErrVoiceMessageOpen
	case len(c.messages) >= MaxVoiceMessageCount:
		return 0, ErrTooManyVoiceMessages
	}
	started := c.newUpload(group, 0, nil, 0, nil)
	started.isSaved, started.message = true, &voiceMessage{
		id: c.env.Random.Uint64(), priority: priority, capturedAt: c.getTime(), capturedAtMillis: c.env.WallClock().UnixMilli(),
	}
	c.messages = append(c.messages, started)
	return started.message.id, nil
}

// AddVoiceMessageFrame copies the next frame of the open message.
func (c *Client) AddVoiceMessageFrame(payload []byte) error {
	open := c.findOpenMessage()
	switch {
	case open == nil:
		return ErrNoVoiceMessage
	case len(open.frameEnds) >= wire.MaxVoiceMessageFrames:
		open.isTruncated = true
		return ErrVoiceMessageTooLong
	}
	open.addFrame(payload)
	c.scheduleSave()
	return nil
}

// FinishVoiceMessage saves and queues the open message, if there is one and it has a frame.
func (c *Client) FinishVoiceMessage() {
	if open := c.findOpenMessage(); open != nil {
		open.isFinal = true
		c.messages = slices.DeleteFunc(c.messages, func(u *upload) bool { return len(u.frameEnds) == 0 })
		c.saveUploads()
		c.sendMessages()
	}
}

// ListVoiceMessages returns the messages that are neither stored nor refused, oldest first.
func (c *Client) ListVoiceMessages() (messages []VoiceMessage) {
	for _, waiting := range c.messages {
		messages = append(messages, waiting.describeMessage())
	}
	return messages
}

func (c *Client) findOpenMessage() *upload {
	if count := len(c.messages); count > 0 && !c.messages[count-1].isFinal {
		return c.messages[count-1]
	}
	return nil
}

// sendMessages starts to send the oldest message of each group.
func (c *Client) sendMessages() {
	for index, u := range c.messages {
		isEarlier := func(other *upload) bool { return other.groupID == u.groupID }
		switch {
		case !u.isFinal || u.message.cancelRequest != nil || slices.ContainsFunc(c.messages[:index], isEarlier):
		case u.token != 0:
			u.message.cancelRequest = u.request.close
			u.request.startRound(0)
		default:
			u.message.cancelRequest = c.RequestMessageTicket(u.getMessageTerms, u.applyTicket)
		}
	}
}

func (u *upload) getMessageTerms() MessageTerms {
	isEmergency := func(other *upload) bool {
		return other.groupID == u.groupID && other.message.priority >= floor.EmergencyPriority
	}
	return MessageTerms{
		Group: u.group.name, ID: u.message.id, Priority: u.message.priority, FrameCount: len(u.frameEnds),
		CapturedAt: u.message.capturedAt, PrecedesEmergency: slices.ContainsFunc(u.group.client.messages, isEmergency),
	}
}

func (u *upload) applyTicket(answer MessageTicket) {
	if answer.Token == 0 {
		u.finish(Reason(answer.Refusal.GetName()))
		return
	}
	u.token, u.ticket = answer.Token, answer.Ticket
	u.group.client.saveUploads()
	u.request.startRound(0)
}

// finishMessage runs when the message is stored or refused, and has left Client.messages.
func (u *upload) finishMessage(reason Reason) {
	c := u.group.client
	c.config.OnMessageEnded(u.describeMessage(), u.token, reason)
	c.sendMessages()
}

func (u *upload) describeMessage() VoiceMessage {
	return VoiceMessage{
		ID: u.message.id, Group: u.group.name, Priority: u.message.priority, Frames: u.listFrames(),
		CapturedAt: time.UnixMilli(u.message.capturedAtMillis), IsTruncated: u.isTruncated,
	}
}

// restoreMessage inserts the message of record before those of this run, unless it is known.
func (c *Client) restoreMessage(record *wire.SavedUpload) {
	saved := record.VoiceMessage
	if len(record.Frames) == 0 || slices.ContainsFunc(c.messages, func(u *upload) bool { return u.message.id == saved.Id }) {
		return
	}
	restored := c.newUpload(string(record.Group), record.Token, record.Ticket, 0, record.Frames)
	restored.isFinal, restored.isTruncated, restored.isRestored, restored.isSaved = true, record.IsTruncated, true, true
	restored.message = &voiceMessage{
		id: saved.Id, priority: saved.Priority, capturedAtMillis: saved.CapturedAtMs,
		capturedAt: c.getTime().Add(-max(c.env.WallClock().Sub(time.UnixMilli(saved.CapturedAtMs)), 0)),
	}
	index := slices.IndexFunc(c.messages, func(u *upload) bool { return !u.isRestored })
	if index < 0 {
		index = len(c.messages)
	}
	c.messages = slices.Insert(c.messages, index, restored)
	c.savedVersions = append(c.savedVersions, restored.getSavedVersion())
}
