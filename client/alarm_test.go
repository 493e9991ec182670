package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func (h *testHandset) waitForAlarmState(t *testing.T, expected client.AlarmState) client.Alarm {
	t.Helper()
	for {
		if alarm := h.waitForEvent(t, client.EventAlarmChanged).Alarm; alarm.State == expected {
			return *alarm
		}
	}
}

func TestAlarmOfDefaultHandsetIsRepeatedAfterRestart(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", directory)
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	server := cluster.Servers()[0]
	offline := connectHandset(t.Context(), t, cluster, "alice", client.Config{})
	server.Kill()
	require.Error(t, offline.SetLocation(&client.Location{Latitude: 91}))
	require.NoError(t, offline.SetLocation(&client.Location{Latitude: 60.2, Longitude: 24.9}))
	_, err := offline.Press(testGroup, client.PriorityEmergency)
	require.NoError(t, err)
	files, err := filepath.Glob(filepath.Join(directory, "*.alarms*"))
	require.NoError(t, err)
	require.Len(t, files, 1, "the alarm is on disk when Press returns")
	raised := offline.waitForAlarmState(t, client.AlarmNotSent)
	offline.Close()

	require.NoError(t, server.Start())
	restarted := connectHandset(t.Context(), t, cluster, "alice", client.Config{})
	require.Equal(t, raised.ID, restarted.waitForAlarmState(t, client.AlarmStored).ID)

	credentials, err := cluster.IssueHandset("dana", identity.RoleDispatcher)
	require.NoError(t, err)
	console, err := client.Connect(client.Config{Credentials: credentials, Servers: cluster.ListAddressStrings()})
	require.NoError(t, err)
	defer console.Close()
	require.NoError(t, console.WatchAlarms())
	require.ErrorIs(t, console.AcknowledgeAlarm(client.Alarm{Handset: "bob", ID: "1", Sequence: 1}), client.ErrUnknownAlarm)
	var alarms []client.Alarm
	require.Eventually(t, func() bool {
		alarms = console.TakeAlarmChanges().Alarms
		return len(alarms) > 0
	}, eventTimeout, 10*time.Millisecond)
	require.Equal(t, []any{"alice", testGroup, raised.RaisedAt, 60.2},
		[]any{alarms[0].Handset, alarms[0].Group, alarms[0].RaisedAt, alarms[0].Location.Latitude})
	require.NoError(t, console.MarkAlarmShown(alarms[0]))
	restarted.waitForAlarmState(t, client.AlarmShown)
	require.NoError(t, console.AcknowledgeAlarm(alarms[0]))
	acknowledged := restarted.waitForAlarmState(t, client.AlarmAcknowledged)
	require.Equal(t, "dana", acknowledged.AcknowledgedBy)
	requireUnchanged := func(handset *testHandset) {
		t.Helper()
		own := handset.OwnAlarms()
		require.Len(t, own, 1)
		// AcknowledgedAt is that of the console's latest stored repetition, so it can advance after a slow write.
		require.WithinRange(t, own[0].AcknowledgedAt, acknowledged.AcknowledgedAt, time.Now())
		acknowledged.AcknowledgedAt = own[0].AcknowledgedAt
		require.Equal(t, acknowledged, own[0])
	}
	_, err = restarted.PressForAlarm(testGroup)
	require.NoError(t, err)
	requireUnchanged(restarted)
	restarted.Close()
	requireUnchanged(connectHandset(t.Context(), t, cluster, "alice", client.Config{}))
}

func TestAlarmIsSentDespiteFailingStore(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	sender := connectHandset(t.Context(), t, cluster, "alice", client.Config{AlarmStore: client.AlarmFile(filepath.Join(file, "alarms"))})
	require.ErrorContains(t, sender.waitForEvent(t, client.EventAlarmStoreFailed).Err, "load the alarms")
	_, err := sender.RaiseAlarm("")
	require.NoError(t, err)
	require.ErrorContains(t, sender.waitForEvent(t, client.EventAlarmStoreFailed).Err, "save the alarms")
	require.Eventually(t, func() bool { return sender.OwnAlarms()[0].State == client.AlarmStored }, eventTimeout, 10*time.Millisecond)
}
