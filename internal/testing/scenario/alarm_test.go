package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var emergencyPress = sim.PressConfig{Priority: handset.PriorityEmergency, Duration: 200 * time.Millisecond}

// addConsole starts a console that is a member of no group, and whose user acknowledges nothing.
func (f *fixture) addConsole(site int) *sim.Dispatcher {
	f.t.Helper()
	console := f.AddDispatcher("console", site, 0)
	f.requireWithin(3*time.Second, func() bool { return console.Status == alarmclient.WatchCurrent })
	f.RunFor(2 * time.Second)
	return console
}

// listAlarms returns the console's alarms, oldest first.
func listAlarms(console *sim.Dispatcher) []alarm.Info {
	return slices.SortedFunc(maps.Values(console.Alarms), alarm.CompareByAge)
}

func countOpenAlarms(console *sim.Dispatcher) int {
	return len(slices.DeleteFunc(listAlarms(console), func(info alarm.Info) bool { return info.State == alarm.StateAcknowledged }))
}

func getOwnAlarm(sender *sim.Handset) (latest alarm.Info) {
	sender.CallAlarms(func(alarms *alarmclient.Sender) { latest = alarms.ListAlarms()[len(alarms.ListAlarms())-1] })
	return latest
}

func (f *fixture) requireOwnState(timeout time.Duration, sender *sim.Handset, expected alarm.State) {
	f.t.Helper()
	f.WaitUntil(func() bool { return getOwnAlarm(sender).State == expected }, timeout)
	require.Equal(f.t, expected, getOwnAlarm(sender).State)
}

func (f *fixture) requireOpenCount(timeout time.Duration, console *sim.Dispatcher, expected int) {
	f.t.Helper()
	f.WaitUntil(func() bool { return countOpenAlarms(console) == expected }, timeout)
	require.Equal(f.t, expected, countOpenAlarms(console))
}

func (f *fixture) acknowledgeAlarm(console *sim.Dispatcher, displayed alarm.Info) {
	console.Call(func() {
		require.NoError(f.t, console.Console.Acknowledge(alarm.Key{Handset: displayed.Handset, ID: displayed.ID}, displayed.Sequence))
	})
}

func TestSenderFollowsAlarmFromNotSentToAcknowledged(t *testing.T) {
	f := startSmallGroup(t)
	sender := f.members[0]
	var states []alarm.State
	sender.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventAlarmChanged {
			states = slices.Compact(append(states, event.Alarm.State))
		}
	}
	location := &alarm.Location{Latitude: 48.1, Longitude: -122.5, AccuracyMeters: 12}
	sender.CallAlarms(func(alarms *alarmclient.Sender) { require.NoError(t, alarms.SetLocation(location)) })
	sender.PressButton(f.group, emergencyPress)
	f.requireOwnState(time.Second, sender, alarm.StateStored)

	console := f.addConsole(1)
	f.requireOwnState(0, sender, alarm.StateShown)
	displayed := listAlarms(console)[0]
	require.Equal(t, []any{sender.Name(), "north", 48.1}, []any{displayed.Handset, displayed.Group, displayed.Location.Latitude})
	require.WithinDuration(t, displayed.RaisedAt, displayed.ReceivedAt, 200*time.Millisecond)

	sender.CallAlarms((*alarmclient.Sender).WithdrawAlarms)
	f.requireWithin(time.Second, func() bool { return listAlarms(console)[0].IsWithdrawn && getOwnAlarm(sender).IsWithdrawalStored })
	f.requireOpenCount(0, console, 1)

	f.acknowledgeAlarm(console, displayed)
	f.requireOwnState(time.Second, sender, alarm.StateAcknowledged)
	require.Equal(t, "console", getOwnAlarm(sender).AcknowledgedBy)
	require.Equal(t, []alarm.State{alarm.StateNotSent, alarm.StateStored, alarm.StateShown, alarm.StateAcknowledged}, states)
	page, err := awaitCall(f, f.Servers[0].Call, func(done func(audit.Page, error)) {
		f.Servers[0].Node.Audit.FetchPage(audit.Filter{Target: sender.Name(), Limit: 100}, done)
	})
	require.NoError(t, err)
	var actions []string
	for _, entry := range page.Entries {
		if strings.HasPrefix(entry.Action, audit.AlarmActionPrefix) {
			actions = append(actions, entry.Actor+" "+entry.Action)
		}
	}
	require.Len(t, actions, 4)
	// The log is newest first. The press and its location arrive in one message.
	require.Equal(t, []string{"console alarm.acknowledge", "handset-0 alarm.withdraw"}, actions[:2])
	require.ElementsMatch(t, []string{"handset-0 alarm.raise", "handset-0 alarm.locate"}, actions[2:])
}

func TestAlarmNeedsNoPermission(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.changeGroup(directory.GroupChange{
		Members:        []directory.MemberSpec{{Name: f.members[0].Name(), MaxPriority: 1}, {Name: f.members[1].Name(), ReceiveOnly: true}},
		RemovedMembers: []string{f.members[2].Name()},
	})
	for _, sender := range f.members[:3] {
		sender.PressButton(f.group, emergencyPress)
	}
	f.members[3].Call(func() {
		_, err := f.members[3].Core.Press("not valid UTF-8: \xff", handset.PriorityEmergency)
		require.ErrorIs(t, err, handset.ErrNotJoined)
	})
	f.requireOpenCount(300*time.Millisecond, console, 4)
}

func TestAlarmNeedsNoMajority(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
	f.RunFor(10 * time.Second)
	f.members[1].PressButton(f.group, emergencyPress)
	f.requireOwnState(5*time.Second, f.members[1], alarm.StateShown)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.requireOwnState(time.Second, f.members[1], alarm.StateAcknowledged)
}

func TestOfflineAlarmSurvivesRestartOfHandset(t *testing.T) {
	f := startSmallGroup(t)
	console, sender := f.addConsole(0), f.members[0]
	outage := f.InjectHandsetFault(sim.ActionDisconnect, sender)
	sender.PressButton(f.group, emergencyPress)
	f.RunFor(20 * time.Second)
	f.requireOwnState(0, sender, alarm.StateNotSent)
	f.InjectHandsetFault(workload.ActionKill, sender).End()
	outage.End()
	f.requireOpenCount(2*time.Second, console, 1)
	f.requireOwnState(time.Second, sender, alarm.StateShown)
}

func TestAlarmOfHandsetThatLostItsCounterIsNotCoveredByEarlierAcknowledgement(t *testing.T) {
	f := startSmallGroup(t)
	console, sender := f.addConsole(0), f.members[0]
	sender.RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	oldCopy := sender.SavedAlarms
	sender.RaiseAlarm("north")
	f.requireWithin(time.Second, func() bool { return listAlarms(console)[0].PressCount == 2 })
	for _, saved := range [][]byte{oldCopy, nil, []byte("corrupt")} {
		f.acknowledgeAlarm(console, listAlarms(console)[len(console.Alarms)-1])
		f.requireOpenCount(time.Second, console, 0)
		crash := f.InjectHandsetFault(workload.ActionKill, sender)
		sender.SavedAlarms = saved
		crash.End()
		sender.RaiseAlarm("north")
		f.requireOpenCount(2*time.Second, console, 1)
	}
}

func TestAcknowledgementCoversOnlyWhatWasDisplayed(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.members[0].RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	displayed := listAlarms(console)[0]
	f.members[0].RaiseAlarm("north")
	f.members[1].RaiseAlarm("north")
	f.RunFor(350 * time.Millisecond)
	f.acknowledgeAlarm(console, displayed)
	f.acknowledgeAlarm(console, displayed)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
	f.RunFor(5 * time.Second)
	f.requireOpenCount(0, console, 2)
	f.requireOwnState(0, f.members[0], alarm.StateShown)
}

func TestGroupAcknowledgementCoversOnlyWhatCallerViewed(t *testing.T) {
	f := startSmallGroup(t)
	console, server := f.addConsole(0), f.Servers[0]
	f.members[0].RaiseAlarm("north")
	f.RunFor(time.Second)
	server.Call(func() { require.Equal(t, []string{"handset-0"}, server.Node.Alarms.ViewGroup("console", "north")) })
	f.members[1].RaiseAlarm("north")
	f.RunFor(350 * time.Millisecond)
	other := f.Servers[1]
	other.Call(func() { other.Node.Alarms.ViewGroup("another dispatcher", "north") })
	for range 2 {
		remainingCount := 0
		other.Call(func() {
			other.Node.Alarms.AcknowledgeGroup(console.Credentials.Identity, "north", func(count int, err error) {
				require.NoError(t, err)
				remainingCount = count
			})
		})
		f.RunFor(100 * time.Millisecond)
		require.Equal(t, 1, remainingCount)
	}
	f.requireOwnState(time.Second, f.members[0], alarm.StateAcknowledged)
	f.requireOwnState(0, f.members[1], alarm.StateShown)
}

func TestCrewCannotWatchOrAcknowledgeAlarms(t *testing.T) {
	f := startSmallGroup(t)
	console, crew := f.addConsole(0), f.members[1]
	f.members[0].RaiseAlarm("north")
	var watcher *alarmclient.Console
	crew.Call(func() { watcher, _ = crew.Core.WatchAlarms() })
	f.RunFor(2 * time.Second)
	alarms, status := watcher.TakeChanges()
	require.Empty(t, alarms)
	require.Equal(t, alarmclient.WatchRefused, status)

	displayed := listAlarms(console)[0]
	f.replaceWithRawClient(crew).sendToAll(func(session *transport.Session) {
		session.SendProto(wire.KindAlarmAction, &wire.AlarmAction{Handset: displayed.Handset, Id: displayed.ID, Sequence: 1, IsAcknowledgement: true})
		session.SendProto(wire.KindAlarmReport, &wire.AlarmRecord{
			Handset: displayed.Handset, Id: displayed.ID, Press: &wire.AlarmPress{Sequence: 1},
			Acknowledgements: []*wire.AlarmAcknowledgement{{Dispatcher: "console", Sequence: 9, TimeMs: 1}},
		})
	})
	f.RunFor(time.Second)
	f.requireOpenCount(0, console, 2)
	require.Equal(t, crew.Name(), listAlarms(console)[1].Handset)
}

func TestEmergencyRequestsAreQueuedBehindFullQueueAndAllListed(t *testing.T) {
	const ordinaryCount, emergencyCount = 33, 50
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(ordinaryCount+emergencyCount, handset.RelayConfig{}))
	console := f.addConsole(0)
	for _, member := range f.members[:ordinaryCount] {
		member.PressButton(f.group, sim.PressConfig{IsSilent: true})
		f.RunFor(20 * time.Millisecond)
	}
	f.RunFor(time.Second)
	var presses []*sim.Press
	for _, member := range f.members[ordinaryCount:] {
		presses = append(presses, member.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, IsSilent: true}))
	}
	f.requireOpenCount(time.Second, console, emergencyCount)
	f.RunFor(2 * time.Second)
	for _, press := range presses {
		require.Empty(t, press.Reason)
		require.True(t, press.IsQueued() || press.IsGranted())
	}
}

func TestServerRaisesAlarmOfFloorRequestWithoutOne(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.InjectServerFault(workload.ActionKill, f.ListReplicas(f.group)[:2]...)
	f.RunFor(5 * time.Second)
	sender := f.members[0]
	sender.Call(func() { require.NoError(t, sender.Core.Resume("north", 7, handset.PriorityEmergency, 0)) })
	f.RunFor(3 * time.Second)
	f.requireOpenCount(0, console, 1)
	require.Equal(t, "north", listAlarms(console)[0].Group)
}

func TestEmergenciesListedInFloorBecomeAlarms(t *testing.T) {
	f := startSmallGroup(t)
	console, groupID := f.addConsole(0), wire.GroupID("north")
	controller := f.FindController(f.group)
	// Without a queue limit the request is listed and refused, and no replica raises an alarm for it.
	command, err := proto.Marshal(&wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_ENQUEUE, Group: groupID.Bytes(),
		Entry: &wire.FloorEntry{Handset: "injured", Request: 1, Priority: 3},
	})
	require.NoError(t, err)
	controller.Call(func() {
		controller.Node.Host.Store(f.GetRangeID(f.group), wire.ModuleFloor, command, func(_ []byte, err error) { require.NoError(t, err) })
	})
	f.requireOpenCount(time.Second, console, 1)
	f.RunFor(time.Second)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.InjectServerFault(workload.ActionKill, controller)
	f.RunFor(10 * time.Second)
	require.Len(t, console.Alarms, 1)
	require.Equal(t, []any{"injured", "north", 0}, []any{listAlarms(console)[0].Handset, listAlarms(console)[0].Group, countOpenAlarms(console)})
}

func TestPressesBeyondLimitOfOpenAlarmsAreStillShown(t *testing.T) {
	const pressCount = 3 * alarm.MaxOpenPerHandset
	f := startSmallGroup(t)
	console := f.addConsole(0)
	for index := range pressCount {
		f.members[0].RaiseAlarm(fmt.Sprint("group-", index))
		f.RunFor(10 * time.Millisecond)
	}
	f.RunFor(2 * time.Second)
	shownCount := 0
	for _, info := range console.Alarms {
		shownCount += info.PressCount
	}
	require.Equal(t, pressCount, shownCount)
	require.Less(t, len(console.Alarms), alarm.MaxOpenPerHandset)
}

func TestFloodOfOneHandsetIsBoundedAndDelaysNoOtherAlarm(t *testing.T) {
	f := startSmallGroup(t)
	console, raw := f.addConsole(0), f.replaceWithRawClient(f.members[0])
	raw.sessions = raw.sessions[:1]
	for sequence := range uint64(1000) {
		raw.sendToAll(func(session *transport.Session) {
			session.SendProto(wire.KindAlarmReport, &wire.AlarmRecord{Id: fmt.Sprint(sequence % 200), Press: &wire.AlarmPress{Sequence: sequence}})
		})
		f.RunFor(time.Millisecond)
	}
	f.members[1].RaiseAlarm("north")
	f.requireOpenCount(300*time.Millisecond, console, alarm.MaxOpenPerHandset+1)
	stats := f.Servers[0].Node.Alarms.Stats()
	require.Less(t, stats.PressesAccepted, uint64(100))
	require.Greater(t, stats.ReportsDeferred, uint64(900))
}
