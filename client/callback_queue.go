package client

import (
	"bytes"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/media/subscription"
)

const (
	// From maxPendingCallbacks on, the queue overflows once no callback has started for blockedTimeout. The length
	// alone says nothing about the consumer, because one datagram can change all groups.
	maxPendingCallbacks = 1024
	blockedTimeout      = 5 * time.Second
	// maxSlowCallbacks bounds the queue of a consumer that runs, but more slowly than the events occur.
	maxSlowCallbacks = 64 * maxPendingCallbacks
	// maxPendingFrames is the queue length from which frames are dropped.
	// It holds the unexpired frames of 25 simultaneous bursts.
	maxPendingFrames = 512
	// maxPendingNotices is the queue length from which each EventBurstMissed waits until the queue is empty.
	maxPendingNotices = 16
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
	onEvent       func(Event)
	onFrame       func(Frame)
	onReplayFrame func(ReplayFrame)
	// confirmEnd runs after the callbacks of a complete burst.
	confirmEnd func(group string, token uint64)
	// deliveredAt is when the latest callback started.
	deliveredAt Time
	// ready has a value after each push.
	ready chan struct{}

	mutex sync.Mutex
	// notices follow pending, so that catching up delays no audio, grant or alarm.
	pending, notices []*pendingCallback
	// latestQueuedAt is the queuedAt of the latest callback that was taken from pending.
	latestQueuedAt Time
	// progressAt is when a callback was last taken, or the queue was last empty.
	progressAt Time
}

func newCallbackQueue(config Config) *callbackQueue {
	return &callbackQueue{
		ready:   make(chan struct{}, 1),
		onEvent: config.OnEvent, onFrame: config.OnFrame, onReplayFrame: config.OnReplayFrame,
	}
}

// pushEvent returns false if the queue has overflowed.
func (q *callbackQueue) pushEvent(now Time, event Event) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isBlocked := len(q.pending)+len(q.notices) >= maxPendingCallbacks && now.Sub(q.progressAt) >= blockedTimeout
	if isBlocked || len(q.pending) >= maxSlowCallbacks {
		return false
	}
	list := &q.pending
	if event.Type == EventBurstMissed && (len(q.notices) > 0 || len(q.pending) >= maxPendingNotices) {
		list = &q.notices
	}
	q.appendCallback(list, &pendingCallback{queuedAt: now, event: &event})
	return true
}

// appendCallback requires q.mutex.
func (q *callbackQueue) appendCallback(list *[]*pendingCallback, callback *pendingCallback) {
	if len(q.pending)+len(q.notices) == 0 {
		q.progressAt = callback.queuedAt
	}
	*list = append(*list, callback)
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// takeCallback returns nil if the queue is empty.
func (q *callbackQueue) takeCallback(now Time) (callback *pendingCallback) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list := &q.notices
	if len(q.pending) > 0 {
		list, q.latestQueuedAt = &q.pending, q.pending[0].queuedAt
	}
	if len(*list) > 0 {
		callback, (*list)[0], q.progressAt = (*list)[0], nil, now
		*list = (*list)[1:]
	}
	return callback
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
func (q *callbackQueue) pushReplayFrame(now Time, frame ReplayFrame) bool {
	return q.pushAudio(&pendingCallback{queuedAt: now, replayFrame: &frame})
}

func (q *callbackQueue) pushAudio(callback *pendingCallback) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasCapacity := len(q.pending) < maxPendingFrames
	if hasCapacity {
		q.appendCallback(&q.pending, callback)
	}
	return hasCapacity
}

// isPending reports whether a callback from before queuedBy may still be in the queue.
func (q *callbackQueue) isPending(queuedBy clock.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending) > 0 && q.latestQueuedAt <= Time(queuedBy)
}

// deliver runs one callback. Time spent in the queue counts against leases and frame lifetimes.
// A frame that has become late is dropped, as is an expired one, whose token may have been superseded.
func (q *callbackQueue) deliver(now Time, callback *pendingCallback) (isDropped bool) {
	q.deliveredAt = now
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
