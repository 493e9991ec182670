package recordingclient

import (
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

const (
	// From suspicionAttemptCount attempts on, the controller may have failed.
	suspicionAttemptCount = 3
	// A server can postpone a message for minMessageRetryAfter to maxMessageRetryAfter.
	minMessageRetryAfter = time.Second
	maxMessageRetryAfter = time.Minute
)

// MessageTerms defines a finished voice message.
type MessageTerms struct {
	Group string
	// GroupVersion is any version that Group had before the capture, or zero. A later group of that name refuses the message.
	GroupVersion uint64
	// ID is random, and the same in each request for the message.
	ID         uint64
	Priority   uint32
	FrameCount int
	CapturedAt clock.Time
	// PrecedesEmergency exempts the message from load shedding, because an emergency's message waits behind it.
	PrecedesEmergency bool
}

// MessageTicket is the controller's answer. It has either Token and Ticket, or Refusal, which is final.
type MessageTicket struct {
	Token   uint64
	Ticket  []byte
	Refusal wire.Reason
}

// RequestMessageTicket asks for the ticket with which Upload stores a voice message, until the controller decides or cancel
// is called. Each attempt calls getTerms.
func (c *Client) RequestMessageTicket(getTerms func() MessageTerms, done func(MessageTicket)) (cancel func()) {
	query := &request{group: c.findGroup(getTerms().Group)}
	query.Exchange = c.config.Exchanges.NewExchange(func() {
		if session := query.beginAttempt(replyPolicy); session != nil {
			session.SendProto(wire.KindFloorRequest, c.buildTicketRequest(query, getTerms()))
		}
	})
	query.handleReply = func(reply proto.Message) {
		switch status, isStatus := reply.(*wire.FloorStatus); {
		case !isStatus || status.Entry.Instance != getTerms().ID:
		case status.Reason == wire.Reason_REASON_OVERLOADED:
			retryAfter := time.Duration(status.RetryAfterMs) * time.Millisecond
			query.startRound(min(max(retryAfter, minMessageRetryAfter), maxMessageRetryAfter))
		default:
			query.close()
			done(MessageTicket{status.Token, status.Ticket, status.Reason})
		}
	}
	query.startRound(0)
	return query.close
}

func (c *Client) buildTicketRequest(query *request, terms MessageTerms) *wire.FloorRequest {
	return &wire.FloorRequest{
		Group: query.group.id.Bytes(), Nonce: int64(c.getTime()), Overdue: query.AttemptCount() >= suspicionAttemptCount,
		Entry:         &wire.FloorEntry{Instance: terms.ID, Request: query.id, Priority: terms.Priority, HasAlarm: true},
		IsReceiveOnly: c.config.StatesReceiveOnly != nil && c.config.StatesReceiveOnly(query.group.id),
		VoiceMessage: &wire.VoiceMessageRequest{
			FrameCount: uint32(terms.FrameCount), AgeMs: uint64(max(c.env.Scheduler.Since(terms.CapturedAt), 0).Milliseconds()),
			GroupVersion: terms.GroupVersion,
			IsUrgent:     terms.PrecedesEmergency || terms.Priority >= floor.EmergencyPriority,
		},
	}
}

// HandleMessageStatus takes a status that has IsOfVoiceMessage.
func (c *Client) HandleMessageStatus(session *transport.Session, status *wire.FloorStatus) {
	if r := c.requests[status.Entry.GetRequest()]; r != nil {
		r.server = session.Peer().ID
		r.handleReply(status)
	}
}
