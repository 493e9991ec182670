package sim

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/testing/history"
)

// These methods implement user.OrderDevice.

func (d device) PressOrder(group string) {
	d.Call(func() {
		requireValue(d.Core.Press(group, handset.PriorityHigh))
		d.Core.RequestOrder(group)
	})
}

func (d device) AcknowledgeOrder(group string, token uint64, done func(error)) {
	d.Core.Recordings().AnswerOrder(recordingclient.Answer{Group: group, Token: token}, done)
}

func (d device) FetchOrderStatus(group string, token uint64, done func(history.OrderStatus, error)) {
	d.Core.Recordings().FetchOrderStatus(group, token, func(reply *wire.OrderStatusReply, err error) {
		done(history.OrderStatus{
			MemberCount: int(reply.GetMemberCount()), HeardCount: int(reply.GetHeardCount()),
			AcknowledgedCount: int(reply.GetAcknowledgedCount()), IsPartial: reply.GetIsPartial(),
		}, err)
	})
}
