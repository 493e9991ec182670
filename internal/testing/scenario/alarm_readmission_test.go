package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
)

// The console hears of neither change, and repeats its acknowledgement until after the readmission.
func TestAcknowledgementWithoutAccessDoesNotApplyAfterReadmission(t *testing.T) {
	for _, name := range []string{"demoted", "expired"} {
		t.Run(name, func(t *testing.T) {
			f := startSmallGroup(t)
			admission := directory.HandsetChange{Name: "console", Role: "dispatcher", ExpiresAt: &time.Time{}}
			f.changeHandsetAt(f.Servers[1], admission)
			console := f.addConsole(0)
			for _, sender := range f.members[:3] {
				sender.RaiseAlarm("north")
				f.requireOwnState(time.Second, sender, alarm.StateShown)
			}
			alarms, expiresAt := listAlarms(console), f.WallClock().Add(2*time.Second)
			outage := f.InjectHandsetFault(sim.ActionDisconnect, console.Handset)
			f.acknowledgeAlarm(console, alarms[0])
			f.RunFor(time.Second)
			f.changeHandsetAt(f.Servers[1], map[string]directory.HandsetChange{
				"demoted": {Name: "console", Role: "crew"}, "expired": {Name: "console", ExpiresAt: &expiresAt},
			}[name])
			f.RunFor(2 * time.Second)
			f.acknowledgeAlarm(console, alarms[1])
			f.acknowledgeAlarm(console, alarms[2])
			f.RunFor(time.Second)
			f.changeHandsetAt(f.Servers[1], admission)
			f.RunFor(2 * time.Second)
			f.acknowledgeAlarm(console, alarms[2])
			outage.End()

			f.RunFor(15 * time.Second)
			f.requireOwnState(0, f.members[0], alarm.StateAcknowledged)
			f.requireOwnState(0, f.members[2], alarm.StateAcknowledged)
			f.requireOwnState(0, f.members[1], alarm.StateShown)
			require.False(t, console.Console.IsSending())
			f.acknowledgeAlarm(console, alarms[1])
			f.requireOwnState(3*time.Second, f.members[1], alarm.StateAcknowledged)
		})
	}
}

func (f *fixture) changeHandsetAt(server *sim.Server, change directory.HandsetChange) {
	isDone := false
	server.Call(func() {
		server.Node.Directory.ChangeHandsets("test", []directory.HandsetChange{change}, func(outcomes []directory.Outcome) {
			require.NoError(f.t, directory.FindError(outcomes))
			isDone = true
		})
	})
	f.requireWithin(5*time.Second, func() bool { return isDone })
}
