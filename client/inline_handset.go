package client

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
)

// InlineHandset is a handset whose callbacks run on the goroutine of its Loop, without a queue or
// a copy. They must not block. All of its methods belong to that goroutine. Those that it shares
// with Handset must be called from Invoke or from the handset's callbacks and timers.
type InlineHandset struct {
	core      *handset.Handset
	loop      *Loop
	port      *eventloop.Port
	scheduler *clock.Scheduler
	stateSavers
	// fallback is nil with Config.DisableFallback.
	fallback *fallback
	// savedProfile is Config.Profile of a Handset.
	savedProfile *Profile
}

// Invoke brings the handset's clock up to date, runs operation and sends the resulting datagrams.
func (h *InlineHandset) Invoke(operation func()) { h.port.Invoke(operation) }

// Now returns the handset's latest clock reading, from which Event.Lease and Frame.Lifetime count.
func (h *InlineHandset) Now() Time { return Time(h.scheduler.Now()) }

// NewTimer returns a stopped timer that fires only while the handset runs.
func (h *InlineHandset) NewTimer(callback func()) *Timer {
	return &Timer{h.scheduler.NewTimer(callback)}
}

// Address returns the handset's local address.
func (h *InlineHandset) Address() netip.AddrPort { return h.port.Address() }

// Join starts to receive group. EventJoined or EventJoinRefused follows.
func (h *InlineHandset) Join(group string) error { return h.core.Join(group) }

// Leave is like Handset.Leave.
func (h *InlineHandset) Leave(group string) { h.core.Leave(group) }

// Press is like Handset.Press.
func (h *InlineHandset) Press(group string, priority Priority) (RequestID, error) {
	request, err := h.core.Press(group, handset.Priority(priority))
	return RequestID(request), err
}

// Resume is like Handset.Resume, for a group that is joined.
func (h *InlineHandset) Resume(group string, request RequestID, priority Priority, nextSequence uint32) error {
	return h.core.Resume(group, handset.RequestID(request), handset.Priority(priority), nextSequence)
}

// Release is like Handset.Release.
func (h *InlineHandset) Release(group string) { h.core.Release(group) }

// Abandon is like Handset.Abandon.
func (h *InlineHandset) Abandon(group string) { h.core.Abandon(group) }

// SendFrame is like Handset.SendFrame.
func (h *InlineHandset) SendFrame(group string, payload []byte) error {
	return h.core.SendFrame(group, payload)
}

// SendFrameCapturedAt is like Handset.SendFrameCapturedAt.
func (h *InlineHandset) SendFrameCapturedAt(group string, payload []byte, age time.Duration) error {
	return h.core.SendFrameCapturedAt(group, payload, age)
}

// SetRelay is like Handset.SetRelay.
func (h *InlineHandset) SetRelay(relay RelayConfig) { h.core.SetRelay(handset.RelayConfig(relay)) }

// SetCredentials makes the handset use renewed credentials. Its sessions and holds continue. It ignores
// credentials that Connect would refuse, and logs the error.
func (h *InlineHandset) SetCredentials(credentials *Credentials) {
	if err := credentials.validate(); err != nil {
		h.port.Environment().Logger.Error("SetCredentials has no effect", "error", err)
		return
	}
	h.core.SetCredentials(credentials.convert())
}

// NotifyNetworkChange is like Handset.NotifyNetworkChange.
func (h *InlineHandset) NotifyNetworkChange() {
	if h.fallback != nil {
		h.fallback.selector.HandleNetworkChange()
	}
	h.core.NotifyNetworkChange()
}

// Profile is like Handset.Profile.
func (h *InlineHandset) Profile() Profile {
	if h.savedProfile != nil && !h.core.HasProfile() {
		return *h.savedProfile
	}
	return convertProfile(h.core.Credentials().Name, h.core.Profile())
}

// Stats is like Handset.Stats.
func (h *InlineHandset) Stats() Stats { return Stats(h.core.Stats()) }

// Close ends all presses, hands over any relay children and leaves all groups. After the last write
// to each store it calls done, which is usually Abort.
func (h *InlineHandset) Close(done func()) {
	h.core.Close(func() {
		h.loop.stateWriters.Go(func() {
			h.alarmSaver.flush()
			h.burstSaver.flush()
			h.receiptSaver.flush()
			_ = h.port.Post(done) // It fails only after Loop.Close.
		})
	})
}

// Abort removes the handset from its loop without notice to anyone. Writes to its stores continue, and Loop.Close
// and a further start of the same handset on that loop wait for them.
func (h *InlineHandset) Abort() {
	h.leaveLoop()
	id := h.core.Credentials().ID
	h.loop.abortedSavers.Store(id, h.stateSavers)
	h.loop.stateWriters.Go(func() {
		h.closeSavers()
		h.loop.abortedSavers.CompareAndDelete(id, h.stateSavers)
	})
}

// leaveLoop stops the handset. The caller must then wait for its savers.
func (h *InlineHandset) leaveLoop() {
	h.port.Close()
	if h.fallback != nil {
		h.fallback.stop()
	}
	h.alarmSaver.stop()
	h.burstSaver.stop()
	h.receiptSaver.stop()
}
