package operations_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

// connectAlarmHandset returns a handset that joins no group. onEvent runs on the goroutine of Run.
func connectAlarmHandset(
	t *testing.T, cluster *localcluster.Cluster, name string, role identity.Role, onEvent func(*client.Handset, client.Event),
) (handset *client.Handset) {
	credentials, err := cluster.IssueHandset(name, role)
	require.NoError(t, err)
	handset, err = client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
		OnEvent: func(event client.Event) { onEvent(handset, event) },
	})
	require.NoError(t, err)
	t.Cleanup(handset.Close)
	go func() { _ = handset.Run(t.Context()) }()
	return handset
}

func ignoreEvent(*client.Handset, client.Event) {}

// alarmConsole acknowledges every alarm that it receives.
type alarmConsole struct {
	mutex sync.Mutex
	// groups has the group of each alarm.
	groups map[string]bool
}

func (c *alarmConsole) handleEvent(handset *client.Handset, event client.Event) {
	if event.Type != client.EventAlarmsChanged {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, alarm := range handset.TakeAlarmChanges().Alarms {
		c.groups[alarm.Group] = true
		_ = handset.AcknowledgeAlarm(alarm) // It fails only after Close.
	}
}

func (c *alarmConsole) countAlarms() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.groups)
}

func TestNoAlarmIsLostThroughPartitionLostMajorityAndRestartOfEveryServer(t *testing.T) {
	const senderCount, roundsPerPhase = 40, 5
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{
		ServerCount: 6, Options: serverconfig.Options{FaultInjection: &serverconfig.FaultInjection{SiteDelay: 5 * time.Millisecond}},
	})
	servers := cluster.Servers()
	var consoles []*alarmConsole
	for index := range 3 {
		console := &alarmConsole{groups: map[string]bool{}}
		consoles = append(consoles, console)
		handset := connectAlarmHandset(t, cluster, fmt.Sprint("dispatcher-", index), identity.RoleDispatcher, console.handleEvent)
		require.NoError(t, handset.WatchAlarms())
	}
	var senders []*client.Handset
	for index := range senderCount {
		senders = append(senders, connectAlarmHandset(t, cluster, fmt.Sprint("crew-", index), identity.RoleCrew, ignoreEvent))
	}
	// Each alarm names a group of its own, by which the consoles count it.
	raisedCount := 0
	raiseAlarms := func() {
		for range roundsPerPhase {
			for _, sender := range senders {
				_, err := sender.RaiseAlarm(fmt.Sprint("group-", raisedCount))
				require.NoError(t, err)
				raisedCount++
			}
		}
	}
	waitForConsoles := func(phase string) {
		for _, console := range consoles {
			waitUntil(t, "every alarm is shown "+phase, func() bool { return console.countAlarms() == raisedCount })
		}
	}

	raiseAlarms()
	waitForConsoles("without a fault")
	require.NoError(t, servers[0].Isolate(newContext(t), servers[3].Name))
	require.NoError(t, servers[3].Isolate(newContext(t), servers[0].Name))
	raiseAlarms()
	waitForConsoles("during the partition of a site")
	for _, index := range []int{1, 2, 4, 5} {
		servers[index].Kill()
	}
	raiseAlarms()
	waitForConsoles("without a majority")
	raiseAlarms()
	servers[0].Kill()
	servers[3].Kill()
	raiseAlarms()
	for _, server := range servers {
		require.NoError(t, server.Start())
	}
	waitForConsoles("after the restart of every server")
	require.Equal(t, 1000, raisedCount)

	for _, sender := range senders {
		waitUntil(t, "the sender knows of every acknowledgement", func() bool {
			acknowledgedCount := 0
			for _, alarm := range sender.OwnAlarms() {
				if alarm.State == client.AlarmAcknowledged {
					acknowledgedCount++
				}
			}
			return acknowledgedCount == raisedCount/senderCount
		})
	}
	for _, server := range servers {
		waitUntil(t, server.Name+" has every alarm", func() bool {
			alarms, _ := server.Admin.ListAlarms(newContext(t), true)
			return len(alarms) == raisedCount
		})
	}
}

func TestBackupKeepsUnresolvedAlarms(t *testing.T) {
	source, ctx := startClusterWithGroup(t, localcluster.Config{ServerCount: 1}), newContext(t)
	sender := connectAlarmHandset(t, source, "truck-9", identity.RoleCrew, ignoreEvent)
	require.NoError(t, sender.SetLocation(&client.Location{Latitude: 47.5, Longitude: -122.25}))
	_, err := sender.RaiseAlarm(groupName)
	require.NoError(t, err)
	waitUntil(t, "the alarm is stored", func() bool { return sender.OwnAlarms()[0].State == client.AlarmStored })
	owned := `[{"handset": "truck-8", "id": "1", "sequence": 1}]`
	require.NoError(t, source.Servers()[0].Admin.ImportAlarms(ctx, []byte(owned)))
	_, err = source.Servers()[0].Admin.AcknowledgeAlarm(ctx,
		admin.AlarmReference{Handset: "truck-8", ID: "1", Sequence: 1})
	require.NoError(t, err)
	_, err = source.Servers()[0].Admin.AddAlarmNote(ctx,
		admin.AlarmNote{Handset: "truck-8", ID: "1", Text: "Help is coming"})
	require.NoError(t, err)
	expected, err := source.Servers()[0].Admin.ListUnresolvedAlarms(ctx)
	require.NoError(t, err)
	require.Len(t, expected, 2)
	var file bytes.Buffer
	_, err = backup.Write(ctx, source.Servers()[0].Admin, &file)
	require.NoError(t, err)
	saved, err := backup.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)

	target := clustertest.Start(t, localcluster.Config{ServerCount: 1}).Servers()[0].Admin
	restoreAndList := func() []alarm.Info {
		_, err := saved.Restore(ctx, target, backup.RestoreOptions{Overwrites: true})
		require.NoError(t, err)
		restored, err := target.ListUnresolvedAlarms(ctx)
		require.NoError(t, err)
		return restored
	}
	require.Equal(t, expected, restoreAndList())
	for _, info := range expected {
		_, err = target.ResolveAlarm(ctx, admin.AlarmReference{Handset: info.Handset, ID: info.ID, Sequence: 1})
		require.NoError(t, err)
	}
	require.Empty(t, restoreAndList())
	require.ErrorContains(t, target.ImportAlarms(ctx, []byte(`[{"handset": "truck-9", "id": "?", "sequence": 1}]`)), "index 0")
}

func TestAlarmCommandsMetricsAndAudit(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	server, credentialsPath := cluster.Servers()[0], filepath.Join(t.TempDir(), "operator")
	require.NoError(t, cluster.Operator.Save(credentialsPath))
	runCommand := func(expectedStatus int, line string) string {
		command := exec.CommandContext(newContext(t), clustertest.BuildBinary(t), strings.Fields(line)...)
		command.Env = []string{"RINGTALK_URL=" + server.URL, "RINGTALK_CREDENTIALS=" + credentialsPath}
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "%s: %s", line, output)
		return string(output)
	}
	waitForOutput := func(line, pattern string) (match []string) {
		waitUntil(t, line+" prints "+pattern, func() bool {
			match = regexp.MustCompile(pattern).FindStringSubmatch(runCommand(0, line))
			return match != nil
		})
		return match
	}
	sender := connectAlarmHandset(t, cluster, "truck-9", identity.RoleCrew, ignoreEvent)
	require.NoError(t, sender.SetLocation(&client.Location{Latitude: 47.5, Longitude: -122.25, AccuracyMeters: 8}))
	_, err := sender.RaiseAlarm(groupName)
	require.NoError(t, err)
	id := waitForOutput("alarm list", `truck-9 +(\w+) +1 +1 +`+groupName+` +\S+ +47.50000,-122.25000 within 8 m +stored`)[1]
	require.Contains(t, fetchPage(t, server.URL+"/metrics", http.StatusOK), "\nringtalk_alarms_unshown 1\n")
	require.Contains(t, runCommand(2, "group acknowledge "+groupName), "you have not seen them")
	require.Contains(t, runCommand(2, "alarm acknowledge truck-9 "+id+" 2"), "has no alarm")
	require.Contains(t, runCommand(2, "alarm acknowledge truck-9 "+id+" latest"), "SEQUENCE")

	_, err = sender.RaiseAlarm(groupName)
	require.NoError(t, err)
	require.NoError(t, sender.WithdrawAlarms())
	waitForOutput("alarm list", id+` +2 +2 .* stored, withdrawn`)
	require.Contains(t, runCommand(2, "alarm acknowledge truck-9 "+id+" 1"), "has pressed again")
	require.Contains(t, runCommand(0, "alarm acknowledge truck-9 "+id+" 2"), "acknowledged by")
	require.NotContains(t, runCommand(0, "alarm list"), id)
	require.Contains(t, runCommand(0, "alarm list --all --json"), `"state": "acknowledged"`)
	require.Contains(t, runCommand(0, "alarm note truck-9 "+id+" Called"), ": Called")
	require.Contains(t, runCommand(2, "alarm resolve truck-9 "+id+" 1"), "has pressed again")
	waitForOutput("alarm list --unresolved", id+` .*, unresolved\n.*: Called`)
	require.Contains(t, runCommand(0, "alarm resolve truck-9 "+id+" 2"), "resolved by")
	require.NotContains(t, runCommand(0, "alarm list --unresolved"), id)
	for _, action := range []string{"raise", "withdraw", "acknowledge", "resolve"} {
		waitForOutput("audit --target truck-9", `alarm\.`+action+` +truck-9 +alarm `+id+`, sequence 2`)
	}

	holder := connectHandset(t, cluster, "talker")
	token := holder.requestFloor(client.PriorityNormal).Token
	result, err := server.Admin.RevokeHolder(newContext(t), groupName, token+1)
	require.NoError(t, err)
	require.Empty(t, result.Holder)
	runCommand(0, "group revoke-holder "+groupName)
	waitForOutput("audit --target "+groupName, fmt.Sprintf(`floor\.revoke .*holder "talker", token %d\n`, token))
}
