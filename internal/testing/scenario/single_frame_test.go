package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startSingleFrameBurst returns a group of two in which one member talks at 1 frame per datagram.
func startSingleFrameBurst(t *testing.T) *fixture {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, FramesPerDatagram: 1})
	f.createGroup(false, f.AddHandsets(2, handset.RelayConfig{}))
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	return f
}

func TestSingleFrameBatchesShareAnAcknowledgement(t *testing.T) {
	const frameCount = 300
	f := startSingleFrameBurst(t)
	countReceived := func() uint64 { return f.members[0].Core.Stats().DatagramsReceived }
	initialCount := countReceived()
	f.RunFor(frameCount * wire.FrameDuration)
	require.Less(t, countReceived()-initialCount, uint64(frameCount/2))
	f.requireEveryFrame()
}

func TestSingleFrameBatchesSurviveAReplicaCrashBetweenAcknowledgements(t *testing.T) {
	for serverIndex := range 3 {
		for frameOffset := range time.Duration(3) {
			t.Run(fmt.Sprintf("server_%d/frame_offset_%d", serverIndex, frameOffset), func(t *testing.T) {
				f := startSingleFrameBurst(t)
				f.RunFor(frameOffset * wire.FrameDuration)
				f.InjectServerFault(workload.ActionKill, f.Servers[serverIndex])
				f.RunFor(3 * time.Second)
				f.requireEveryFrame()
			})
		}
	}
}
