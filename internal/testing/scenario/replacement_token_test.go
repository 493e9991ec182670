package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor"
	"ringtalk/internal/testing/workload"
)

func TestTokensOfAReplacementOverlayRiseInItsFirstGeneration(t *testing.T) {
	for name, isRestore := range map[string]bool{"restore": true, "recovery": false} {
		t.Run(name, func(t *testing.T) {
			f := startSmallGroup(t)
			rangeID, replicas := f.GetRangeID(f.group), f.ListReplicas(f.group)
			survivor := replicas[0]
			// The clock of the machine that created the overlay is ahead of the servers' clocks.
			replacedAt := survivor.Node.Overlay.GetRingTime().Add(5 * time.Minute)
			for _, server := range f.Servers {
				server.Call(func() { server.Node.Host.SetReplacementTime(replacedAt) })
			}
			backup, err := awaitCall(f, survivor.Call, func(done func([]byte, error)) { survivor.Node.Host.ExportRange(rangeID, done) })
			require.NoError(t, err)
			earlier := f.startTalking(f.members[0])
			require.False(t, floor.PrecedesGeneration(earlier.Token, uint64(replacedAt.Unix())))
			require.Zero(t, survivor.Node.Overlay.LocateRange(rangeID).Generation, "the range must still await its restore")
			earlier.ReleaseButton()
			f.RunFor(2 * time.Second)

			if isRestore {
				_, err = awaitCall(f, survivor.Call, func(done func(bool, error)) {
					survivor.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
				})
			} else {
				f.InjectServerFault(workload.ActionKill, replicas[1:]...)
				_, err = awaitCall(f, survivor.Call, func(done func(replica.RecoveryReport, error)) {
					survivor.Node.Host.ForceRecovery(rangeID, false, done)
				})
			}
			require.NoError(t, err)
			f.RunFor(20 * time.Second)
			require.True(t, floor.PrecedesGeneration(earlier.Token, survivor.Node.Overlay.LocateRange(rangeID).Generation))
			f.members[2].PlayedFrames = 0
			require.Greater(t, f.startTalking(f.members[1]).Token, earlier.Token)
			f.requireWithin(time.Second, func() bool { return f.members[2].PlayedFrames > 0 })
		})
	}
}
