package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// restoreEmptiedRange returns a burst that its talker offered to the emptied range before the restore.
func restoreEmptiedRange(t *testing.T, isGroupRecreated, isRetentionRaised bool) (*recordingFixture, *sim.Press) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker, rangeID, lost := f.members[0], f.GetRangeID(f.group), f.ListReplicas(f.group)
	survivor := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return !slices.Contains(lost, server) })]
	f.storeBurst(talker)
	exportRange := func() []byte {
		backup, err := awaitCall(f.fixture, survivor.Call, func(done func([]byte, error)) { survivor.Node.Host.ExportRange(rangeID, done) })
		require.NoError(t, err)
		return backup
	}
	if isRetentionRaised {
		f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(time.Minute))})
	}
	backup := exportRange()
	press := f.startTalking(talker)
	if isRetentionRaised {
		f.raiseRetention()
		backup = exportRange()
	}
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, lost...)
	press.ReleaseButton()
	f.RunFor(10 * time.Second)
	_, err := awaitCall(f.fixture, survivor.Call, func(done func(replica.RecoveryReport, error)) {
		survivor.Node.Host.ForceRecovery(rangeID, false, done)
	})
	require.NoError(t, err)
	if isGroupRecreated {
		f.RunFor(10 * time.Second)
		_, err = awaitCall(f.fixture, survivor.Call, func(done func(bool, error)) {
			survivor.Node.Directory.ContinueEmpty(rangeID, func(err error) { done(true, err) })
		})
		require.NoError(t, err)
		f.changeGroupAt(survivor, directory.GroupChange{Members: directory.NewMembers(f.group.Members...)})
	}
	f.RunFor(time.Minute)
	_, err = awaitCall(f.fixture, survivor.Call, func(done func(bool, error)) {
		survivor.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	return f, press
}

func TestTalkerKeepsItsBurstUntilTheEmptiedRangeIsRestored(t *testing.T) {
	for _, variant := range []string{"unknown group", "recreated group", "raised retention"} {
		t.Run(variant, func(t *testing.T) {
			f, press := restoreEmptiedRange(t, variant == "recreated group", variant == "raised retention")
			require.Empty(t, f.listEvents(f.members[0], handset.EventBurstNotStored, press.Token))
			f.requireWithin(time.Minute, func() bool { return f.isInTwoSites(press) })
		})
	}
}

func TestListenerIsToldOfABurstThatIsStoredAfterTheRestore(t *testing.T) {
	f, press := restoreEmptiedRange(t, false, false)
	f.requireEvent(f.members[1], handset.EventBurstMissed, press.Token, time.Minute)
}
