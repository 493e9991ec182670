package recordingclient

import (
	"cmp"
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

// minReplacedTicketAge keeps a message whose every ticket is refused from requesting further ones in a loop.
const minReplacedTicketAge = 10 * time.Second

// A message waits for the write of its ticket, which is polled every ticketSaveInterval, for at most maxTicketSaveWait.
const (
	ticketSaveInterval = 20 * time.Millisecond
	maxTicketSaveWait  = time.Second
)

// ReasonVoiceMessage is the reason for which every listener misses a voice message.
const ReasonVoiceMessage Reason = "voice_message"

// Errors of the capture of a voice message.
var (
	ErrTooManyVoiceMessages = fmt.Errorf("%d voice messages are waiting, which is the limit", MaxVoiceMessageCount)
	ErrVoiceMessageTooLong  = fmt.Errorf("a voice message has at most %d frames", wire.MaxVoiceMessageFrames)
	ErrVoiceMessageOpen     = errors.New("the previous voice message is not finished")
	ErrNoVoiceMessage       = errors.New("no voice message is being captured")
)

// Audience says for whom a voice message is captured.
type Audience struct {
	Group string
	// ReplacedGroup is the handset's own group if Group is a fallback group. Nobody listens to that after the cut, so the
	// message then goes to ReplacedGroup, whose members are a part of its audience.
	ReplacedGroup string
	// GroupVersion is MessageTerms.GroupVersion for ReplacedGroup if that is set, and otherwise for Group.
	GroupVersion uint64
}

// voiceMessage is what an upload has besides that of a hold.
type voiceMessage struct {
	id uint64
	// requestID is id, or replaces it after discardTicket.
	requestID  uint64
	audience   Audience
	priority   uint32
	capturedAt clock.Time
	// capturedAtMillis is by the handset's wall clock.
	capturedAtMillis int64
	// ticketAt is when this run got the ticket, or zero.
	ticketAt clock.Time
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
func (c *Client) StartVoiceMessage(audience Audience, priority uint32) (uint64, error) {
	switch {
	case c.findOpenMessage() != nil:
		return 0, ErrVoiceMessageOpen
	case len(c.messages) >= MaxVoiceMessageCount:
		return 0, ErrTooManyVoiceMessages
	}
	started, id := c.newUpload(audience.Group, 0, nil, 0, nil), c.env.Random.Uint64()
	started.isSaved, started.message = true, &voiceMessage{
		id: id, requestID: id, audience: audience, priority: priority,
		capturedAt: c.getTime(), capturedAtMillis: c.env.WallClock().UnixMilli(),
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
		c.SendMessages()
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

// SendMessages starts to send the oldest message of each group. It must run when Config.IsInFallback has changed.
func (c *Client) SendMessages() {
	for index, u := range c.messages {
		isEarlier := func(other *upload) bool { return other.groupID == u.groupID }
		if group := u.selectMessageGroup(); group != u.group.name {
			u.cancelMessageRequest()
			u.group = c.findGroup(group)
			u.groupID, u.request.group = u.group.id, u.group
		}
		switch isOldest := !slices.ContainsFunc(c.messages[:index], isEarlier); {
		case !isOldest && u.token == 0:
			u.cancelMessageRequest() // An earlier message may have moved to its group.
		case !isOldest || !u.isFinal || u.message.cancelRequest != nil:
		case u.token != 0:
			u.message.cancelRequest = u.request.close
			u.request.startRound(0)
		default:
			u.message.cancelRequest = c.RequestMessageTicket(u.getMessageTerms, u.applyTicket)
		}
	}
}

// selectMessageGroup returns the group in which the message gets or has its token.
func (u *upload) selectMessageGroup() string {
	switch audience := u.message.audience; {
	case u.token != 0 || audience.ReplacedGroup == "":
		return u.group.name
	case u.group.client.config.IsInFallback(audience.Group):
		return audience.Group
	default:
		return audience.ReplacedGroup
	}
}

func (u *upload) cancelMessageRequest() {
	if cancel := u.message.cancelRequest; cancel != nil {
		u.message.cancelRequest = nil
		cancel()
	}
}

func (u *upload) getMessageTerms() MessageTerms {
	isEmergency := func(other *upload) bool {
		return other.groupID == u.groupID && other.message.priority >= floor.EmergencyPriority
	}
	return MessageTerms{
		Group: u.group.name, ID: u.message.requestID, Priority: u.message.priority, FrameCount: len(u.frameEnds),
		GroupVersion: u.message.audience.GroupVersion,
		CapturedAt:   u.message.capturedAt, PrecedesEmergency: slices.ContainsFunc(u.group.client.messages, isEmergency),
	}
}

func (u *upload) applyTicket(answer MessageTicket) {
	if answer.Token == 0 {
		u.finish(Reason(answer.Refusal.GetName()))
		return
	}
	u.token, u.ticket, u.message.ticketAt = answer.Token, answer.Ticket, u.group.client.getTime()
	if audience := &u.message.audience; u.group.name == audience.ReplacedGroup {
		audience.Group, audience.ReplacedGroup = audience.ReplacedGroup, ""
	}
	u.group.client.saveUploads()
	u.request.startRound(0)
}

// SetUploadSaveQueue takes a function that reports whether an argument of Config.Save is not written yet.
func (c *Client) SetUploadSaveQueue(isPending func() bool) { c.isUploadSavePending = isPending }

// awaitsTicketSave reports whether the next run would request a further ticket. The controller repeats the same one only
// while its range keeps its state.
func (u *upload) awaitsTicketSave() bool {
	c := u.group.client
	return u.message != nil && u.message.ticketAt != 0 && c.env.Scheduler.Since(u.message.ticketAt) < maxTicketSaveWait &&
		c.isUploadSavePending != nil && c.isUploadSavePending()
}

func (u *upload) mayReplaceTicket() bool {
	return u.message != nil &&
		(u.message.ticketAt == 0 || u.group.client.env.Scheduler.Since(u.message.ticketAt) >= minReplacedTicketAge)
}

// discardTicket sends the message again as a new one, because the servers no longer accept its ticket.
func (u *upload) discardTicket() {
	c := u.group.client
	u.request.close()
	u.token, u.ticket, u.missing, u.hasReachedServer, u.waitCount = 0, nil, nil, false, 0
	u.message.requestID, u.message.cancelRequest = c.env.Random.Uint64(), nil
	c.saveUploads()
	c.SendMessages()
}

// finishMessage runs when the message is stored or refused, and has left Client.messages.
func (u *upload) finishMessage(reason Reason) {
	c := u.group.client
	c.config.OnMessageEnded(u.describeMessage(), u.token, reason)
	c.SendMessages()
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
		audience: Audience{string(record.Group), string(saved.ReplacedGroup), saved.GroupVersion},
		id:       saved.Id, requestID: cmp.Or(saved.RequestId, saved.Id), priority: saved.Priority, capturedAtMillis: saved.CapturedAtMs,
		capturedAt: c.getTime().Add(-max(c.env.WallClock().Sub(time.UnixMilli(saved.CapturedAtMs)), 0)),
	}
	index := slices.IndexFunc(c.messages, func(u *upload) bool { return !u.isRestored })
	if index < 0 {
		index = len(c.messages)
	}
	c.messages = slices.Insert(c.messages, index, restored)
	c.savedVersions = append(c.savedVersions, restored.getSavedVersion())
}
