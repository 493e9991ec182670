package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
	for len(queue.pending) > 0 {
		queue.deliver(queuedAt.Add(100*time.Millisecond), <-queue.pending)
	}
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
	for len(queue.pending) > 0 {
		queue.deliver(now, <-queue.pending)
	}
	require.Equal(t, []string{"frame", "event", "confirmation"}, calls)
}

func TestFramesLeaveRoomForEvents(t *testing.T) {
	queue := newCallbackQueue(Config{})
	for range 2 * maxPendingCallbacks {
		queue.pushFrame(Now(), Frame{})
	}
	for range maxPendingCallbacks - maxPendingFrames {
		require.True(t, queue.pushEvent(Now(), Event{}))
	}
	require.False(t, queue.pushEvent(Now(), Event{}))
}
