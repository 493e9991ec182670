package client

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/network/eventloop"
)

// This file has the methods for a gateway, which runs a handset on behalf of a remote user.

// Resume is Press for a user who numbers the requests, in increasing order. If another handset with
// the same Credentials and Instance made request, this one takes it over with its queue position or
// token, and continues the burst at nextSequence. It joins group for the press if necessary.
//
// Only Release ends such a request at the controller, also after EventRefused or EventFloorEnded,
// because only the user knows when it has stopped talking. For the same reason, the recording is complete only
// after Release or UploadBurst: call the latter if no EventBurstStored follows a hold that ended before Release.
func (h *Handset) Resume(group string, request RequestID, priority Priority, nextSequence uint32) error {
	return h.callInline(func() error { return h.resumePress(group, request, priority, nextSequence, false) })
}

// ResumeOrder is Resume for PressOrder.
func (h *Handset) ResumeOrder(group string, request RequestID, nextSequence uint32) error {
	return h.callInline(func() error { return h.resumePress(group, request, PriorityHigh, nextSequence, true) })
}

// PostResume is Resume, or ResumeOrder if isOrder, but does not wait for the loop, on whose goroutine it calls onError.
func (h *Handset) PostResume(group string, request RequestID, priority Priority, nextSequence uint32, isOrder bool, onError func(error)) {
	h.Post(func(*InlineHandset) {
		if err := h.resumePress(group, request, priority, nextSequence, isOrder); err != nil {
			onError(err)
		}
	})
}

func (h *Handset) resumePress(group string, request RequestID, priority Priority, nextSequence uint32, isOrder bool) error {
	if isOrder {
		priority = PriorityHigh
		defer h.inline.core.RequestOrder(group)
	}
	if err := h.scanner.joinGroup(group, false); err != nil {
		return err
	}
	h.scanner.setPressOpen(group, true)
	return h.inline.Resume(group, request, priority, nextSequence)
}

// GetStateFile returns the path of a gateway's own file for the handset, beside the default Config.AlarmStore.
func GetStateFile(credentials *Credentials, suffix string) AlarmFile {
	return AlarmFile(strings.TrimSuffix(string(getDefaultAlarmFile(credentials)), ".alarms") + suffix)
}

// Abandon forgets the open press in group without ending it, because another handset has resumed it.
func (h *Handset) Abandon(group string) {
	h.runOnLoop(func() {
		h.inline.Abandon(group)
		h.scanner.setPressOpen(group, false)
	})
}

// ReleaseRequest ends a request that the user has made through any gateway, without completing its recording.
func (h *InlineHandset) ReleaseRequest(group string, request RequestID) {
	h.core.ReleaseRequest(group, handset.RequestID(request))
}

// DeclineGrant says that the user has not used the grant of token to request, and never will. The next Resume then
// returns the request to the queue. token is that of an EventRefused with ReasonPreempted.
func (h *InlineHandset) DeclineGrant(group string, request RequestID, token uint64) {
	h.core.DeclineGrant(group, handset.RequestID(request), token)
}

// SealBurst says that the user has released the hold of token, and has sent all unexpired frames only through this
// handset, after the grant of its latest Resume. The next hold then starts as soon as the listeners have played them.
func (h *InlineHandset) SealBurst(group string, token uint64) { h.core.SealBurst(group, token) }

// ConfirmEnd says that the user of a handset with Config.ImmediatePlayout will play no further frame of group up to
// token. Without it, the next hold waits until the frames have expired.
func (h *InlineHandset) ConfirmEnd(group string, token uint64) { h.core.ConfirmEnd(group, token, 0) }

// SetCredentials replaces the credentials with newer ones of the same handset, such as its user's
// next delegation. Sessions and holds continue, and automatic renewal starts from them.
func (h *Handset) SetCredentials(credentials *Credentials) {
	h.runOnLoop(func() { h.replaceCredentials(credentials) })
}

// SendFrameCapturedAt is SendFrame for audio that was captured age ago.
func (h *Handset) SendFrameCapturedAt(group string, payload []byte, age time.Duration) error {
	return h.callInline(func() error { return h.inline.SendFrameCapturedAt(group, payload, age) })
}

// SetBacklog declares the frames of the hold in group, from firstSequence on, that are captured and wait for
// SendFrame. If the hold ends first, the unsent ones are recorded, and count in its FrameCount. It retains frames,
// and saves more than 0.5 s of them in Config.BurstStore.
//
// If a hold with a declared backlog, even an empty one, ends while its frames lag, EventFloorEnded has IsBurstOpen.
// SetBacklog then still records frames, up to the hold's duration, until Release, Press or Leave completes the burst.
// Declare an empty backlog in each FrameDuration without input, so that a pause does not count as lag.
func (h *Handset) SetBacklog(group string, firstSequence uint32, frames [][]byte) error {
	if slices.ContainsFunc(frames, func(payload []byte) bool { return len(payload) > wire.MaxFramePayloadSize }) {
		return ErrFrameTooLarge
	}
	h.runOnLoop(func() { h.inline.core.SetBacklog(group, firstSequence, frames) })
	return nil
}

// GetHoldEnd returns the latest EventFloorEnded of group, or the zero event. It does not wait for Config.OnEvent to
// receive that, and also works after Close.
func (h *Handset) GetHoldEnd(group string) Event {
	stored, _ := h.holdEnds.Load(group)
	holdEnd, _ := stored.(Event)
	return holdEnd
}

// ForwardFrame sends a frame, captured frame.Delay ago, of a hold that the user has through another gateway. The
// user enforces the lease, and frame.Delay must not be less than the time since the user's release.
func (h *InlineHandset) ForwardFrame(frame Frame) {
	h.core.ForwardFrame(frame.Group, frame.Token, frame.Sequence, frame.Payload, frame.Delay)
}

// Post runs operation on the loop's goroutine without waiting for it, in order with the handset's other methods.
// operation must not block or use h. It does not run after the loop has stopped.
func (h *Handset) Post(operation func(*InlineHandset)) {
	_ = h.loop.loop.Post(func() { h.inline.Invoke(func() { operation(h.inline) }) })
}

// TryPost is Post for a caller that must not wait. It returns false if the loop's queue is full.
func (h *Handset) TryPost(operation func(*InlineHandset)) bool {
	return h.loop.loop.events.TryPost(func() { h.inline.Invoke(func() { operation(h.inline) }) })
}

// Reception says how much a handset receives for a user who has several gateways.
type Reception uint8

// The values of Reception.
const (
	// ReceptionFull is that of an ordinary handset.
	ReceptionFull Reception = iota
	// ReceptionAudio receives the frames, and leaves missed bursts to another gateway.
	ReceptionAudio
	// ReceptionStandby receives only the first frames of each burst. When it ends, the servers send the frames
	// that can still play.
	ReceptionStandby
)

// SetReception changes how much the handset receives.
func (h *Handset) SetReception(reception Reception) {
	h.Post(func(inline *InlineHandset) { inline.setReception(reception) })
}

func (h *InlineHandset) setReception(reception Reception) {
	h.core.SetPassive(reception == ReceptionStandby)
	if h.core.Recordings().SetTracking(reception == ReceptionFull); reception == ReceptionFull {
		h.core.SetRegistrationPostponed(false)
	}
}

// PostponeRegistration makes a new handset wait some seconds for its profile, or until it gets ReceptionFull.
func (h *InlineHandset) PostponeRegistration() { h.core.SetRegistrationPostponed(true) }

// FrameSink receives frames on the loop's goroutine, without a queue or a copy. Its methods must not block or
// use the handset. It requires Loop.AttachFeed.
//
// If the sink also has the method GetSilence() time.Duration, which returns the time since the user's latest message,
// the handset renews a hold or a queued request only while that is at most 700 ms.
type FrameSink interface {
	// ExpectBurst says that the floor of group is about to be granted.
	ExpectBurst(group string)
	// ConfirmFrames says that a server has acknowledged the user's frames before endSequence.
	ConfirmFrames(group string, token uint64, endSequence uint32)
	// WriteEvent gets EventBurstStarted and EventBurstEnded in place of Config.OnEvent, and EventLeft before it.
	WriteEvent(now Time, event Event)
	// WriteFrames gets the next frames of a burst, whose times are on the clock of Now.
	WriteFrames(now Time, group string, batch *wire.FrameBatch)
	// Flush follows the writes that belong together.
	Flush(now Time)
}

// frameOutput implements handset.FeedOutput.
type frameOutput struct {
	FrameSink
	inline  *InlineHandset
	scanner *scanner
	// isAudible is the scanner's verdict on the latest batch.
	isAudible bool
}

// attachFrameSink makes h a gateway's handset, before its first join.
func (h *Handset) attachFrameSink(sink FrameSink) {
	output := &frameOutput{FrameSink: sink, inline: h.inline, scanner: h.scanner}
	h.frameSink, h.scanner.onFrame = sink, func(Frame) { output.isAudible = true }
	h.inline.core.SetRemoteUser(sink)
	h.loop.loop.feed.AddHandset(h.inline.core, output)
}

// WriteFrames lets the first frame stand for the batch in the scan.
func (o *frameOutput) WriteFrames(group string, batch *wire.FrameBatch) {
	o.isAudible = false
	o.scanner.handleFrame(Frame{Group: group, Token: batch.Token, Sequence: batch.FirstSequence})
	if o.isAudible {
		o.FrameSink.WriteFrames(o.inline.Now(), group, batch)
	}
}

func (o *frameOutput) Flush() { o.FrameSink.Flush(o.inline.Now()) }

func (o *frameOutput) Activate() { o.inline.port.Activate() }

// writeSinkEvent reports whether event concerns only the sink.
func (h *Handset) writeSinkEvent(event Event) bool {
	isBurstEvent := event.Type == EventBurstStarted || event.Type == EventBurstEnded
	if isBurstEvent || event.Type == EventLeft {
		h.frameSink.WriteEvent(h.inline.Now(), event)
	}
	return isBurstEvent
}

// AttachFeed makes the loop that of a gateway, before its first handset. Those with a FrameSink then take their audio
// from the returned output, and have the server at address as their only parent. key is that of the output there.
// Call it on the loop of server, which is that server's port.
func (l *Loop) AttachFeed(key uint64, server *eventloop.Port, serverName string, address netip.AddrPort) feed.Output {
	server.AddShortcut(l.events, address)
	l.feed = handset.NewFeed(key, wire.ServerID(serverName), address)
	queue := &feed.Queue{}
	deliver := func(delivery *feed.Delivery) { l.feed.Deliver(l.events.Scheduler().Now(), delivery) }
	drainQueue := func() { queue.Drain(deliver) }
	return func(delivery *feed.Delivery) {
		if queue.Push(delivery) {
			l.events.PostAsync(drainQueue)
		}
	}
}

// GetEventLoop returns the loop under l, on which a gateway runs its users' links too.
func (l *Loop) GetEventLoop() *eventloop.Loop { return l.events }

// BusyTime returns for how long the loop has been busy, or zero once it has stopped. Any other goroutine may use it.
func (l *Loop) BusyTime() (busyTime time.Duration) {
	_ = l.events.Call(func() { busyTime = l.events.BusyTime() })
	return busyTime
}
