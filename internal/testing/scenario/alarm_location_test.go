package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset/alarmclient"
)

func TestOpenAlarmGetsTheLatestLocation(t *testing.T) {
	for _, clockStep := range []time.Duration{0, -time.Hour} {
		t.Run(clockStep.String(), func(t *testing.T) {
			f := startSmallGroup(t)
			sender, console := f.members[0], f.addConsole(0)
			setLatitude := func(latitude float64) {
				sender.CallAlarms(func(alarms *alarmclient.Sender) {
					require.NoError(t, alarms.SetLocation(&alarm.Location{Latitude: latitude}))
				})
			}
			setLatitude(0)
			sender.RaiseAlarm("north")
			f.requireOpenCount(time.Second, console, 1)
			sender.StepWallClock(clockStep)
			shownLatitudes := map[float64]bool{}
			for index := range 20 {
				f.RunFor(400 * time.Millisecond)
				setLatitude(float64(index + 1))
				shownLatitudes[listAlarms(console)[0].Location.Latitude] = true
			}
			require.LessOrEqual(t, len(shownLatitudes), 3, "updates must be 5 s apart")
			f.requireWithin(6*time.Second, func() bool { return listAlarms(console)[0].Location.Latitude == 20 })
		})
	}
}
