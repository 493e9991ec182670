package browser_test

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
)

func attachConsole(t testing.TB, cluster *localcluster.Cluster, url, name string) testPage {
	console := dialGateway(t, url)
	console.sendHello(3, console.signDelegation(issueHandset(t, cluster, name, identity.RoleDispatcher)))
	go console.sendPings()
	console.sendText(`{"type":"watch_alarms"}`)
	console.readUntil(`"isCurrent":true`)
	return console
}

// readAlarms returns the alarms of the next message, which may be compressed or a whole fragment.
func (p testPage) readAlarms() ([]client.Alarm, error) {
	var message struct {
		Type, Fragment string
		Content        []byte
		Alarms         []client.Alarm
	}
	err := wsjson.Read(p.ctx, p.socket, &message)
	if message.Type == "large_message" {
		return nil, wsjson.Write(p.ctx, p.socket, map[string]any{"type": "read_reply", "id": -1, "fragmentSize": 1 << 30})
	}
	if message.Fragment != "" {
		err = json.Unmarshal([]byte(message.Fragment), &message)
	}
	if message.Type == "compressed" {
		err = json.NewDecoder(flate.NewReader(bytes.NewReader(message.Content))).Decode(&message)
	}
	return message.Alarms, err
}

// showAlarms marks each alarm as shown, until it has seen those of handsetCount handsets.
func (p testPage) showAlarms(handsetCount int) error {
	for seen := map[string]bool{}; len(seen) < handsetCount; {
		alarms, err := p.readAlarms()
		if err != nil {
			return err
		}
		for _, alarm := range alarms {
			if seen[alarm.Handset] = true; alarm.State != client.AlarmStored {
				continue
			}
			if err := wsjson.Write(p.ctx, p.socket, map[string]any{"type": "alarm_shown", "alarm": alarm}); err != nil {
				return err
			}
		}
	}
	return nil
}

// connectSenders returns a function that makes count connected handsets raise an alarm each.
func connectSenders(t testing.TB, cluster *localcluster.Cluster, count int) (raiseAlarms func() error) {
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	var senders []*client.InlineHandset
	for index := range count {
		connected := make(chan struct{}, 1)
		config := client.Config{
			Credentials: issueHandset(t, cluster, fmt.Sprint("sender-", index), identity.RoleCrew),
			Servers:     cluster.ListAddressStrings(), DisableFallback: true, AlarmStore: &client.MemoryAlarmStore{},
			OnEvent: func(event client.Event) {
				if event.Type == client.EventConnected && len(connected) == 0 {
					connected <- struct{}{}
				}
			},
		}
		require.NoError(t, loop.Call(func() error {
			sender, err := loop.AddHandset(config, client.Link{})
			senders = append(senders, sender)
			return err
		}))
		if index%500 == 499 || index == count-1 { // Waiting paces the handshakes.
			<-connected
		}
	}
	return func() error {
		return loop.Call(func() (err error) {
			for _, sender := range senders {
				sender.Invoke(func() { _, err = sender.RaiseAlarm("") })
			}
			return err
		})
	}
}

const surgeCount = 100

// watchSurge returns a console that has shown surgeCount alarms, and one that has only asked for them.
func watchSurge(t *testing.T) (observer, console testPage) {
	cluster, _, _ := startCall(t)
	url := cluster.ListURLs()[0]
	observer = attachConsole(t, cluster, url, "observer")
	require.NoError(t, connectSenders(t, cluster, surgeCount)())
	require.NoError(t, observer.showAlarms(surgeCount))

	console = dialGateway(t, url)
	console.sendHello(3, console.signDelegation(issueHandset(t, cluster, "console", identity.RoleDispatcher)))
	go console.sendPings()
	console.sendText(`{"type":"watch_alarms"}`)
	return observer, console
}

func TestSurgeReachesAConsoleWithoutARoundTrip(t *testing.T) {
	_, console := watchSurge(t)
	var message struct {
		Type    string
		Content []byte
		Alarms  []client.Alarm
	}
	for message.Type != "compressed" {
		require.NoError(t, wsjson.Read(console.ctx, console.socket, &message))
		require.NotEqual(t, "large_message", message.Type)
	}
	require.NoError(t, json.NewDecoder(flate.NewReader(bytes.NewReader(message.Content))).Decode(&message))
	require.Len(t, message.Alarms, surgeCount)
	console.readUntil(`"large_message"`) // The next large update waits for the page.
}

func TestAlarmOvertakesALargeUpdateThatTheConsoleIsReading(t *testing.T) {
	observer, console := watchSurge(t)
	console.readUntil(`"large_message"`)
	observer.sendText(`{"type":"alarm","alarm":{"id":"later","sequence":1,"pressCount":1,"raisedAt":"2030-01-01T00:00:00Z"}}`)
	require.Contains(t, console.readUntil(`"later"`), `"isCurrent":false`)
	console.sendText(`{"type":"read_reply","id":-1,"fragmentSize":1000000}`)
	console.readUntil(`"isLast":true`)
	require.Contains(t, console.readUntil(`"later"`), `"isCurrent":true`)
}

// runAlarmSurge raises the alarms during a burst of frameCount frames between two pages on the first of the
// consoles' two gateways. It returns when the last socket had the last alarm, and the frames that were delivered.
func runAlarmSurge(t testing.TB, alarmCount, consoleCount int, frameCount uint32) (time.Duration, []uint32) {
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	urls, raiseAlarms := cluster.ListURLs(), connectSenders(t, cluster, alarmCount)
	var consoles errgroup.Group
	for index := range 2 * consoleCount {
		console := attachConsole(t, cluster, urls[index%2], fmt.Sprint("console-", index/2))
		consoles.Go(func() error { return console.showAlarms(alarmCount) })
	}
	talker, listener := attachPage(t, urls[0], talkerCredentials), attachPage(t, urls[0], listenerCredentials)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	var surge errgroup.Group
	var duration time.Duration
	surge.Go(func() error {
		defer func(start time.Time) { duration = time.Since(start) }(time.Now())
		consoles.Go(raiseAlarms)
		return consoles.Wait()
	})
	talker.sendFrames(1, 0, frameCount)
	talker.release()
	require.NoError(t, surge.Wait())
	require.Contains(t, talker.readUntil(`"floor_ended"`), `"reason":"released"`)
	_, sequences := listener.readFramesUntil(`"burst_ended"`)
	return duration, sequences
}

func TestEveryConsoleGetsEveryAlarmDuringACall(t *testing.T) {
	_, sequences := runAlarmSurge(t, 20, 3, 25)
	require.NotEmpty(t, sequences)
}

// BenchmarkAlarmSurge reports the time in which 2,000 simultaneous alarms reach 50 consoles.
func BenchmarkAlarmSurge(b *testing.B) {
	const frameCount = 250
	duration, sequences := runAlarmSurge(b, 2000, 50, frameCount)
	b.ReportMetric(float64(duration.Milliseconds()), "ms")
	b.ReportMetric(float64(frameCount-len(sequences)), "lost_frames")
}

// The page has dismissed its alarm, so the second gateway gets none.
func TestEmergencyBurstThatChangesGatewaysRaisesNoSecondAlarm(t *testing.T) {
	const press = `{"type":"press","group":"north","request":1,"priority":3,"nextSequence":%d}`
	cluster, credentials, _ := startCall(t)
	first, second := attachPage(t, cluster.ListURLs()[0], credentials), attachPage(t, cluster.ListURLs()[1], credentials)
	console := attachConsole(t, cluster, cluster.ListURLs()[0], "console")
	raised := client.Alarm{ID: "0123456789abcdef", Sequence: 1, PressCount: 1, Group: "north", RaisedAt: time.Now()}
	require.NoError(t, wsjson.Write(first.ctx, first.socket, map[string]any{"type": "alarm", "alarm": raised}))
	first.sendText(fmt.Sprintf(press, 0))
	first.readUntil(`"granted"`)
	second.sendText(fmt.Sprintf(press, 10))
	second.readUntil(`"granted"`)

	require.NoError(t, connectSenders(t, cluster, 1)()) // Its alarm follows any of the press.
	for hasSender := false; !hasSender; {
		alarms, err := console.readAlarms()
		require.NoError(t, err)
		for _, listed := range alarms {
			hasSender = hasSender || listed.Handset == "sender-0"
			require.True(t, listed.Handset == "sender-0" || listed.ID == raised.ID, "unexpected alarm %+v", listed)
		}
	}
}

func TestOnlyCurrentDispatchersGetAlarms(t *testing.T) {
	cluster, crewCredentials, _ := startCall(t)
	url := cluster.ListURLs()[0]
	crew := attachPage(t, url, crewCredentials)
	crew.sendText(`{"type":"watch_alarms"}`)
	revoked, current := attachConsole(t, cluster, url, "listener"), attachConsole(t, cluster, url, "console")
	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	_, err = operator.ChangeHandset(t.Context(), directory.HandsetChange{Mode: directory.ModeRevoke, Name: "listener"})
	require.NoError(t, err)
	revoked.readUntil(`"isCurrent":false`)

	require.NoError(t, connectSenders(t, cluster, 1)())
	require.NoError(t, current.showAlarms(1))
	current.readUntil(`"state":"shown"`)
	for _, page := range []testPage{crew, revoked} {
		page.sendText(`{"type":"ping","sentAt":1}`)
		for message := ""; !strings.Contains(message, `"sentAt":1`); message = page.readUntil("") {
			require.NotContains(t, message, "sender-0")
		}
	}
}

func TestAuthorityRotationEndsTheWatchesOfTheOldKey(t *testing.T) {
	cluster, _, _ := startCall(t)
	url := cluster.ListURLs()[0]
	console := attachPage(t, url, issueHandset(t, cluster, "listener", identity.RoleDispatcher))
	console.sendText(`{"type":"watch_alarms"}`)
	console.readUntil(`"isCurrent":true`)
	console.sendText(`{"type":"watch","groups":["north"]}`)
	console.readUntil(`"floor"`)
	for range 3 {
		require.NoError(t, cluster.Deployment.AdvanceRotation())
	}
	for _, server := range cluster.Servers() {
		require.NoError(t, cluster.Deployment.RenewServer(server.Name))
	}
	for received := ""; !strings.Contains(received, `"isCurrent":false`) || !strings.Contains(received, `"rejection"`); {
		received += console.readUntil("")
	}

	talker := attachPage(t, url, issueHandset(t, cluster, "talker", identity.RoleCrew))
	talker.sendText(`{"type":"watch","groups":["north"]}`)
	talker.readUntil(`"isAvailable":true`)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"holder"`)
	console.sendText(`{"type":"ping","sentAt":1}`)
	for message := ""; !strings.Contains(message, `"sentAt":1`); message = console.readUntil("") {
		require.NotContains(t, message, `"holder"`)
	}
}

func TestFirstAlarmOfASurgePrecedesItsLargeUpdate(t *testing.T) {
	_, console := watchSurge(t)
	var message struct {
		Type      string
		Alarms    []client.Alarm
		IsCurrent bool
	}
	for len(message.Alarms) == 0 {
		require.NoError(t, wsjson.Read(console.ctx, console.socket, &message))
		require.NotContains(t, []string{"large_message", "compressed"}, message.Type)
	}
	require.Len(t, message.Alarms, 1)
	require.False(t, message.IsCurrent)
}

// A page pins the alarms that it receives last, so a later alarm that preceded the update would be displaced.
func TestAlarmThatPrecedesALargeUpdateIsItsOldest(t *testing.T) {
	_, console := watchSurge(t)
	var message struct {
		Type    string
		Content []byte
		Alarms  []client.Alarm
	}
	for message.Type != "compressed" {
		require.NoError(t, wsjson.Read(console.ctx, console.socket, &message))
	}
	require.Len(t, message.Alarms, 1)
	previewedAt := message.Alarms[0].ReceivedAt
	require.NoError(t, json.NewDecoder(flate.NewReader(bytes.NewReader(message.Content))).Decode(&message))
	require.Len(t, message.Alarms, surgeCount)
	for _, listed := range message.Alarms {
		require.False(t, listed.ReceivedAt.Before(previewedAt), "received at %v, before %v", listed.ReceivedAt, previewedAt)
	}
}
