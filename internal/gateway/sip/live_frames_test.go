package sip

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
)

const (
	// minExpiryAge is the playout limit after a stall, 370 ms, less 70 ms by which a handset may overestimate an age.
	minExpiryAge = 300 * time.Millisecond
	// minHostStall is the part of that age for which the host must have stalled the test's process.
	minHostStall = minExpiryAge / 2
)

// requireLiveFrames calls send for each index of frames in real time, and checks that received delivers them in
// order. A frame may be missing only if it was minExpiryAge old when the next one arrived, and a timer that is
// independent of the product was late by minHostStall in that period.
// getPayload returns nil for a value that is to be ignored.
func requireLiveFrames(t *testing.T, frames [][]byte, send func(index int), received <-chan []byte, getPayload func([]byte) []byte) {
	t.Helper()
	var sendTimes []time.Time
	probe := clustertest.StartTimerProbe(t)
	defer probe.Stop()
	ticks, deadline := time.Tick(client.FrameDuration), time.After(testTimeout)
	for nextIndex := 0; nextIndex < len(frames); {
		select {
		case <-ticks:
			if sendTimes = append(sendTimes, time.Now()); len(sendTimes) == len(frames) {
				ticks = nil
			}
			send(len(sendTimes) - 1)
		case value := <-received:
			payload := getPayload(value)
			if payload == nil {
				continue
			}
			index := slices.IndexFunc(frames[:len(sendTimes)], func(frame []byte) bool { return bytes.Equal(frame, payload) })
			require.GreaterOrEqual(t, index, nextIndex, "payload %q", payload)
			if index > nextIndex {
				require.GreaterOrEqual(t, time.Since(sendTimes[index-1]), minExpiryAge, "frame %d is missing before its expiry", index-1)
				require.GreaterOrEqual(t, probe.SumStalls(sendTimes[index-1]), minHostStall, "frame %d is missing without a host stall", index-1)
			}
			nextIndex = index + 1
		case <-deadline:
			t.Fatalf("frame %d of %d did not arrive within %s", nextIndex, len(frames), testTimeout)
		}
	}
}
