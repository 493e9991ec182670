package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func getAlarmKey(info alarm.Info) alarm.Key { return alarm.Key{Handset: info.Handset, ID: info.ID} }

func (f *fixture) resolveAlarm(console *sim.Dispatcher, displayed alarm.Info) {
	console.Call(func() { require.NoError(f.t, console.Console.Resolve(getAlarmKey(displayed), displayed.Sequence)) })
}

// applyAlarmAction sends action on target to server, as a request of the API does.
func (f *fixture) applyAlarmAction(
	server *sim.Server, dispatcher identity.Identity, target alarm.Info, action *wire.AlarmAction,
) (alarm.Info, error) {
	action.Handset, action.Id, action.Sequence = target.Handset, target.ID, target.Sequence
	return awaitCall(f, server.Call, func(done func(alarm.Info, error)) {
		server.Node.Alarms.ApplyAction(dispatcher, action, done)
	})
}

func newAcknowledgement() *wire.AlarmAction {
	return &wire.AlarmAction{IsAcknowledgement: true, NeedsResolution: true}
}

func newResolution() *wire.AlarmAction {
	return &wire.AlarmAction{IsAcknowledgement: true, NeedsResolution: true, IsResolution: true}
}

func newNote(id, text string) *wire.AlarmAction {
	return &wire.AlarmAction{Note: &wire.AlarmNote{Id: id, Text: text}}
}

// raiseAndAcknowledge returns an alarm of the first member, which every server has as acknowledged.
func (f *fixture) raiseAndAcknowledge(console *sim.Dispatcher) alarm.Info {
	f.members[0].RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.RunFor(3 * time.Second)
	return listAlarms(console)[0]
}

func (f *fixture) countAlarmActions() map[string]int {
	actions, err := f.fetchAuditActions(f.Servers[1])
	require.NoError(f.t, err)
	counts := map[string]int{}
	for _, action := range actions {
		if name, isAlarm := strings.CutPrefix(action, "alarm."); isAlarm {
			counts[name]++
		}
	}
	return counts
}

func TestAcknowledgedAlarmStaysWithItsNotesUntilItIsResolved(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	owned := f.raiseAndAcknowledge(console)
	for index := range alarm.MaxNoteCount {
		text := fmt.Sprintf("%0*d", alarm.MaxNoteBytes, index)
		console.Call(func() { require.NoError(t, console.Console.AddNote(getAlarmKey(owned), text)) })
	}
	console.Call(func() { require.ErrorIs(t, console.Console.AddNote(getAlarmKey(owned), "x"), alarm.ErrTooManyNotes) })
	f.requireWithin(time.Minute, func() bool { return len(listAlarms(console)[0].Notes) == alarm.MaxNoteCount })
	f.RunFor(5 * time.Second)
	require.Empty(t, getOwnAlarm(f.members[0]).Notes, "a crew must not get the notes")

	f.stepServerClocks(8 * clock.Day)
	f.RunFor(2 * time.Minute)
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	f.RunFor(10 * time.Second)
	later := f.addConsole(1)
	displayed := listAlarms(later)[0]
	require.Equal(t, []any{true, "console", alarm.MaxNoteCount, false},
		[]any{displayed.NeedsResolution, displayed.AcknowledgedBy, len(displayed.Notes), displayed.IsUnconfirmed})
	f.resolveAlarm(later, displayed)
	f.requireWithin(2*time.Second, func() bool { return listAlarms(console)[0].IsResolved() })
}

func TestConsoleLearnsOfAResolutionFromItsLongOutage(t *testing.T) {
	f := startCluster(t, 1)
	f.createGroup(false, f.AddHandsets(1, handset.RelayConfig{}))
	offline, online := f.addConsole(0), f.addConsole(0)
	owned := f.raiseAndAcknowledge(online)
	require.True(t, listAlarms(offline)[0].NeedsResolution)
	require.False(t, owned.IsUnconfirmed, "no other server can confirm it")
	outage := f.CutAccess(f.Servers[0], []*sim.Handset{offline.Handset})
	f.resolveAlarm(online, owned)
	f.RunFor(61 * time.Minute)
	outage.End()
	f.requireWithin(15*time.Second, func() bool { return listAlarms(offline)[0].IsResolved() })
}

func TestResolutionOfARevokedDispatcherIsVoid(t *testing.T) {
	f := startSmallGroup(t)
	f.changeHandsetAt(f.Servers[1], directory.HandsetChange{Name: "former", Role: "dispatcher"})
	former := identity.Identity{
		ID: wire.HandsetID("former"), Name: "former", Kind: identity.KindHandset, Role: identity.RoleDispatcher,
		IssuedAt: f.WallClock(),
	}
	console := f.addConsole(0)
	owned := f.raiseAndAcknowledge(console)
	isolation := f.InjectServerFault(workload.ActionIsolate, f.Servers[0])
	f.RunFor(10 * time.Second)
	f.changeHandsetAt(f.Servers[1], directory.HandsetChange{Name: "former", Mode: directory.ModeRevoke})
	f.RunFor(5 * time.Second)
	resolved, err := f.applyAlarmAction(f.Servers[0], former, owned, newResolution())
	require.NoError(t, err)
	require.True(t, resolved.IsResolved())
	isolation.End()
	f.RunFor(20 * time.Second)
	require.True(t, listAlarms(console)[0].NeedsResolution)
	require.Equal(t, map[string]int{"raise": 1, "acknowledge": 1, "resolve": 1, "void_resolution": 1},
		f.countAlarmActions())
}

func TestAcknowledgementOfAnEarlierReleaseCountsAsResolved(t *testing.T) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	f.members[0].RaiseAlarm("north")
	f.requireOpenCount(time.Second, console, 1)
	_, err := f.applyAlarmAction(f.Servers[0], console.Credentials.Identity, listAlarms(console)[0],
		&wire.AlarmAction{IsAcknowledgement: true})
	require.NoError(t, err)
	f.requireWithin(time.Second, func() bool { return listAlarms(console)[0].IsResolved() })
}

func TestAcknowledgementIsUnconfirmedUntilItWouldSurviveTheLossOfItsSite(t *testing.T) {
	t.Run("site returns", func(t *testing.T) { checkAcknowledgementInIsolatedSite(t, false) })
	t.Run("site loses its disks", func(t *testing.T) { checkAcknowledgementInIsolatedSite(t, true) })
}

func checkAcknowledgementInIsolatedSite(t *testing.T, isWiped bool) {
	f := startSmallGroup(t)
	console := f.addConsole(0)
	site := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool {
		return server.Node.Overlay.Self().Site != f.Servers[0].Node.Overlay.Self().Site
	})
	raiseAtServer(site[0])
	f.requireOpenOnServers(5*time.Second, f.Servers, 1)
	f.requireOpenCount(time.Second, console, 1)
	f.InjectHandsetFault(workload.ActionKill, console.Handset)
	isolation := f.InjectServerFault(workload.ActionIsolate, site...)
	_, err := f.applyAlarmAction(site[0], console.Credentials.Identity, listAlarms(console)[0], newAcknowledgement())
	require.NoError(t, err)
	f.RunFor(2 * time.Minute)
	for _, server := range site {
		require.True(t, server.Node.Alarms.ListAlarms(true)[0].IsUnconfirmed, server.Name())
	}
	if isWiped {
		f.InjectServerFault(workload.ActionWipe, site...).End()
	}
	isolation.End()
	f.RunFor(20 * time.Second)
	for _, server := range f.Servers {
		info := server.Node.Alarms.ListAlarms(true)[0]
		require.Equal(t, []bool{!isWiped, false}, []bool{info.IsAcknowledged(), info.IsUnconfirmed}, server.Name())
	}
}

func TestAuditLogHasEachEventOfAnAlarmOnceWhicheverServersAcceptedIt(t *testing.T) {
	f := startSmallGroup(t)
	console, raw := f.addConsole(0), f.replaceWithRawClient(f.members[0])
	isolation := f.InjectServerFault(workload.ActionIsolate, f.Servers[0])
	report := &wire.AlarmRecord{Id: "1", Press: &wire.AlarmPress{Sequence: 1}}
	for _, change := range []func(){
		func() {},
		func() { report.Press.Group = "north" },
		func() { report.Location = &wire.AlarmLocation{Latitude: 48, MeasuredAtMs: 1000} },
		func() { report.Location = &wire.AlarmLocation{Latitude: 49, MeasuredAtMs: 2000} },
		func() { report.WithdrawnSequence = 1 },
	} {
		change()
		raw.sendToAll(func(session *transport.Session) { session.SendProto(wire.KindAlarmReport, report) })
		f.RunFor(2 * time.Second)
	}
	for _, server := range f.Servers[:2] {
		_, err := f.applyAlarmAction(server, console.Credentials.Identity, listAlarms(console)[0], newAcknowledgement())
		require.NoError(t, err)
	}
	isolation.End()
	f.RunFor(10 * time.Second)
	require.Equal(t, map[string]int{"raise": 1, "locate": 2, "withdraw": 1, "acknowledge": 1}, f.countAlarmActions())
}

// alarmModel is what the successful actions on one alarm imply.
type alarmModel struct {
	isAcknowledged, isResolved bool
	noteIDs                    []string
}

func TestRandomActionsAndFaultsConvergeToTheModel(t *testing.T) {
	measureSeeds(t, 8, func(t *testing.T, seed uint64) struct{} {
		f, random := startSmallGroupWithSeed(t, seed), rand.New(rand.NewPCG(seed, 0))
		console, models := f.addConsole(0), map[alarm.Key]*alarmModel{}
		for _, sender := range f.members {
			sender.CallAlarms(func(alarms *alarmclient.Sender) {
				require.NoError(t, alarms.SetLocation(&alarm.Location{Latitude: 48}))
				models[getAlarmKey(alarms.RaiseAlarm("north"))] = &alarmModel{}
			})
		}
		f.requireOpenOnServers(5*time.Second, f.Servers, len(models))
		f.RunFor(2 * time.Second)
		for range 8 {
			faulty := f.Servers[random.IntN(len(f.Servers))]
			faultAction := []workload.Action{workload.ActionKill, workload.ActionIsolate}[random.IntN(2)]
			fault := f.InjectServerFault(faultAction, faulty)
			for range 4 {
				if server := f.Servers[random.IntN(len(f.Servers))]; server.IsRunning() {
					target := listAlarms(console)[random.IntN(len(models))]
					_, err := f.applyAlarmAction(server, console.Credentials.Identity, target,
						models[getAlarmKey(target)].applyRandomAction(random))
					require.NoError(t, err)
				}
				f.RunFor(time.Duration(random.IntN(3)) * 10 * time.Millisecond)
			}
			fault.EndAfter(time.Duration(random.IntN(2000)) * time.Millisecond)
			f.RunFor(2 * time.Second)
		}
		f.RunFor(90 * time.Second)
		f.requireModels(console, models)
		return struct{}{}
	})
}

func (m *alarmModel) applyRandomAction(random *rand.Rand) *wire.AlarmAction {
	switch choice := random.IntN(8); {
	case choice == 0:
		m.isAcknowledged, m.isResolved = true, true
		return newResolution()
	case choice < 4:
		m.isAcknowledged = true
		return newAcknowledgement()
	default:
		id := fmt.Sprint(random.IntN(3))
		m.noteIDs = slices.Compact(slices.Sorted(slices.Values(append(m.noteIDs, id))))
		return newNote(id, "text "+id)
	}
}

func (f *fixture) requireModels(console *sim.Dispatcher, models map[alarm.Key]*alarmModel) {
	expectedCounts := map[string]int{"raise": len(models), "locate": len(models)}
	for _, info := range listAlarms(console) {
		actual := &alarmModel{isAcknowledged: info.IsAcknowledged(), isResolved: info.IsResolved()}
		for _, note := range info.Notes {
			actual.noteIDs = append(actual.noteIDs, note.ID)
			expectedCounts["note"]++
		}
		slices.Sort(actual.noteIDs)
		require.Equal(f.t, models[getAlarmKey(info)], actual)
		require.False(f.t, info.IsUnconfirmed)
		actions := map[string]bool{"acknowledge": actual.isAcknowledged, "resolve": actual.isResolved}
		for action, isExpected := range actions {
			if isExpected {
				expectedCounts[action]++
			}
		}
	}
	for _, server := range f.Servers {
		require.Equal(f.t, listAlarms(console), server.Node.Alarms.ListAlarms(true), server.Name())
	}
	require.Equal(f.t, expectedCounts, f.countAlarmActions())
}
