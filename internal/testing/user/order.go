package user

import (
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

const (
	// The talker asks for an order's status after dueStatusDelay, so that the answer arrives within 2 s of the release.
	dueStatusDelay = 1700 * time.Millisecond
	// It asks again after lateStatusDelay, when the acknowledgements are stored.
	lateStatusDelay = 4500 * time.Millisecond
	// acknowledgementDelay is how long after an order its listeners acknowledge it.
	acknowledgementDelay = time.Second
)

// OrderDevice is a Device that can give and answer orders. Any other presses with high priority instead.
type OrderDevice interface {
	// PressOrder is called like Device.Press, and the other two inside the handset's machine.
	PressOrder(group string)
	AcknowledgeOrder(group string, token uint64, done func(error))
	FetchOrderStatus(group string, token uint64, done func(history.OrderStatus, error))
}

// followOrders acknowledges each order of another talker at its end, and asks for the status of the user's own.
func (u *User) followOrders(event handset.Event) {
	group, token := event.Group, event.Token
	switch {
	case u.Orders == nil:
	case event.IsOrder && (event.Type == handset.EventBurstStarted || event.Type == handset.EventGranted):
		u.orderTokens[group] = token
	case u.orderTokens[group] != token || token == 0:
	case event.Type == handset.EventBurstEnded:
		delete(u.orderTokens, group)
		u.device.CallAfter(acknowledgementDelay, func() { u.acknowledgeOrder(group, token) })
	case event.Type == handset.EventFloorEnded && event.FrameCount > 0:
		u.device.CallAfter(dueStatusDelay, func() { u.fetchOrderStatus(group, token, true) })
		u.device.CallAfter(lateStatusDelay, func() { u.fetchOrderStatus(group, token, false) })
	}
}

func (u *User) acknowledgeOrder(group string, token uint64) {
	u.RecordOrderEvent(u.readTime(), history.TypeOrderAcknowledged, group, token)
	u.Orders.AcknowledgeOrder(group, token, func(err error) {
		if err == nil {
			u.RecordOrderEvent(u.readTime(), history.TypeOrderAnswerStored, group, token)
		}
	})
}

func (u *User) fetchOrderStatus(group string, token uint64, isDue bool) {
	askedAt := u.readTime()
	u.Orders.FetchOrderStatus(group, token, func(status history.OrderStatus, err error) {
		if status.IsDue = isDue; err == nil {
			u.RecordOrderStatus(askedAt, u.readTime(), group, token, status)
		}
	})
}
