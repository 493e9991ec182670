package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) storeDefaultRetention(retention time.Duration) {
	server := f.findRunningServer()
	_, err := awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Directory.SetDefaultRetention("test", directory.NewRetention(retention), func(err error) { done(true, err) })
	})
	require.NoError(f.t, err)
}

func (f *recordingFixture) crashAndRestartServers() {
	for _, server := range f.Servers {
		f.InjectServerFault(workload.ActionKill, server).End()
	}
}

// startShortRetentionFixture returns a cluster whose only retention within the last 24 h is retention.
func startShortRetentionFixture(t *testing.T, retention time.Duration) *recordingFixture {
	f := startCallFixture(t, sim.Config{ServerCount: 3, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.storeDefaultRetention(retention)
	for _, server := range f.Servers {
		server.StepWallClock(25 * time.Hour)
	}
	f.crashAndRestartServers()
	f.RunFor(30 * time.Second)
	return f
}

func TestBurstOfACallThatExpiredAfterARestartIsIndexed(t *testing.T) {
	f := startShortRetentionFixture(t, 20*time.Minute)
	caller, callee := f.members[0], f.members[1]
	f.storeCallBurst(caller, callee)
	f.RunFor(15 * time.Minute)
	f.crashAndRestartServers()
	f.RunFor(20 * time.Minute)
	require.Nil(t, f.Servers[0].Node.Controller.GetFloor(wire.GroupID(f.group.Name)), "the call has not expired")
	second := f.storeCallBurst(caller, callee)
	f.RunFor(7 * time.Minute)
	f.moveRange()
	f.flushCaches()
	f.requireDownload(callee, second)
}

func TestClosedCallStaysClosedAfterARestart(t *testing.T) {
	f := startShortRetentionFixture(t, 20*time.Minute)
	caller, callee := f.members[0], f.members[1]
	f.storeCallBurst(caller, callee)
	require.NoError(t, f.SetCallPolicy(directory.CallsOff))
	f.RunFor(2 * wire.CallPressWindow)
	caller.JoinGroup(f.group)
	f.crashAndRestartServers()
	f.RunFor(15 * time.Second)
	require.Equal(t, handset.ReasonNoSuchGroup, f.pressInCall(caller, callee).Reason)
}

func TestExpiryOfACallInTheBatchOfItsReleaseIsApplied(t *testing.T) {
	for offset := 0 * time.Millisecond; offset < 400*time.Millisecond; offset += 40 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			f := startCallFixture(t, sim.Config{ServerCount: 3, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
			caller, callee, standing := f.members[0], f.members[1], f.group
			f.storeCallBurst(caller, callee)
			press := caller.PressButton(f.group, sim.PressConfig{Duration: 1500 * time.Millisecond})
			f.RunFor(1500 * time.Millisecond)
			require.True(t, press.IsGranted(), press.Reason)
			f.InjectServerFault(sim.ActionStallDisk, f.Servers...).EndAfter(450 * time.Millisecond)
			f.members[2].PressButton(standing, sim.PressConfig{Duration: time.Second}) // Its write is in progress first.
			f.RunFor(offset)
			server := f.Servers[0]
			expiry := &wire.CallChange{Change: &wire.CallChange_ExpiredBeforeMs{ExpiredBeforeMs: math.MaxInt64}}
			_, err := awaitCall(f.fixture, server.Call, func(done func(*wire.DirectoryResult, error)) {
				changes := []*wire.DirectoryChange{{Change: &wire.DirectoryChange_Call{Call: expiry}}}
				server.Node.Directory.StoreCommand(0, &wire.DirectoryCommand{Changes: changes}, done)
			})
			require.NoError(t, err)
			f.RunFor(5 * time.Second)
			require.Greater(t, f.storeCallBurst(caller, callee).Token, press.Token)
		})
	}
}

func TestServerThatStartsWithAWrongClockDeletesRecordingsOnTime(t *testing.T) {
	for _, clockError := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			f := startShortRetentionFixture(t, 5*time.Minute)
			burst := f.storeCallBurst(f.members[0], f.members[1])
			for _, server := range f.Servers {
				server.StepWallClock(clockError)
				f.InjectServerFault(workload.ActionKill, server).End()
				f.RunFor(3 * time.Second)
				server.StepWallClock(-clockError)
				f.RunFor(20 * time.Second)
			}
			require.True(t, f.isInTwoSites(burst))
			f.RunFor(70 * time.Minute)
			require.Empty(t, f.listStorageServers(burst))
		})
	}
}

// The restored range may lack a request from just before the restore, whose recordings the stores still have.
func TestCallLastsARetentionBeyondTheRestoreOfItsRange(t *testing.T) {
	f := startShortRetentionFixture(t, 20*time.Minute)
	f.storeCallBurst(f.members[0], f.members[1])
	backup, server := f.exportFirstRange(), f.Servers[0]
	hasCall := func() bool { return server.Node.Directory.GetGroup(wire.GroupID(f.group.Name)) != nil }
	f.RunFor(25 * time.Minute)
	_, err := awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(0, backup, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	f.RunFor(20 * time.Minute)
	require.True(t, hasCall())
	f.RunFor(12 * time.Minute)
	require.False(t, hasCall())
}
