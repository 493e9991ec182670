package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor"
	"ringtalk/internal/testing/sim"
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

func TestHandsetOfARestoredOverlayGetsTheProfileOfItsReplacement(t *testing.T) {
	f := startSmallGroup(t)
	member, server := f.members[0], f.Servers[0]
	rangeID := wire.HandsetID(member.Name()).Range(server.Node.Overlay.RangeCount())
	backup, err := awaitCall(f, server.Call, func(done func([]byte, error)) { server.Node.Host.ExportRange(rangeID, done) })
	require.NoError(t, err)
	_, err = awaitCall(f, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	f.requireWithin(30*time.Second, func() bool { return member.Core.Profile().Generation > 0 })
	f.RunFor(5 * time.Second)

	f.InjectServerFault(workload.ActionRollback, f.Servers...).End() // They get the disks of a new overlay.
	for _, server := range f.Servers {
		server.Call(func() { server.Node.Host.SetReplacementTime(f.WallClock()) })
	}
	f.RunFor(time.Minute)
	require.Len(t, member.Core.Profile().Groups, 1, "the profile must stay until the range has a record of the handset")
	require.NoError(t, f.StoreGroups(&sim.Group{Name: "storm", IsIncident: true, Members: []string{member.Name()}}))
	require.Zero(t, server.Node.Overlay.LocateRange(rangeID).Generation)
	f.requireWithin(5*time.Second, func() bool { return len(member.Core.Profile().Incidents) == 1 })
}
