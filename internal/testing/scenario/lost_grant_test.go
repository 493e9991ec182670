package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestCrewLearnsOfAFallbackBurstWhoseGrantAnOldDiskLacks(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recorded := &recordingFixture{fixture: f.fixture, events: map[*sim.Handset][]handset.Event{}}
	recorded.observe(f.crews...)
	cut := f.cutOffSite()
	f.requireBurst(time.Second)
	press := f.crews[0].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	require.True(t, f.RunUntil(press.IsGranted, time.Second))
	f.InjectServerFault(workload.ActionRollback, f.Servers[0]).EndAfter(time.Second)
	f.RunFor(3 * time.Second)
	cut.End()
	recorded.requireEvent(f.crews[0], handset.EventBurstStored, press.Token, time.Minute)
	recorded.requireEvent(f.crews[1], handset.EventBurstMissed, press.Token, 30*time.Second)
}

func TestReturningListenerLearnsOfABurstWhoseGrantTheBackupLacks(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener, server, rangeID := f.members[0], f.members[1], f.Servers[0], f.GetRangeID(f.group)
	f.storeBurst(talker)
	backup, err := awaitCall(f.fixture, server.Call, func(done func([]byte, error)) { server.Node.Host.ExportRange(rangeID, done) })
	require.NoError(t, err)
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.storeBurst(talker)
	_, err = awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	outage.End()
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)
}
