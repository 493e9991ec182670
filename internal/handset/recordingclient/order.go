package recordingclient

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// orderCorrectionTimeout replaces correctionTimeout for an order, whose talker must have the receipts within 2 s.
	// It covers a frame's lifetime and a radio's default lead time.
	orderCorrectionTimeout = 700 * time.Millisecond
	// maxOrderTokenCount bounds the orders of a group whose receipts are urgent.
	maxOrderTokenCount = 16
)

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

// AnswerOrder repeats answer like any receipt, also in the next run, and calls done once it is stored or refused.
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
		g.queueReceipt(receipt, c.getTime().Add(-max(answer.Age, 0)))
		c.saveReceipts()
	}
}

// FetchOrderStatus passes the status of one of the handset's own orders to done. Its members end with all further
// ones that have answered. It retries until a server answers or cancel is called.
func (c *Client) FetchOrderStatus(group string, token uint64, done func(*wire.OrderStatusReply, error)) (cancel func()) {
	var answers []*wire.OrderStatusReply_Member
	var cancelPage, fetchPage func()
	afterHandset := ""
	build := func(id uint64) proto.Message {
		return &wire.OrderStatusRequest{Id: id, Group: group, Token: token, AfterHandset: &afterHandset}
	}
	fetchPage = func() {
		cancelPage = startQuery(c.findGroup(group), wire.KindOrderStatusRequest, build, func(page *wire.OrderStatusReply, err error) {
			if answers = append(answers, page.GetAnswers()...); page.GetHasMoreAnswers() && len(page.Answers) > 0 {
				afterHandset = answers[len(answers)-1].Handset
				fetchPage()
				return
			}
			if err == nil {
				page.Members, page.Answers = append(page.Members, removeListed(answers, page.Members)...), nil
			}
			done(page, err)
		})
	}
	fetchPage()
	return func() { cancelPage() }
}

func removeListed(answers, listed []*wire.OrderStatusReply_Member) []*wire.OrderStatusReply_Member {
	return slices.DeleteFunc(answers, func(answer *wire.OrderStatusReply_Member) bool {
		return slices.ContainsFunc(listed, func(member *wire.OrderStatusReply_Member) bool { return member.Handset == answer.Handset })
	})
}
