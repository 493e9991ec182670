package distributor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/grouptest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var dispatcher = identity.Identity{
	ID: wire.HandsetID("desk"), Name: "desk", Kind: identity.KindHandset, Role: identity.RoleDispatcher,
}

// raiseAlarm raises an alarm of the first member, or adds a press to its open alarm.
func raiseAlarm(s *grouptest.Simulation) (key alarm.Key, sequence uint64) {
	s.Members[0].CallAlarms(func(sender *alarmclient.Sender) {
		raised := sender.RaiseAlarm(grouptest.GroupName)
		key, sequence = alarm.Key{Handset: s.Members[0].Name(), ID: raised.ID}, raised.Sequence
	})
	return key, sequence
}

// storeAlarm is raiseAlarm, and returns once the press is on the disk of every server.
func storeAlarm(s *grouptest.Simulation) (key alarm.Key, sequence uint64) {
	key, sequence = raiseAlarm(s)
	waitForServers(s, func(server *sim.Server) bool { return server.Node.Alarms.GetStoredSequence(key) == sequence })
	return key, sequence
}

// waitForServers returns once condition holds for every server.
func waitForServers(s *grouptest.Simulation, condition func(*sim.Server) bool) {
	s.RequireWithin(10*time.Second, func() bool {
		return !slices.ContainsFunc(s.Servers, func(server *sim.Server) bool { return !condition(server) })
	})
}

func getSenderState(s *grouptest.Simulation) (state alarm.State) {
	s.Members[0].CallAlarms(func(sender *alarmclient.Sender) { state = sender.ListAlarms()[0].State })
	return state
}

func acknowledgeAlarm(
	s *grouptest.Simulation, server *sim.Server, key alarm.Key, sequence uint64,
) (alarm.Info, error) {
	return grouptest.Call(s, server, func(done func(alarm.Info, error)) {
		server.Node.Alarms.AcknowledgeAlarm(dispatcher, key, sequence, done)
	})
}

// addConsole returns a console that watches the servers and acknowledges nothing.
func addConsole(s *grouptest.Simulation) *sim.Dispatcher {
	console := s.AddDispatcher("console", 1, 0)
	s.RunFor(2 * time.Second)
	return console
}

func TestAlarmReachesEveryDiskThroughTwoHubsPerSite(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{ServerCount: 12})
	storeAlarm(s)
	hubCounts := map[string]int{}
	for _, server := range s.Servers {
		if server.Node.Alarms.Stats().IsHub {
			hubCounts[server.Site()]++
		}
	}
	assert.Equal(t, map[string]int{s.Servers[0].Site(): 2, s.Servers[1].Site(): 2, s.Servers[2].Site(): 2}, hubCounts)
}

func TestAlarmIsShownAndAcknowledgedWithoutAMajority(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	console := addConsole(s)
	s.InjectServerFault(workload.ActionKill, s.Servers[:2]...)
	key, sequence := raiseAlarm(s)
	s.RequireWithin(time.Second, func() bool { return getSenderState(s) == alarm.StateShown })
	console.Call(func() { require.NoError(t, console.Console.Acknowledge(key, sequence)) })
	s.RequireWithin(2*time.Second, func() bool { return getSenderState(s) == alarm.StateAcknowledged })
}

func TestStalledDisksDelayOnlyTheStateStored(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	stall := s.InjectServerFault(sim.ActionStallDisk, s.Servers...)
	raiseAlarm(s)
	s.RunFor(time.Second)
	for _, server := range s.Servers {
		assert.Equal(t, 1, server.Node.Alarms.Stats().OpenCount, server.Name())
	}
	assert.Equal(t, alarm.StateNotSent, getSenderState(s))
	stall.End()
	s.RequireWithin(time.Second, func() bool { return getSenderState(s) == alarm.StateStored })
}

func TestAlarmSurvivesACrashOfAllServersAndTheLossOfAllButOneDisk(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	key, sequence := storeAlarm(s)
	s.InjectHandsetFault(workload.ActionKill, s.Members[0]) // The sender would repeat the alarm.
	wipe := s.InjectServerFault(workload.ActionWipe, s.Servers[1:]...)
	s.InjectServerFault(workload.ActionKill, s.Servers[0]).End()
	wipe.End()
	require.False(t, s.Servers[1].Node.Alarms.HasPress(key, sequence))
	waitForServers(s, func(server *sim.Server) bool { return server.Node.Alarms.GetStoredSequence(key) == sequence })
}

func TestAcknowledgementDoesNotCoverALaterPress(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	key, firstSequence := storeAlarm(s)
	secondKey, secondSequence := storeAlarm(s)
	require.Equal(t, key, secondKey, "a further press joins the open alarm")

	result, err := acknowledgeAlarm(s, s.Servers[0], key, firstSequence)
	require.NoError(t, err)
	assert.False(t, result.IsAcknowledged())

	_, err = acknowledgeAlarm(s, s.Servers[0], key, secondSequence+1)
	require.ErrorContains(t, err, "has no alarm", "a future press cannot be acknowledged")

	result, err = acknowledgeAlarm(s, s.Servers[0], key, secondSequence)
	require.NoError(t, err)
	assert.True(t, result.IsAcknowledged())
}

func TestAcknowledgementIsUnconfirmedUntilASecondSiteStoresIt(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{ServerCount: 6})
	key, sequence := storeAlarm(s)
	site := []*sim.Server{s.Servers[0], s.Servers[3]}
	partition := s.InjectPartition(site, s.Members[:1])
	_, err := acknowledgeAlarm(s, site[0], key, sequence)
	require.NoError(t, err)
	s.RunFor(2 * time.Minute)
	for _, server := range site {
		assert.True(t, alarm.IsUnconfirmed(server.Node.Alarms.FindRecord(key)), server.Name())
	}
	partition.End()
	waitForServers(s, func(server *sim.Server) bool {
		record := server.Node.Alarms.FindRecord(key)
		return !alarm.IsOpen(record) && !alarm.IsUnconfirmed(record)
	})
}

func TestAcknowledgementTakesEffectOnlyOnceSomeDiskHasIt(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	key, sequence := storeAlarm(s)
	server := s.Servers[0]
	s.InjectServerFault(sim.ActionFillDisk, server)
	othersFull := s.InjectServerFault(sim.ActionFillDisk, s.ListOtherServers(server)...)
	_, err := acknowledgeAlarm(s, server, key, sequence)
	require.ErrorContains(t, err, "no server could store")
	assert.Equal(t, 1, server.Node.Alarms.Stats().OpenCount)

	othersFull.End()
	s.RunFor(5 * time.Second)
	_, err = acknowledgeAlarm(s, server, key, sequence)
	require.NoError(t, err, "another server stores it")
	assert.Zero(t, server.Node.Alarms.Stats().OpenCount)
}

func TestAcknowledgedAlarmNeedsAResolutionAndMergesNotesFromAllServers(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	key, sequence := storeAlarm(s)
	applyAction := func(server *sim.Server, action *wire.AlarmAction) alarm.Info {
		action.Handset, action.Id, action.Sequence = key.Handset, key.ID, sequence
		result, err := grouptest.Call(s, server, func(done func(alarm.Info, error)) {
			server.Node.Alarms.ApplyAction(dispatcher, action, done)
		})
		require.NoError(t, err)
		return result
	}
	acknowledged := applyAction(s.Servers[0], &wire.AlarmAction{IsAcknowledgement: true, NeedsResolution: true})
	assert.True(t, acknowledged.NeedsResolution)

	partition := s.InjectPartition(s.Servers[:1], nil)
	applyAction(s.Servers[0], &wire.AlarmAction{Note: &wire.AlarmNote{Id: "first", Text: "Ambulance called"}})
	applyAction(s.Servers[1], &wire.AlarmAction{Note: &wire.AlarmNote{Id: "second", Text: "Line isolated"}})
	applyAction(s.Servers[0], &wire.AlarmAction{IsResolution: true})
	partition.End()
	waitForServers(s, func(server *sim.Server) bool {
		record := server.Node.Alarms.FindRecord(key)
		return len(record.Notes) == 2 && alarm.IsResolved(record)
	})
}

func TestOneFloorRequestRaisesOneAlarmOnAnyNumberOfServers(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	request := &wire.FloorEntry{Handset: s.Members[0].Name(), Instance: 7, Request: 1}
	for _, server := range s.Servers {
		server.Call(func() { server.Node.Alarms.RaiseForRequest(grouptest.GroupID, request) })
	}
	console := addConsole(s)
	require.Len(t, console.Alarms, 1)
	for _, shown := range console.Alarms {
		assert.Equal(t, request.Handset, shown.Handset)
		assert.Equal(t, grouptest.GroupName, shown.Group)
	}
}
