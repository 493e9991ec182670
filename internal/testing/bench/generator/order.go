package generator

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
)

// orderDevice implements user.OrderDevice for a UDP handset. An emulated page only hears orders and reports that.
type orderDevice struct{ *simulatedHandset }

func (d orderDevice) PressOrder(group string) {
	if _, err := d.udp.PressOrder(group); err != nil {
		d.shard.recordFailure(fmt.Errorf("%s cannot press in %s: %w", d.plan.Name, group, err))
	}
}

func (d orderDevice) AcknowledgeOrder(group string, token uint64, done func(error)) {
	d.udp.AnswerOrder(client.OrderAnswer{Group: group, Token: token}, done)
}

func (d orderDevice) FetchOrderStatus(group string, token uint64, done func(history.OrderStatus, error)) {
	d.udp.FetchOrderStatus(group, token, func(status client.OrderStatus, err error) {
		done(history.OrderStatus{
			MemberCount: status.MemberCount, HeardCount: status.HeardCount,
			AcknowledgedCount: status.AcknowledgedCount, IsPartial: status.IsPartial,
		}, err)
	})
}
