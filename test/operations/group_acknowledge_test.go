package operations_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

func TestRevokeHolderDoesNotCountAlarmsAsSeen(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	server, credentialsPath := cluster.Servers()[0], filepath.Join(t.TempDir(), "operator")
	require.NoError(t, cluster.Operator.Save(credentialsPath))
	alarms, err := json.Marshal([]alarm.Info{{
		Handset: "talker", ID: "0123456789abcdef", Group: groupName, Sequence: 1, PressCount: 1, ReceivedAt: time.Now(),
	}})
	require.NoError(t, err)
	require.NoError(t, server.Admin.ImportAlarms(newContext(t), alarms))

	output, _ := exec.Command(clustertest.BuildBinary(t), "group", "revoke-holder", groupName,
		"--url", server.URL, "--credentials", credentialsPath).CombinedOutput()
	require.Contains(t, string(output), "no handset holds the floor")

	result, err := server.Admin.AcknowledgeEmergency(newContext(t), groupName)
	require.NoError(t, err)
	require.Equal(t, 1, result.RemainingCount)
}

func TestGroupAcknowledgementThroughAnIsolatedServerIsUnconfirmed(t *testing.T) {
	options := serverconfig.Options{FaultInjection: &serverconfig.FaultInjection{}}
	operator, ctx := startClusterWithGroup(t, localcluster.Config{Options: options}).Servers()[0].Admin, newContext(t)
	alarms, err := json.Marshal([]alarm.Info{{
		Handset: "talker", ID: "0123456789abcdef", Group: groupName, Sequence: 1, PressCount: 1, ReceivedAt: time.Now(),
	}})
	require.NoError(t, err)
	require.NoError(t, operator.ImportAlarms(ctx, alarms))
	_, err = operator.ShowGroup(ctx, groupName) // It counts the alarm as seen.
	require.NoError(t, err)
	require.NoError(t, operator.SetIsolation(ctx, true, nil))

	result, err := operator.AcknowledgeEmergency(ctx, groupName)
	require.NoError(t, err)
	require.Equal(t, admin.GroupAcknowledgement{IsUnconfirmed: true}, result)
}
