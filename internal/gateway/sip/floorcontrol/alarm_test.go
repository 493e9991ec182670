package floorcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/sip/media"
)

func (f *fixture) RaiseAlarm(string) (client.Alarm, error) {
	f.alarmCount++
	f.alarms = []client.Alarm{{Sequence: uint64(f.alarmCount), ID: "a"}} // A press reopens a withdrawn alarm.
	return f.alarms[0], nil
}

func (f *fixture) WithdrawAlarms() error {
	f.withdrawalCount++
	for index := range f.alarms {
		f.alarms[index].IsWithdrawn = true
	}
	return nil
}

func TestEmergencyRaisesAlarmWhenItStartsNoPress(t *testing.T) {
	holder := newFixture(consoleSession)
	holder.acquireFloor()
	holder.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	require.Equal(t, 1, holder.alarmCount)

	onHold := newFixture(media.Session{Codec: media.Opus})
	onHold.HandleKey('9')
	require.Equal(t, 1, onHold.alarmCount)
	onHold.HandleKey('0')
	require.Equal(t, 1, onHold.withdrawalCount)
}

func TestRetransmittedEmergencyRequestIsOnePress(t *testing.T) {
	f := newFixture(consoleSession)
	for range 3 {
		f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
	}
	require.Equal(t, []client.Priority{client.PriorityEmergency}, f.presses)
	require.Equal(t, 1, f.alarmCount)
}

func TestCallerHearsStateOfAlarm(t *testing.T) {
	f := newFixture(media.Session{Codec: media.Opus, CallerReceives: true})
	for _, step := range []struct {
		state     client.AlarmState
		toneCount int
	}{{client.AlarmNotSent, 2}, {client.AlarmStored, 2}, {client.AlarmShown, 1}, {client.AlarmAcknowledged, 1}} {
		f.tones = nil
		f.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &client.Alarm{Sequence: 1, State: step.state}})
		for range 10 * time.Second / media.FrameDuration {
			f.Tick()
		}
		require.Len(t, f.tones, step.toneCount, step.state)
		require.Equal(t, floorproxy.AlarmTones[step.state], f.tones[0])
	}
}

func TestCallerHearsNoStateOfAnotherGroupsAlarm(t *testing.T) {
	f := newFixture(media.Session{Codec: media.Opus, CallerReceives: true})
	f.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &client.Alarm{ID: "a", Sequence: 1, State: client.AlarmStored}})
	other := client.Alarm{ID: "b", Group: "south", Sequence: 2, State: client.AlarmAcknowledged}
	f.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &other})
	f.advanceTime(10 * time.Second)
	require.Equal(t, []floorproxy.Tone{floorproxy.AlarmTones[client.AlarmStored],
		floorproxy.AlarmTones[client.AlarmStored]}, f.tones)
}

func TestAcknowledgementDuringCallHoldIsAnnouncedAfterIt(t *testing.T) {
	f := newFixture(media.Session{Codec: media.Opus})
	f.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &client.Alarm{Sequence: 1, State: client.AlarmAcknowledged}})
	f.advanceTime(10 * time.Second)
	f.tones = nil
	f.SetSession(media.Session{Codec: media.Opus, CallerReceives: true})
	f.advanceTime(10 * time.Second)
	require.Equal(t, []floorproxy.Tone{floorproxy.AlarmTones[client.AlarmAcknowledged]}, f.tones)
}
