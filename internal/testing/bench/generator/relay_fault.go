package generator

import (
	"time"

	"ringtalk/internal/testing/workload"
)

const (
	// relayDelay exceeds the lifetime of a frame.
	relayDelay = 500 * time.Millisecond
	// replayDelay is short enough for the copy to arrive unexpired.
	replayDelay = 80 * time.Millisecond
)

// impairRelay makes the handset mistreat each message that it forwards to a child.
func (h *simulatedHandset) impairRelay(action workload.Action) {
	instance := h.instance
	filter := func(message []byte, forward func([]byte)) {
		forwardAfter := instance.NewTimer(func() { forward(message) }).ResetAfter
		switch action {
		case workload.ActionRelayDelay:
			forwardAfter(relayDelay)
		case workload.ActionRelayReplay:
			forward(message)
			forwardAfter(replayDelay)
		case workload.ActionRelayAlter:
			message[len(message)*2/3] ^= 1
			forward(message)
		}
	}
	h.invoke(func() { h.setRelayFilter(filter) })
}

func (h *simulatedHandset) restoreRelay() { h.setRelayFilter(nil) }

func (h *simulatedHandset) setRelayFilter(filter func(message []byte, forward func([]byte))) {
	if h.udp != nil { // A page relays nothing.
		h.udp.parts.Core.SetRelayFilter(filter)
	}
}
