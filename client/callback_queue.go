package client

import (
	"bytes"
	"sync/atomic"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/subscription"
)

const (
	// maxPendingCallbacks bounds the events and frames that wait for Handset.Run.
	maxPendingCallbacks = 1024
	// maxPendingFrames is the queue length from which frames are dropped, to keep capacity for events.
	// It holds the unexpired frames of 25 simultaneous bursts.
	maxPendingFrames = 512
)

// pendingCallback is an event, a frame of a replay, the end of a burst's frames or, if it is none of those, a live frame.
type pendingCallback struct {
	queuedAt    Time
	event       *Event
	replayFrame *ReplayFrame
	// frame has only the group and the token if isEnd is set.
	frame Frame
	isEnd bool
}

// callbackQueue carries events and frames from the loop to the goroutine that runs the callbacks.
type callbackQueue struct {
	pending       chan *pendingCallback
	onEvent       func(Event)
	onFrame       func(Frame)
	onReplayFrame func(ReplayFrame)
	// confirmEnd runs after the callbacks of a complete burst.
	confirmEnd func(group string, token uint64)
	// deliveredAt is when the latest callback started.
	deliveredAt Time
	// latestQueuedAt is the queuedAt of that callback.
	latestQueuedAt atomic.Int64
}

func newCallbackQueue(config Config) *callbackQueue {
	return &callbackQueue{
		pending: make(chan *pendingCallback, maxPendingCallbacks),
		onEvent: config.OnEvent, onFrame: config.OnFrame, onReplayFrame: config.OnReplayFrame,
	}
}

// pushEvent returns false if the queue is full.
func (q *callbackQueue) pushEvent(now Time, event Event) bool {
	select {
	case q.pending <- &pendingCallback{queuedAt: now, event: &event}:
		return true
	default:
		return false
	}
}

// pushFrame returns false if the queue has no capacity for frames.
func (q *callbackQueue) pushFrame(now Time, frame Frame) bool {
	frame.Payload = bytes.Clone(frame.Payload)
	return q.pushAudio(&pendingCallback{queuedAt: now, frame: frame})
}

// pushEnd follows the EventBurstEnded of a complete burst. If the queue is full, the end stays unconfirmed.
func (q *callbackQueue) pushEnd(now Time, group string, token uint64) {
	q.pushAudio(&pendingCallback{queuedAt: now, frame: Frame{Group: group, Token: token}, isEnd: true})
}

// pushReplayFrame is like pushFrame.
func (q *callbackQueue) pushReplayFrame(frame ReplayFrame) bool {
	return q.pushAudio(&pendingCallback{replayFrame: &frame})
}

// pushAudio never blocks, because the loop is the only producer.
func (q *callbackQueue) pushAudio(callback *pendingCallback) bool {
	hasCapacity := len(q.pending) < maxPendingFrames
	if hasCapacity {
		q.pending <- callback
	}
	return hasCapacity
}

// isPending reports whether a callback from before queuedBy may still be in the queue.
func (q *callbackQueue) isPending(queuedBy clock.Time) bool {
	return len(q.pending) > 0 && q.latestQueuedAt.Load() <= int64(queuedBy)
}

// deliver runs one callback. Time spent in the queue counts against leases and frame lifetimes.
// A frame that has become late is dropped, as is an expired one, whose token may have been superseded.
func (q *callbackQueue) deliver(now Time, callback *pendingCallback) (isDropped bool) {
	q.deliveredAt = now
	q.latestQueuedAt.Store(int64(callback.queuedAt))
	queueDelay := q.deliveredAt.Sub(callback.queuedAt)
	if event := callback.event; event != nil {
		event.Lease = max(0, event.Lease-queueDelay)
		q.onEvent(*event)
		return false
	}
	if callback.replayFrame != nil {
		q.onReplayFrame(*callback.replayFrame)
		return false
	}
	frame := callback.frame
	if callback.isEnd {
		q.confirmEnd(frame.Group, frame.Token)
		return false
	}
	frame.Delay += queueDelay
	frame.Lifetime -= queueDelay
	isTimely := frame.Lifetime > 0 && frame.Delay < subscription.PlayoutDeadline
	if isTimely {
		q.onFrame(frame)
	}
	return !isTimely
}
