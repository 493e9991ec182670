package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestTalkerKeepsItsBurstUntilTheEmptiedRangeIsRestored(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker, rangeID, lost := f.members[0], f.GetRangeID(f.group), f.ListReplicas(f.group)
	survivor := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return !slices.Contains(lost, server) })]
	f.storeBurst(talker)
	backup, err := awaitCall(f.fixture, survivor.Call, func(done func([]byte, error)) { survivor.Node.Host.ExportRange(rangeID, done) })
	require.NoError(t, err)
	press := f.startTalking(talker)
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, lost...)
	press.ReleaseButton()
	f.RunFor(10 * time.Second)
	_, err = awaitCall(f.fixture, survivor.Call, func(done func(replica.RecoveryReport, error)) {
		survivor.Node.Host.ForceRecovery(rangeID, false, done)
	})
	require.NoError(t, err)
	f.RunFor(time.Minute)
	_, err = awaitCall(f.fixture, survivor.Call, func(done func(bool, error)) {
		survivor.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	require.Empty(t, f.listEvents(talker, handset.EventBurstNotStored, press.Token))
	f.requireWithin(time.Minute, func() bool { return f.isInTwoSites(press) })
}
