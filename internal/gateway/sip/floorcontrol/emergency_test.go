package floorcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestFurtherEmergencyDuringPressRaisesAlarm(t *testing.T) {
	for name, event := range map[string]client.Event{
		"granted": {Type: client.EventGranted, Request: 1},
		"queued":  {Type: client.EventQueued, Request: 1, Position: 1},
		"acknowledged": {Type: client.EventAlarmChanged,
			Alarm: &client.Alarm{ID: "a", State: client.AlarmAcknowledged}},
		"withdrawn": {Type: client.EventAlarmChanged, Alarm: &client.Alarm{ID: "a", IsWithdrawn: true}},
	} {
		f := newFixture(consoleSession)
		f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
		f.HandleKey('9')
		require.Equal(t, 2, f.alarmCount, "a key is never a retransmission")
		f.HandleEvent(event)
		f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
		require.Equal(t, 3, f.alarmCount, name)
	}
}

func TestEmergencyReplacesOwnHoldAndKeepsItsAudio(t *testing.T) {
	for _, outcome := range []client.EventType{client.EventGranted, client.EventRefused} {
		session := phoneSession
		session.CallerReceives = true
		f := newFixture(session)
		f.acquireFloor()
		f.receiveAudio(3)
		f.HandleKey('9')
		for range 30 {
			f.receiveAudio(1)
			f.Tick()
		}
		require.Equal(t, 1, f.releaseCount)
		f.HandleEvent(client.Event{Type: client.EventFloorEnded, Request: 1, Reason: client.ReasonReleased, FrameCount: f.frameCount})
		require.Equal(t, []client.Priority{client.PriorityNormal, client.PriorityEmergency}, f.presses)
		require.Equal(t, 1, f.alarmCount)
		require.Equal(t, 1, f.pressForAlarmCount)
		f.reportPress(outcome, "")
		f.HandleKey('#')
		f.advanceTime(2 * time.Second)
		if outcome == client.EventGranted {
			require.Equal(t, 33, f.frameCount)
			require.NotContains(t, f.tones, floorproxy.ToneNotStored)
		} else {
			require.Contains(t, f.tones, floorproxy.ToneNotStored)
		}
	}
}

func TestEmergencyThatMayNotPreemptKeepsTheOpenPress(t *testing.T) {
	for _, state := range []client.EventType{client.EventQueued, client.EventGranted} {
		f := newFixture(phoneSession)
		f.priorityLimit = int(client.PriorityNormal)
		f.HandleKey('*')
		f.reportPress(state, "")
		f.HandleKey('9')
		f.advanceTime(time.Second)
		require.Zero(t, f.releaseCount, state)
		require.Equal(t, 1, f.alarmCount, state)
	}
}

func TestSpeechAfterAHoldersEmergencyOutlastsAReleaseAndAnOutage(t *testing.T) {
	for name, beforeGrant := range map[string]func(*fixture){
		"release": func(f *fixture) { f.HandleKey('#') },
		"outage":  func(f *fixture) { f.reportPress(client.EventRefused, client.ReasonNoQuorum) },
		"hang-up": func(f *fixture) { require.True(t, f.PrepareEnd()) },
	} {
		f := newFixture(phoneSession)
		f.acquireFloor()
		f.HandleKey('9')
		f.advanceTime(releaseDelay)
		f.reportPress(client.EventFloorEnded, client.ReasonReleased)
		f.receiveAudio(20)
		beforeGrant(f)
		f.advanceTime(time.Second)
		f.reportPress(client.EventGranted, "")
		f.advanceTime(time.Second)
		require.False(t, f.PrepareEnd(), name)
		require.GreaterOrEqual(t, f.frameCount, 20, name)
		require.Equal(t, name == "outage", f.releaseCount == 1, name)
	}
}
