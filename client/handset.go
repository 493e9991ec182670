package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"ringtalk/internal/network/eventloop"
)

// Handset is one connected handset with its own socket. It is safe for concurrent use, also from
// its callbacks. After Close, methods return ErrClosed or a zero value.
type Handset struct {
	loop              *loopShare
	inline            *InlineHandset
	callbacks         *callbackQueue
	defersAlarmWrites bool
	// scanner, replayer, frameSink, hasOverflowed and cancelRenewal belong to the loop's goroutine.
	scanner       *scanner
	replayer      replayer
	frameSink     FrameSink
	hasOverflowed bool
	cancelRenewal context.CancelFunc

	// holdEnds has each group's latest EventFloorEnded.
	holdEnds sync.Map

	closeOnce  sync.Once
	closeCause error
}

// Connect starts a handset and returns without waiting for a server; EventConnected follows. The
// caller must call Run to receive callbacks.
func Connect(config Config) (*Handset, error) {
	loop, err := StartLoop(LoopConfig{})
	if err != nil {
		return nil, err
	}
	return connectOnLoop(newLoopShare(loop, true), config)
}

// Connect is like the function Connect, but runs the handset on l, which saves the buffers and
// descriptors of a loop of its own. Any goroutine but the loop's may use it.
func (l *Loop) Connect(config Config) (*Handset, error) {
	return connectOnLoop(newLoopShare(l, false), config)
}

func connectOnLoop(share *loopShare, config Config) (*Handset, error) {
	if err := config.Credentials.validate(); err != nil {
		return nil, errors.Join(err, share.Close(nil))
	}
	if config.FrameSink != nil && share.loop.feed == nil {
		return nil, errors.Join(fmt.Errorf("%w: FrameSink requires a gateway's Loop", ErrInvalidConfig), share.Close(nil))
	}
	isDefaultRenewal := config.Renewal == nil
	awaitRenewed := config.applyDefaultRenewal()
	if config.Renewal != nil {
		if err := config.Renewal.validate(); err != nil {
			return nil, errors.Join(err, share.Close(nil))
		}
	}
	config.applyDefaults()
	h := &Handset{loop: share, callbacks: newCallbackQueue(config), defersAlarmWrites: config.DefersAlarmWrites}
	h.scanner = newScanner(h.queueEvent, h.queueFrame)
	config.OnEvent, config.OnFrame = h.scanner.handleEvent, h.scanner.handleFrame
	savers := share.loop.loadStates(config) // A store may block, which the loop must not.
	err := share.Call(func() (err error) {
		h.inline, err = share.loop.addHandset(config, eventloop.PortConfig{}, func(Config) stateSavers { return savers })
		if err != nil {
			return err
		}
		h.scanner.subscriber, h.scanner.certificateRole = h.inline, config.Credentials.Role.String()
		h.scanner.resumeCall, h.scanner.watchGroups = h.inline.core.ResumeCall, h.inline.core.SetFallbackCandidates
		h.inline.savedProfile = config.Profile
		h.startTalkTracker(config)
		h.inline.core.Recordings().SetOutputQueue(h.callbacks.isPending)
		h.inline.core.SetOutputQueue(func(group string, token uint64) { h.callbacks.pushEnd(h.inline.Now(), group, token) })
		h.callbacks.confirmEnd = h.confirmEnd
		if config.FrameSink != nil {
			h.attachFrameSink(config.FrameSink)
		}
		h.inline.Invoke(func() {
			h.inline.setReception(config.Reception)
			// Incidents can have taken a stored selection above the limit. EventJoinRefused names the groups.
			if err = h.scanner.setSelection(config.Selection); errors.Is(err, ErrTooManyGroups) {
				err = nil
			}
			if config.Profile != nil && err == nil {
				h.inline.core.SetSavedReceiveOnly(config.Profile.isReceiveOnlyEverywhere())
				h.scanner.followProfile()
				h.scanner.talk.Select(h.scanner.selection.Selected)
				h.scanner.refreshSelection()
			}
		})
		return err
	})
	if err != nil {
		return nil, errors.Join(err, share.Close(h.inline))
	}
	if config.Renewal != nil {
		go h.renewAutomatically(config, isDefaultRenewal)
	}
	if awaitRenewed != nil {
		go h.applyRenewed(awaitRenewed)
	}
	return h, nil
}

// Run calls OnEvent and OnFrame on the calling goroutine until the handset is closed and its last
// event is delivered. Cancelling ctx closes the handset. Run returns nil, ErrSlowConsumer or a
// socket error, and must be called only once.
func (h *Handset) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, h.Close)()
	for hasEnded := false; ; {
		now := Now()
		switch callback := h.callbacks.takeCallback(now); {
		case callback != nil:
			if isDropped := h.callbacks.deliver(now, callback); isDropped {
				h.ReportUnheard(callback.frame.Group, callback.frame.Token, ReasonFramesLost)
			}
		case hasEnded:
			h.Close()
			return h.closeCause
		default:
			select {
			case <-h.callbacks.ready:
			case <-h.loop.lifetime.Done():
				hasEnded = true
			}
		}
	}
}

// CallbackTime returns the reading of Now from which the current callback's Event.Lease or
// Frame.Lifetime counts. Only callbacks may use it.
func (h *Handset) CallbackTime() Time { return h.callbacks.deliveredAt }

// Join starts to receive group, whatever the Selection. EventJoined or EventJoinRefused follows.
func (h *Handset) Join(group string) error {
	return h.callInline(func() error { return h.scanner.joinGroup(group, true) })
}

// Leave stops receiving group and ends any open press in it.
func (h *Handset) Leave(group string) { h.runOnLoop(func() { h.scanner.handleLeave(group) }) }

// Press requests the floor of a joined group. A handset has at most one open press per group.
// Unless Press is called from a callback, events of the request can precede its return.
//
// PriorityEmergency also raises an alarm like RaiseAlarm, even if the floor cannot be requested.
func (h *Handset) Press(group string, priority Priority) (request RequestID, err error) {
	if priority == PriorityEmergency {
		defer h.finishAlarmChange()
	}
	return h.startPress(group, priority, func() (RequestID, error) { return h.inline.Press(group, priority) })
}

// PressForAlarm is Press with PriorityEmergency after RaiseAlarm. It raises an alarm only if the handset has none, open or acknowledged.
func (h *Handset) PressForAlarm(group string) (RequestID, error) {
	defer h.finishAlarmChange()
	return h.startPress(group, PriorityEmergency, func() (RequestID, error) {
		request, err := h.inline.core.PressForAlarm(group)
		return RequestID(request), err
	})
}

func (h *Handset) startPress(group string, priority Priority, press func() (RequestID, error)) (request RequestID, err error) {
	err = h.callInline(func() (err error) {
		request, err = press()
		if err == nil {
			h.scanner.setPressOpen(group, true)
			h.scanner.beginPress(group, request, priority)
		}
		return err
	})
	return request, err
}

// Release gives up the floor of group, or cancels the press if it has not been granted.
func (h *Handset) Release(group string) {
	h.runOnLoop(func() {
		h.inline.Release(group)
		h.scanner.setPressOpen(group, false)
	})
}

// SendFrame sends one frame of at most 400 bytes, captured now. The holder calls it once per
// FrameDuration. It does not retain payload.
func (h *Handset) SendFrame(group string, payload []byte) error {
	return h.callInline(func() error { return h.inline.SendFrame(group, payload) })
}

// SetRelay changes the relay budget. The zero value opts out, for example on a low battery.
func (h *Handset) SetRelay(relay RelayConfig) { h.runOnLoop(func() { h.inline.SetRelay(relay) }) }

// NotifyNetworkChange makes the handset contact its servers at once from its new address.
func (h *Handset) NotifyNetworkChange() { h.runOnLoop(h.inline.NotifyNetworkChange) }

// Profile returns the latest profile. EventProfileChanged reports each change.
func (h *Handset) Profile() (profile Profile) {
	h.runOnLoop(func() { profile = h.inline.Profile() })
	return profile
}

// Stats returns the handset's counters.
func (h *Handset) Stats() (stats Stats) {
	h.runOnLoop(func() { stats = h.inline.Stats() })
	return stats
}

// Close ends all presses, hands over any relay children, leaves all groups and closes the socket.
// It takes at most about 1 s and the last write to each store, does not wait for callbacks, and may be
// called repeatedly.
func (h *Handset) Close() { h.closeWithCause(nil) }

func (h *Handset) closeWithCause(cause error) {
	h.closeOnce.Do(func() {
		departed := make(chan struct{})
		h.runOnLoop(func() { h.inline.core.Close(func() { close(departed) }) })
		select {
		case <-departed:
		case <-h.loop.lifetime.Done():
		}
		h.closeCause = errors.Join(cause, h.loop.Close(h.inline))
		h.inline.closeSavers()
	})
}

func (h *Handset) queueEvent(event Event) {
	if event.Type == EventFloorEnded {
		h.holdEnds.Store(event.Group, event)
	}
	if h.frameSink != nil && h.writeSinkEvent(event) {
		return
	}
	if !h.hasOverflowed && !h.callbacks.pushEvent(h.inline.Now(), event) {
		h.hasOverflowed = true
		go h.closeWithCause(ErrSlowConsumer)
	}
}

func (h *Handset) queueFrame(frame Frame) {
	h.replayer.lastLiveFrame = h.inline.Now()
	if !h.callbacks.pushFrame(h.inline.Now(), frame) {
		h.inline.ReportUnheard(frame.Group, frame.Token, ReasonFramesLost)
	}
}

func (h *Handset) confirmEnd(group string, token uint64) {
	h.Post(func(inline *InlineHandset) { inline.core.ConfirmDelivery(group, token) })
}

// runOnLoop runs operation unless the handset is closed.
func (h *Handset) runOnLoop(operation func()) {
	_ = h.callInline(func() error {
		operation()
		return nil
	})
}

// callInline runs operation, which may use h.inline, on the loop and returns its result or ErrClosed.
func (h *Handset) callInline(operation func() error) error {
	return h.loop.Call(func() (err error) {
		h.inline.Invoke(func() { err = operation() })
		return err
	})
}
