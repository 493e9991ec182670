package mumble

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

func (f *fixture) waitForAlarm() (raised alarm.Info) {
	gatewaytest.WaitUntil(f, "the servers list an alarm", func() bool {
		alarms, _ := f.admin.ListAlarms(f.Context(), false)
		if len(alarms) > 0 {
			raised = alarms[0]
		}
		return len(alarms) == 1
	})
	return raised
}

func TestSenderLearnsEachStateOfAnAlarm(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	app.sendText("withdraw")
	app.waitForText("You have no alarm to withdraw")
	app.sendText("no alarm <script>here</script>")
	app.waitForText("Your text was not delivered")
	assert.NotContains(t, app.texts.String(), "script")

	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	app.sendText("<p>!ALARM</p>")
	app.waitForText("Your alarm in north is not sent yet.\nYour alarm in north is stored, and no console shows it yet.")
	app.waitForTone(floorproxy.AlarmTones[client.AlarmStored])
	frames := createFrames(1, 20)
	app.transmit(frames)
	assert.Equal(t, client.ReasonPreempted, f.waitForEvent(client.EventFloorEnded).Reason)
	f.waitForRecording("north", frames)

	credentials, err := f.cluster.IssueHandset("desk", identity.RoleDispatcher)
	require.NoError(t, err)
	console, err := client.Connect(client.Config{
		Credentials: credentials, Servers: f.cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
	})
	require.NoError(t, err)
	defer console.Close()
	require.NoError(t, console.WatchAlarms())
	var shown client.Alarm
	gatewaytest.WaitUntil(t, "the console has the alarm", func() bool {
		for _, changed := range console.TakeAlarmChanges().Alarms {
			shown = changed
		}
		return shown.ID != ""
	})
	assert.Equal(t, 1, shown.PressCount, "speech is no further press")
	assert.Equal(t, 1, strings.Count(app.texts.String(), "not sent yet"))
	require.NoError(t, console.MarkAlarmShown(shown))
	app.waitForText("Your alarm in north is shown on a console.")
	require.NoError(t, console.AcknowledgeAlarm(shown))
	app.waitForText("Your alarm in north is acknowledged by desk.")
	app.sendText("withdraw")
	app.waitForText("Your alarm in north is withdrawn.")
}

func TestAlarmWithoutServersSurvivesACrashOfTheGateway(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{})
	f.password = f.addAccount("ann")
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Pause())
	}
	f.startGateway()
	app := f.startLogin("ann", f.password)
	app.waitForText("The gateway reaches no server.")
	app.sendText("sos, line down")
	app.waitForText("Your alarm is not sent yet.\nThe rest of your text was not delivered.")
	app.waitForTone(floorproxy.AlarmTones[client.AlarmNotSent])
	gatewaytest.WaitUntil(t, "the alarm is saved", func() bool { return len(f.gateway.loadStateFile(".alarms")) > 0 })
	require.NoError(t, f.gateway.Process.Kill())
	_ = f.gateway.Wait()
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Resume())
	}
	f.restartGateway()
	assert.Equal(t, "ann", f.waitForAlarm().Handset)
	f.connectApp().waitForText("Your alarm is stored")
}

func TestMovesToTheFallbackGroupAndReturns(t *testing.T) {
	f := startFixture(t)
	app, servers := f.connectApp(), f.cluster.Servers()
	for _, server := range servers[1:] {
		require.NoError(t, server.Pause())
	}
	group := wire.FormatServerFallbackGroup(servers[0].Name)
	app.reactToMove(group)
	app.waitForTone(floorproxy.ToneFallback)
	gatewaytest.WaitUntil(t, "crew is in the fallback group", func() bool { return f.crew.Selection().GetTalkGroup() == group })
	app.transmit(createFrames(1, 50))
	assert.Equal(t, group, f.waitForEvent(client.EventBurstStarted).Group)
	for _, server := range servers[1:] {
		require.NoError(t, server.Resume())
	}
	app.waitForChannel("north")
}

// The first site has two servers. The second is paused during the cut, so the fallback group grants nothing more.
func TestSpeechReturnsFromAFallbackGroupWithoutAMajority(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{ServerCount: 4})
	f.password = f.addAccount("ann")
	f.startGateway()
	f.connectCrew()
	app, servers, frames := f.connectApp(), f.cluster.Servers(), createFrames(1, 50)
	for _, server := range servers[1:3] {
		require.NoError(t, server.Pause())
	}
	app.reactToMove(wire.FormatFallbackGroup(localcluster.FormatSiteName(0)))
	require.NoError(t, servers[3].Pause())
	app.transmit(frames)
	for _, server := range servers[1:3] {
		require.NoError(t, server.Resume())
	}
	f.waitForRecording("north", frames)
}

func TestFallbackSpeechReturnsToTheGroupOfAnEmergency(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{ServerCount: 4})
	f.password = f.addAccount("ann")
	f.startGateway()
	f.connectCrew()
	app, servers, frames := f.connectApp(), f.cluster.Servers(), createFrames(1, 50)
	app.sendText("alarm")
	f.waitForAlarm()
	_, err := f.admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
	require.NoError(t, err)
	f.waitForPresence("storm", "ann", "listening")
	resume := f.pauseServers(servers[1:3])
	app.reactToMove(wire.FormatFallbackGroup(localcluster.FormatSiteName(0)))
	require.NoError(t, servers[3].Pause())
	app.transmit(frames)
	resume()
	f.waitForRecording("north", frames)
}

// The fallback group regains its majority only after the handsets have left it.
func TestSpeechStaysInTheFallbackGroupIfTheSelectedGroupIsReceiveOnly(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{ServerCount: 4})
	members := []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}, {Name: "crew"}}
	require.NoError(t, f.admin.PutGroups(t.Context(), []directory.GroupChange{{Name: "south", Members: members}}))
	f.password = f.addAccount("ann")
	f.startGateway()
	f.connectCrew()
	app, servers, frames := f.connectApp(), f.cluster.Servers(), createFrames(1, 50)
	app.requestChannel("south")
	app.waitForChannel("south")
	f.waitForPresence("south", "ann", "listening")
	for _, server := range servers[1:3] {
		require.NoError(t, server.Pause())
	}
	group := wire.FormatFallbackGroup(localcluster.FormatSiteName(0))
	app.reactToMove(group)
	require.NoError(t, servers[3].Pause())
	app.transmit(frames)
	for _, server := range servers[1:3] {
		require.NoError(t, server.Resume())
	}
	app.waitForChannel("south")
	gatewaytest.WaitUntil(t, "crew has left the fallback group", func() bool { return f.crew.Selection().Fallback.Group == "" })
	time.Sleep(3 * time.Second) // The account's handset leaves the group on its own timer.
	require.NoError(t, servers[3].Resume())
	f.waitForRecording(group, frames)
}

func TestParseCommand(t *testing.T) {
	for message, expected := range map[string][]string{
		"": nil, " Alarm! ": {"alarm"}, "&nbsp;/sos": {"sos"}, "<b>alarm</b><br/>now": {"alarm", "now"},
		"<html><style>p { margin: 0 }</style><p>status</p>": {"status"}, "&lt;alarm&gt;": {"alarm"},
	} {
		assert.Equal(t, expected, parseCommand(message), message)
	}
}
