package floorproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/sip/mcptt"
)

func TestFurtherEmergencyDuringPressRaisesAlarm(t *testing.T) {
	for name, event := range map[string]client.Event{
		"granted":      {Type: client.EventGranted, Request: 1},
		"queued":       {Type: client.EventQueued, Request: 1, Position: 1},
		"acknowledged": {Type: client.EventAlarmChanged, Alarm: &client.Alarm{State: client.AlarmAcknowledged}},
		"withdrawn":    {Type: client.EventAlarmChanged, Alarm: &client.Alarm{IsWithdrawn: true}},
	} {
		f := newFixture(consoleSession)
		f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
		f.HandleKey('9')
		require.Equal(t, 1, f.alarmCount, "a key is never a retransmission")
		f.HandleEvent(event)
		f.receiveMessage(mcptt.FloorRequest, emergencyIndicator)
		require.Equal(t, 2, f.alarmCount, name)
	}
}
