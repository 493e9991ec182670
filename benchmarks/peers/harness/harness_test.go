package harness

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseShape(t *testing.T) {
	shape, err := ParseShape("100x10")
	require.NoError(t, err)
	require.Equal(t, Shape{GroupCount: 100, GroupSize: 10}, shape)
	for _, text := range []string{"", "10", "0x10", "1x1", "-1x5", "2x3x4", "1000x1000"} {
		_, err := ParseShape(text)
		require.Error(t, err, text)
	}
}

func TestVerifyFrameDetectsEveryAlteredByte(t *testing.T) {
	frame := frameHeader{group: 3, sequence: 7, captureTime: time.Second}.encodeFrame()
	_, isIntact := verifyFrame(frame[:])
	require.True(t, isIntact)
	for index := range frame {
		altered := frame
		altered[index] ^= 1
		_, isIntact := verifyFrame(altered[:])
		require.False(t, isIntact, "byte %d", index)
	}
}

// measureInMemory measures a system of two groups of three, in which deliver is called for each
// message and listener, and each call costs 3 µs.
func measureInMemory(t *testing.T, deliver func(clients []*Client, listenerIndex int, frames []byte)) (results []Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		clockOrigin = time.Now()
		shape := Shape{GroupCount: 2, GroupSize: 3}
		deploy := func(_ context.Context, scenario *Scenario, deployment *Deployment) error {
			var messageCount atomic.Int64
			deployment.SendFrame = scenario.Packetize(func(talkerIndex int, frames []byte) error {
				deliver(scenario.Clients, talkerIndex+1, frames)
				deliver(scenario.Clients, talkerIndex+2, frames)
				messageCount.Add(2)
				return nil
			})
			deployment.ReadCounters = func(counters *Counters) error {
				counters.ServerCPU = time.Duration(messageCount.Load()) * 3 * time.Microsecond
				return nil
			}
			return nil
		}
		results, err = Measure(t.Context(), deploy, &Scenario{Shape: shape, Clients: shape.CreateClients()}, []int{1, 3}, 600*time.Millisecond)
	})
	return results, err
}

func TestMeasureDividesByDeliveredFramesOfMeasuredBurst(t *testing.T) {
	results, err := measureInMemory(t, func(clients []*Client, listenerIndex int, frames []byte) {
		if listenerIndex != 1 {
			clients[listenerIndex].RecordFrames(frames)
		}
	})
	require.NoError(t, err)
	require.Equal(t, []Result{
		{ExpectedFrames: 120, DeliveredFrames: 90, ServerCPUPerFrameNS: 4000},
		{ExpectedFrames: 120, DeliveredFrames: 90, ServerCPUPerFrameNS: 1333, DelayP50MS: 20, DelayP99MS: 40},
	}, results)
}

func TestMeasureFailsOnWrongDelivery(t *testing.T) {
	for name, getExtraRecipient := range map[string]func(listenerIndex int) int{
		"duplicate":   func(listenerIndex int) int { return listenerIndex },
		"other group": func(listenerIndex int) int { return (listenerIndex + 3) % 6 },
		"echo":        func(listenerIndex int) int { return listenerIndex / 3 * 3 },
	} {
		_, err := measureInMemory(t, func(clients []*Client, listenerIndex int, frames []byte) {
			clients[listenerIndex].RecordFrames(frames)
			clients[getExtraRecipient(listenerIndex)].RecordFrames(frames)
		})
		require.ErrorContains(t, err, "misrouted, duplicated", name)
	}
}
