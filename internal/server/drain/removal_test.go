package drain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func isNeverAbandoned() bool { return false }

func (f fixture) removeServer(through, target *sim.Server) (result error) {
	isDone := false
	through.Call(func() {
		through.Node.Drain.RemoveServer(target.Name(), false, isNeverAbandoned, func(_ time.Time, err error) {
			isDone, result = true, err
		})
	})
	require.True(f.t, f.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

func TestDrainedServerRemovesNoOther(t *testing.T) {
	f := startFixture(t)
	drained, stopped := f.Servers[0], f.Servers[1]
	drained.Call(func() { require.NoError(t, drained.Node.Drain.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool { return drained.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	f.InjectServerFault(workload.ActionKill, stopped)
	f.RunFor(10 * time.Second)
	assert.ErrorContains(t, f.removeServer(drained, stopped), "is drained")
	assert.NoError(t, f.removeServer(f.Servers[2], stopped))
}

func TestRemovalAndRecoveryChangeNothingOnceTheyAreAbandoned(t *testing.T) {
	f := startFixture(t)
	var replicas, others []*sim.Server
	for _, server := range f.Servers {
		if f.LocateRange(0).HasReplica(server.ID) {
			replicas = append(replicas, server)
		} else {
			others = append(others, server)
		}
	}
	f.InjectServerFault(workload.ActionKill, replicas[:2]...)
	service, hasEnded := others[0].Node.Drain, false
	isAbandoned := func() bool { return hasEnded }
	var removalErr, recoveryErr error
	others[0].Call(func() {
		service.RemoveServer(replicas[0].Name(), false, isAbandoned, func(_ time.Time, err error) { removalErr = err })
		service.RecoverRange(0, false, isAbandoned, func(_ drain.RangeRecovery, err error) { recoveryErr = err })
		hasEnded = true
	})
	f.RunFor(10 * time.Second)
	assert.ErrorContains(t, removalErr, "has ended")
	assert.Empty(t, service.Directory.ListServerRevocations())
	assert.Error(t, recoveryErr)
	assert.Zero(t, f.LocateRange(0).Generation)
}

func TestServerThatMissedACancelledDrainDoesNotRemoveTheActiveServer(t *testing.T) {
	f := startFixture(t)
	isolated, target := f.Servers[0], f.Servers[1]
	target.Call(func() { require.NoError(t, target.Node.Drain.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool {
		member, _ := isolated.Node.Overlay.GetMember(target.ID)
		return member.State == overlay.StateLeft
	}, time.Minute))
	f.InjectServerFault(workload.ActionIsolate, isolated)
	target.Call(func() {
		target.Node.Drain.SetDraining(target.Name(), drain.Request{}, func(_ status.Server, err error) { require.NoError(t, err) })
	})
	f.RunFor(10 * time.Second)
	assert.ErrorIs(t, f.removeServer(isolated, target), majority.ErrPartialView)
}
