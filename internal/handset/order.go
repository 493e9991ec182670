package handset

import "ringtalk/internal/base/wire"

// RequestOrder makes the press that Press or Resume has just opened in group, with PriorityHigh, ask for an order.
// EventGranted says whether the burst is one.
func (h *Handset) RequestOrder(group string) {
	if c := h.findCall(wire.GroupID(group)); c != nil && c.getOpenPress() != nil {
		c.getOpenPress().requestsOrder = true
	}
}
