package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/operations"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func isNeverAbandoned() bool { return false }

func (f auditFixture) removeServer(through, target *sim.Server) (result error) {
	isDone := false
	through.Call(func() {
		through.Node.Operations.RemoveServer(target.Name(), false, isNeverAbandoned, func(_ time.Time, err error) { isDone, result = true, err })
	})
	require.True(f.t, f.RunUntil(func() bool { return isDone }, time.Minute))
	return result
}

func TestDrainedServerRemovesNoOther(t *testing.T) {
	f := startAuditFixture(t)
	drained, stopped := f.Servers[0], f.Servers[1]
	drained.Call(func() { require.NoError(t, drained.Node.Operations.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool { return drained.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	f.InjectServerFault(workload.ActionKill, stopped)
	f.RunFor(10 * time.Second)
	assert.ErrorContains(t, f.removeServer(drained, stopped), "is drained")
	assert.NoError(t, f.removeServer(f.Servers[2], stopped))
}

func TestRemovalAndRecoveryChangeNothingOnceTheyAreAbandoned(t *testing.T) {
	f := startAuditFixture(t)
	archivists, others := f.splitServers()
	f.InjectServerFault(workload.ActionKill, archivists[:2]...)
	service, hasEnded := others[0].Node.Operations, false
	isAbandoned := func() bool { return hasEnded }
	var removalErr, recoveryErr error
	others[0].Call(func() {
		service.RemoveServer(archivists[0].Name(), false, isAbandoned, func(_ time.Time, err error) { removalErr = err })
		service.RecoverRange(0, false, isAbandoned, func(_ operations.RangeRecovery, err error) { recoveryErr = err })
		hasEnded = true
	})
	f.RunFor(10 * time.Second)
	assert.ErrorContains(t, removalErr, "has ended")
	assert.Empty(t, service.Directory.ListServerRevocations())
	assert.Error(t, recoveryErr)
	assert.Zero(t, f.LocateRange(0).Generation)
}

func TestServerThatMissedACancelledDrainDoesNotRemoveTheActiveServer(t *testing.T) {
	f := startAuditFixture(t)
	isolated, target := f.Servers[0], f.Servers[1]
	target.Call(func() { require.NoError(t, target.Node.Operations.BeginDrain()) })
	require.True(t, f.WaitUntil(func() bool {
		member, _ := isolated.Node.Overlay.GetMember(target.ID)
		return member.State == overlay.StateLeft
	}, time.Minute))
	f.InjectServerFault(workload.ActionIsolate, isolated)
	target.Call(func() {
		target.Node.Operations.SetDraining(target.Name(), false, func(_ operations.ServerStatus, err error) { require.NoError(t, err) })
	})
	f.RunFor(10 * time.Second)
	assert.ErrorIs(t, f.removeServer(isolated, target), operations.ErrPartialView)
}
