package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func deliverAll(queue *callbackQueue, now Time) {
	for callback := queue.takeCallback(now); callback != nil; callback = queue.takeCallback(now) {
		queue.deliver(now, callback)
	}
}

func TestQueueingDelayCountsAgainstLeasesAndLifetimes(t *testing.T) {
	var events []Event
	var frames []Frame
	queue := newCallbackQueue(Config{
		OnEvent: func(event Event) { events = append(events, event) },
		OnFrame: func(frame Frame) { frames = append(frames, frame) },
	})
	queuedAt := Now()
	queue.pushFrame(queuedAt, Frame{Sequence: 0, Lifetime: 40 * time.Millisecond})
	queue.pushEvent(queuedAt, Event{Type: EventGranted, Lease: 50 * time.Millisecond})
	queue.pushFrame(queuedAt, Frame{Sequence: 1, Lifetime: time.Hour})
	queue.pushFrame(queuedAt, Frame{Sequence: 2, Lifetime: time.Hour, Delay: 300 * time.Millisecond})
	deliverAll(queue, queuedAt.Add(100*time.Millisecond))
	require.Equal(t, []Event{{Type: EventGranted}}, events)
	require.Len(t, frames, 1)
	require.Equal(t, queuedAt.Add(time.Hour), queue.deliveredAt.Add(frames[0].Lifetime))
}

func TestEndIsConfirmedAfterTheCallbacksOfItsBurst(t *testing.T) {
	var calls []string
	queue := newCallbackQueue(Config{
		OnFrame: func(Frame) { calls = append(calls, "frame") },
		OnEvent: func(Event) { calls = append(calls, "event") },
	})
	queue.confirmEnd = func(string, uint64) { calls = append(calls, "confirmation") }
	now := Now()
	queue.pushFrame(now, Frame{Group: "north", Lifetime: time.Second})
	queue.pushEvent(now, Event{Type: EventBurstEnded})
	queue.pushEnd(now, "north", 1)
	deliverAll(queue, now)
	require.Equal(t, []string{"frame", "event", "confirmation"}, calls)
}

func TestFramesLeaveRoomForEvents(t *testing.T) {
	queue, now := newCallbackQueue(Config{}), Now()
	for range 2 * maxPendingCallbacks {
		queue.pushFrame(now, Frame{})
	}
	now = now.Add(blockedTimeout)
	for range maxPendingCallbacks - maxPendingFrames {
		require.True(t, queue.pushEvent(now, Event{}))
	}
	require.False(t, queue.pushEvent(now, Event{}))
}

func TestCatchUpNeitherOverflowsTheQueueNorDelaysOtherCallbacks(t *testing.T) {
	const noticeCount = 100_000
	var tokens []uint64
	noticesBeforeAlarm, frameCount, now := -1, 0, Now()
	queue := newCallbackQueue(Config{OnFrame: func(Frame) { frameCount++ }, OnEvent: func(event Event) {
		if event.Type == EventAlarmsChanged {
			noticesBeforeAlarm = len(tokens)
		} else {
			tokens = append(tokens, event.Token)
		}
	}})
	for token := range uint64(noticeCount) {
		require.True(t, queue.pushEvent(now, Event{Type: EventBurstMissed, Token: token}))
	}
	require.True(t, queue.pushFrame(now, Frame{Lifetime: time.Second}))
	require.True(t, queue.pushEvent(now, Event{Type: EventAlarmsChanged}))
	deliverAll(queue, now)
	require.Equal(t, 1, frameCount)
	require.Equal(t, maxPendingNotices, noticesBeforeAlarm)
	require.Len(t, tokens, noticeCount)
	require.IsIncreasing(t, tokens)
}

func TestRunningConsumerOverflowsOnlyAtTheUpperBound(t *testing.T) {
	queue, now := newCallbackQueue(Config{}), Now()
	for len(queue.pending) < maxSlowCallbacks {
		now = now.Add(time.Second)
		queue.takeCallback(now)
		for range min(1000, maxSlowCallbacks-len(queue.pending)) {
			require.True(t, queue.pushEvent(now, Event{}))
		}
	}
	require.False(t, queue.pushEvent(now, Event{}))
}
