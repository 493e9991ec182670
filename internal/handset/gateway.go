package handset

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// OnWakeUp sets the only observer of the datagram that precedes each grant in a joined group.
func (h *Handset) OnWakeUp(observer func(group string)) { h.wakeUpObserver = observer }

// handleWakeUp has nothing to do for most handsets, because the datagram's arrival has woken the radio.
func (h *Handset) handleWakeUp(_ *transport.Session, group []byte) {
	if h.wakeUpObserver == nil {
		return
	}
	if woken := h.findCall(wire.ParseID(group)); woken != nil {
		h.wakeUpObserver(woken.name)
	}
}

// SetPassive makes the servers send only the start of each burst, in present and future groups. When that ends,
// they send the frames that can still play.
func (h *Handset) SetPassive(isPassive bool) {
	h.isPassive = isPassive
	for _, joined := range h.calls {
		joined.receiver.SetPassive(isPassive)
	}
}
