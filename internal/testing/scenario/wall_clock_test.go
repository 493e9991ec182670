package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestSlowJoinReportsABurstOfAControllerWithAWrongClock(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, CertificateAge: 24 * time.Hour})
	listener := f.members[5]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	listener.JoinGroup(f.group)
	f.FindController(f.group).StepWallClock(-time.Hour)
	press := f.storeBurst(f.members[0])
	f.FindController(f.group).StepWallClock(time.Hour)
	f.flushCaches()
	deadZone.End()
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 20*time.Second)
}

func TestWrongClockOfAControllerDoesNotChangeWhoMayFetch(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("later")})
	f.FindController(f.group).StepWallClock(-time.Hour)
	f.requireDownload(f.members[1], f.storeBurst(f.members[0]))

	f.FindController(f.group).StepWallClock(2 * time.Hour)
	press := f.storeBurst(f.members[0])
	f.RunFor(5 * time.Second)
	later := f.AddHandset(sim.HandsetConfig{Name: "later"})
	f.RunFor(5 * time.Second)
	_, err := f.download(later, press.Token)
	assert.Error(t, err, "the device enrolled after the burst")
}

func TestWrongClockOfAControllerDoesNotChangeWhyABurstWasNotHeard(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.RunFor(20 * time.Second)
	controller := f.FindController(f.group)
	controller.StepWallClock(time.Hour)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.storeBurst(f.members[0])
	controller.StepWallClock(-time.Hour)
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	deadZone.End()
	f.RunFor(10 * time.Second)
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	for _, server := range f.Servers {
		fetched, err := f.fetch(server, press.Token)
		require.NoError(t, err)
		require.Less(t, fetched.StartedAt, f.WallClock())
	}
	f.RunFor(20 * time.Second)
	assert.NotEqual(t, receipt.OutcomeOtherGroup, f.fetchDelivery(press.Token, listener.Name()).Outcome)
}

func (f *fixture) stepServerClocks(step time.Duration) {
	for _, server := range f.Servers {
		server.StepWallClock(step)
	}
}

func TestReturningConsoleGetsAnAlarmThatWasAcknowledgedBeforeAClockStep(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.members[0].RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	f.resolveAlarm(console, listAlarms(console)[0])
	f.requireOwnState(time.Second, f.members[0], alarm.StateAcknowledged)
	f.stepServerClocks(2 * time.Hour)
	f.RunFor(3 * time.Second)
	returning := f.AddDispatcher("returning", 1, 0)
	f.requireWithin(3*time.Second, func() bool { return len(returning.Alarms) == 1 })
}

func TestServerThatReturnsAfterTheRetentionDoesNotOpenAResolvedAlarm(t *testing.T) {
	f := startSmallGroup(t)
	console, absent, others := f.addConsole(0), f.Servers[2], f.Servers[:2]
	f.members[0].RaiseAlarm("north")
	f.RunFor(2 * time.Second)
	outage := f.InjectServerFault(workload.ActionKill, absent)
	f.resolveAlarm(console, listAlarms(console)[0])
	f.requireOpenOnServers(2*time.Second, others, 0)
	f.stepServerClocks(8 * clock.Day)
	f.InjectServerFault(workload.ActionKill, others...).End() // A running server expires nothing by a step.
	f.RunFor(2 * time.Minute)
	f.InjectServerFault(workload.ActionKill, others...).End()
	f.RunFor(5 * time.Second)
	require.Empty(t, others[0].Node.Alarms.ListAlarms(true))
	outage.End()
	f.RunFor(10 * time.Second)
	f.requireOpenOnServers(0, f.Servers, 0)
	assert.Zero(t, countOpenAlarms(console))
}

// missBurstWithWrongClocks returns a listener's events about a burst during its slow join. injectFault runs after the burst.
func missBurstWithWrongClocks(t *testing.T, injectFault func(*recordingFixture)) []handset.Event {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, CertificateAge: 24 * time.Hour})
	listener := f.members[5]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	listener.JoinGroup(f.group)
	f.stepServerClocks(-time.Hour)
	f.RunFor(3 * time.Second)
	press := f.storeBurst(f.members[0])
	f.stepServerClocks(time.Hour)
	injectFault(f)
	f.flushCaches()
	deadZone.End()
	f.RunFor(30 * time.Second)
	return f.listEvents(listener, handset.EventBurstMissed, press.Token)
}

func TestSlowJoinReportsABurstWhileEveryServerClockIsWrong(t *testing.T) {
	assert.Len(t, missBurstWithWrongClocks(t, func(*recordingFixture) {}), 1)
}

func TestSlowJoinReportsABurstAfterWrongClocksAndALaterRestartOfEveryServer(t *testing.T) {
	assert.Len(t, missBurstWithWrongClocks(t, func(f *recordingFixture) {
		for range 2 {
			f.RunFor(3 * time.Second)
			f.InjectServerFault(sim.ActionPowerLoss, f.Servers...).End()
		}
	}), 1)
}
