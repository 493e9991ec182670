package recordingclient

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
)

const (
	// orderCorrectionTimeout replaces correctionTimeout for an order, whose talker must have the receipts within 2 s.
	// It covers a frame's lifetime and a radio's default lead time.
	orderCorrectionTimeout = 700 * time.Millisecond
	// maxOrderTokenCount bounds the orders of a group whose receipts are urgent.
	maxOrderTokenCount = 16
)

// urgentReceiptPolicy allows for the write to two sites that precedes the reply.
var urgentReceiptPolicy = exchange.Policy{
	Backoff: 600 * time.Millisecond, PromptCount: 2, MaxInterval: receiptPolicy.MaxInterval,
}

// noteOrder makes the receipts for the burst with token urgent.
func (g *groupState) noteOrder(token uint64) {
	if !slices.Contains(g.orderTokens, token) {
		g.orderTokens = append(g.orderTokens[max(len(g.orderTokens)+1-maxOrderTokenCount, 0):], token)
	}
}

func (g *groupState) isUrgent(queued queuedReceipt) bool {
	return queued.IsAnswer() || slices.Contains(g.orderTokens, queued.Token)
}

func (r *tokenRange) getCorrectionTimeout() time.Duration {
	if slices.Contains(r.group.orderTokens, r.lastToken) {
		return orderCorrectionTimeout
	}
	return correctionTimeout
}

// Answer is a user's response to an order.
type Answer struct {
	Group string
	Token uint64
	// ReadBackToken is that of the user's reply in Group. Zero makes the answer an acknowledgement.
	ReadBackToken uint64
	// Age is the time since the user answered.
	Age time.Duration
}

// AnswerOrder repeats answer like any receipt, also in the next run, and calls done once it is stored.
func (c *Client) AnswerOrder(answer Answer, done func(error)) {
	g := c.addNamedGroup(answer.Group)
	switch {
	case answer.Token == 0:
		done(ErrNoRecording)
	case g == nil || len(g.receipts) >= maxReceiptCount:
		done(ErrTooManyRequests)
	default:
		receipt := &wire.Receipt{
			Type: wire.ReceiptType_RECEIPT_TYPE_ANSWERED, Token: answer.Token, ReadBackToken: answer.ReadBackToken,
		}
		if g.answerCallbacks == nil {
			g.answerCallbacks = map[*wire.Receipt]func(error){}
		}
		g.answerCallbacks[receipt] = done
		g.queueReceipt(queuedReceipt{receipt, c.getTime().Add(-max(answer.Age, 0))})
		c.saveReceipts()
	}
}

// FetchOrderStatus passes the status of one of the handset's own orders to done. It retries until a server answers or
// cancel is called.
func (c *Client) FetchOrderStatus(group string, token uint64, done func(*wire.OrderStatusReply, error)) (cancel func()) {
	build := func(id uint64) proto.Message { return &wire.OrderStatusRequest{Id: id, Group: group, Token: token} }
	return startQuery(c.findGroup(group), wire.KindOrderStatusRequest, build, done)
}
