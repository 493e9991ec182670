package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestRangeThatLostAllReplicasWaitsForRecoveryAndRepeatsNoToken(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionWipe} {
		t.Run(string(action), func(t *testing.T) {
			f := startSmallGroup(t)
			rangeID, lost := f.GetRangeID(f.group), f.ListReplicas(f.group)
			survivor := f.Servers[slices.IndexFunc(f.Servers, func(s *sim.Server) bool { return !slices.Contains(lost, s) })]
			callSurvivor := func(start func(done func(error))) {
				isDone := false
				survivor.Call(func() {
					start(func(err error) {
						require.NoError(t, err)
						isDone = true
					})
				})
				f.requireWithin(20*time.Second, func() bool { return isDone })
			}
			var backup []byte
			callSurvivor(func(done func(error)) {
				survivor.Node.Host.ExportRange(rangeID, func(snapshot []byte, err error) { backup = snapshot; done(err) })
			})
			earlier := f.startTalking(f.members[0])
			earlier.ReleaseButton()
			f.RunFor(2 * time.Second)
			if fault := f.InjectServerFault(action, lost...); action == workload.ActionWipe {
				fault.End()
			}

			f.RunFor(2 * time.Minute)
			refused := f.members[1].PressButton(f.group, sim.PressConfig{})
			f.requireWithin(2*time.Second, refused.IsEnded)
			require.False(t, refused.IsGranted())
			callSurvivor(func(done func(error)) {
				survivor.Node.Status.FetchCluster(func(clusterStatus status.Cluster) {
					isLost := func(listed status.Range) bool { return listed.ID == rangeID }
					require.True(t, slices.ContainsFunc(clusterStatus.WithoutMajority, isLost))
					done(nil)
				})
			})

			callSurvivor(func(done func(error)) {
				survivor.Node.Host.ForceRecovery(rangeID, false, func(report replica.RecoveryReport, err error) {
					require.Zero(t, report.Survivor)
					require.Len(t, report.Lost, len(lost))
					done(err)
				})
			})
			callSurvivor(func(done func(error)) { survivor.Node.Host.ImportRange(rangeID, backup, done) })
			f.RunFor(20 * time.Second)
			f.members[2].PlayedFrames = 0
			require.Greater(t, f.startTalking(f.members[1]).Token, earlier.Token)
			f.requireWithin(time.Second, func() bool { return f.members[2].PlayedFrames > 0 })
		})
	}
}
