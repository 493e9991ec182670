package client

import (
	"net/netip"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
)

// InlineHandset is a handset whose callbacks run on the goroutine of its Loop, without a queue or
// a copy. They must not block. All of its methods belong to that goroutine, and the promoted ones,
// such as Join and Press, must be called from Invoke or from the handset's callbacks and timers.
type InlineHandset struct {
	*handset.Handset
	port      *eventloop.Port
	scheduler *clock.Scheduler
}

// Invoke brings the handset's clock up to date, runs operation and sends the resulting datagrams.
func (h *InlineHandset) Invoke(operation func()) { h.port.Invoke(operation) }

// Now returns the handset's latest clock reading, from which Event.Lease and Frame.Lifetime count.
func (h *InlineHandset) Now() Time { return h.scheduler.Now() }

// NewTimer returns a stopped timer that fires only while the handset runs.
func (h *InlineHandset) NewTimer(callback func()) *Timer { return h.scheduler.NewTimer(callback) }

// Address returns the handset's local address.
func (h *InlineHandset) Address() netip.AddrPort { return h.port.Address() }

// SetPaused stops or continues the handset's timers and input, as a suspend of the device would.
func (h *InlineHandset) SetPaused(isPaused bool) {
	if isPaused {
		h.port.Pause()
	} else {
		h.port.Resume()
	}
}

// Rebind moves the handset to another local address and tells its servers.
func (h *InlineHandset) Rebind(address netip.AddrPort) error {
	if err := h.port.Rebind(address); err != nil {
		return err
	}
	h.Invoke(h.NotifyNetworkChange)
	return nil
}

// Abort removes the handset from its loop without notice to anyone. For a planned departure, call
// Close with Abort as its argument.
func (h *InlineHandset) Abort() { h.port.Close() }
