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
	queue.pushFrame(queuedAt, Frame{Sequence: 0, Lifetime: 40 * time.Millisecond}, 0)
	queue.pushEvent(queuedAt, Event{Type: EventGranted, Lease: 50 * time.Millisecond})
	queue.pushFrame(queuedAt, Frame{Sequence: 1, Lifetime: time.Hour}, 0)
	queue.pushFrame(queuedAt, Frame{Sequence: 2, Lifetime: time.Hour, Delay: 300 * time.Millisecond}, 0)
	for len(queue.pending) > 0 {
		queue.deliver(queuedAt.Add(100*time.Millisecond), <-queue.pending)
	}
	require.Equal(t, []Event{{Type: EventGranted}}, events)
	require.Len(t, frames, 1)
	require.Equal(t, queuedAt.Add(time.Hour), queue.deliveredAt.Add(frames[0].Lifetime))
}

func TestEndIsConfirmedAfterTheLastFrameAndCoversItsLifetime(t *testing.T) {
	var lifetimes []time.Duration
	var confirmedUntil Time
	queue := newCallbackQueue(Config{OnFrame: func(frame Frame) { lifetimes = append(lifetimes, frame.Lifetime) }})
	queue.confirmEnd = func(_ string, _ uint64, playableUntil Time) { confirmedUntil = playableUntil }
	queuedAt := Now()
	queue.pushFrame(queuedAt, Frame{Group: "north", Lifetime: time.Second}, 20*time.Millisecond)
	queue.pushFrame(queuedAt, Frame{Group: "south", Lifetime: time.Second}, 100*time.Millisecond)
	queue.pushEnd(queuedAt, "north", 1)
	deliveredAt := queuedAt.Add(150 * time.Millisecond)
	for len(queue.pending) > 0 {
		queue.deliver(deliveredAt, <-queue.pending)
	}
	require.Equal(t, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond}, lifetimes)
	require.Equal(t, deliveredAt.Add(20*time.Millisecond), confirmedUntil)
}

func TestFramesLeaveRoomForEvents(t *testing.T) {
	queue := newCallbackQueue(Config{})
	for range 2 * maxPendingCallbacks {
		queue.pushFrame(Now(), Frame{}, 0)
	}
	for range maxPendingCallbacks - maxPendingFrames {
		require.True(t, queue.pushEvent(Now(), Event{}))
	}
	require.False(t, queue.pushEvent(Now(), Event{}))
}
