package client

import (
	"context"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/handset/talkgroup"
)

// ReadBackTimeout is how long after hearing an order the user's next burst in its group counts as the read-back.
// It leaves time to write a switching order down.
const ReadBackTimeout = talkgroup.ReadBackTimeout

// OrderStatus says who has heard and answered an order so far.
type OrderStatus struct {
	// MemberCount is the number of members at the grant, without the talker.
	MemberCount int `json:"memberCount"`
	// HeardCount counts those that have played the whole order, live or as a recording.
	HeardCount        int `json:"heardCount"`
	AcknowledgedCount int `json:"acknowledgedCount"`
	ReadBackCount     int `json:"readBackCount"`
	// IsPartial means that some servers did not answer, so each count is a lower bound.
	IsPartial bool `json:"isPartial,omitempty"`
	// Members has up to 24 that have not heard the order or have not acknowledged it, in that order, and each one that has
	// acknowledged or read back.
	Members []OrderMember `json:"members"`
}

// OrderMember is what one member has reported about an order.
type OrderMember struct {
	Handset string `json:"handset"`
	// Outcome is "live" or "replayed" if it has heard the order, "unknown" if it has reported nothing, and otherwise a
	// Reason of EventBurstMissed.
	Outcome string `json:"outcome"`
	// AcknowledgedAt and ReadBackAt are on the servers' clocks, and zero without that answer.
	AcknowledgedAt time.Time `json:"acknowledgedAt,omitzero"`
	ReadBackAt     time.Time `json:"readBackAt,omitzero"`
	// ReadBackToken names the read-back in the order's group, for FetchRecording.
	ReadBackToken uint64 `json:"readBackToken,omitempty,string"`
}

// PressOrder is Press with PriorityHigh for an order: a burst that outranks ordinary speech in the listeners' other
// groups, and whose receipts are stored at once. EventGranted lacks IsOrder, and the burst is ordinary speech, if the
// member's priority is limited to normal or a server still runs the previous release.
func (h *Handset) PressOrder(group string) (RequestID, error) {
	return h.startPress(group, PriorityHigh, func() (RequestID, error) { return h.inline.PressOrder(group) })
}

// PressOrder is like Handset.PressOrder.
func (h *InlineHandset) PressOrder(group string) (RequestID, error) {
	request, err := h.Press(group, PriorityHigh)
	if err == nil {
		h.core.RequestOrder(group)
	}
	return request, err
}

// FetchOrderStatus returns the present status of one of the handset's own orders. It blocks like ListRecordings, and
// returns ErrNoRecording if the burst is no recorded order.
func (h *Handset) FetchOrderStatus(ctx context.Context, group string, token uint64) (OrderStatus, error) {
	return awaitResult(ctx, h, func(done func(OrderStatus, error)) func() {
		return h.inline.FetchOrderStatus(group, token, done)
	})
}

// FetchOrderStatus is like Handset.FetchOrderStatus. It passes the result to done, unless cancel is called first.
func (h *InlineHandset) FetchOrderStatus(group string, token uint64, done func(OrderStatus, error)) (cancel func()) {
	return h.core.Recordings().FetchOrderStatus(group, token, func(reply *wire.OrderStatusReply, err error) {
		done(convertOrderStatus(reply), err)
	})
}

func convertOrderStatus(reply *wire.OrderStatusReply) OrderStatus {
	convertTime := func(unixMillis int64) (converted time.Time) {
		if unixMillis != 0 {
			converted = time.UnixMilli(unixMillis).UTC()
		}
		return converted
	}
	status := OrderStatus{
		MemberCount: int(reply.GetMemberCount()), HeardCount: int(reply.GetHeardCount()),
		AcknowledgedCount: int(reply.GetAcknowledgedCount()), ReadBackCount: int(reply.GetReadBackCount()),
		IsPartial: reply.GetIsPartial(), Members: []OrderMember{},
	}
	for _, member := range reply.GetMembers() {
		status.Members = append(status.Members, OrderMember{
			Handset: member.Handset, Outcome: member.Outcome, ReadBackToken: member.ReadBackToken,
			AcknowledgedAt: convertTime(member.AcknowledgedAtMs), ReadBackAt: convertTime(member.ReadBackAtMs),
		})
	}
	return status
}

// AcknowledgeOrder tells the talker and the dispatchers that the user has understood an order. It blocks like
// ListRecordings until that is stored. If ctx ends first, the handset keeps sending it, also in its next run.
func (h *Handset) AcknowledgeOrder(ctx context.Context, group string, token uint64) error {
	return h.AnswerOrder(ctx, OrderAnswer{Group: group, Token: token})
}

// GetLatestOrder returns the order that the handset has played last, live or with Replay. token is zero without one.
func (h *Handset) GetLatestOrder() (group string, token uint64) {
	h.runOnLoop(func() { group, token = h.scanner.talk.latestOrder.Group, h.scanner.talk.latestOrder.Token })
	return group, token
}

// OrderAnswer is an acknowledgement or a read-back.
type OrderAnswer struct {
	Group string
	Token uint64
	// ReadBackToken is that of the user's reply in Group. Zero makes the answer an acknowledgement.
	ReadBackToken uint64
	// Age is the time since the user answered.
	Age time.Duration
}

// AnswerOrder is AcknowledgeOrder for a gateway, whose user also says which burst is the read-back.
func (h *Handset) AnswerOrder(ctx context.Context, answer OrderAnswer) error {
	_, err := awaitResult(ctx, h, func(done func(struct{}, error)) func() {
		h.inline.AnswerOrder(answer, func(err error) { done(struct{}{}, err) })
		return func() {}
	})
	return err
}

// AnswerOrder is like Handset.AnswerOrder. It passes the result to done.
func (h *InlineHandset) AnswerOrder(answer OrderAnswer, done func(error)) {
	h.core.Recordings().AnswerOrder(recordingclient.Answer(answer), done)
}
