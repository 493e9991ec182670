package distributor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/grouptest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// resolveRequestAlarms raises and resolves alarmCount alarms at server, and returns their floor requests.
func resolveRequestAlarms(t *testing.T, s *grouptest.Simulation, server *sim.Server, alarmCount int) (requests []*wire.FloorEntry) {
	for index := range alarmCount {
		requests = append(requests, &wire.FloorEntry{Handset: fmt.Sprint("crew-", index), Instance: 1, Request: 1})
	}
	raiseRequestAlarms(server, requests)
	for _, raised := range server.Node.Alarms.ListAlarms(false) {
		server.Call(func() {
			action := &wire.AlarmAction{
				Handset: raised.Handset, Id: raised.ID, Sequence: raised.Sequence, IsAcknowledgement: true, IsResolution: true,
			}
			server.Node.Alarms.ApplyAction(dispatcher, action, func(_ alarm.Info, err error) { require.NoError(t, err) })
		})
	}
	s.RunFor(5 * time.Second)
	require.Zero(t, server.Node.Alarms.Stats().OpenCount+server.Node.Alarms.Stats().UnresolvedCount)
	return requests
}

func raiseRequestAlarms(server *sim.Server, requests []*wire.FloorEntry) {
	server.Call(func() {
		for _, request := range requests {
			server.Node.Alarms.RaiseForRequest(grouptest.GroupID, request)
		}
	})
}

// restartAfter advances the wall clocks by duration, restarts all servers, and runs them until they have swept their alarms.
func restartAfter(s *grouptest.Simulation, duration time.Duration) {
	for _, server := range s.Servers {
		server.StepWallClock(duration)
	}
	s.InjectServerFault(workload.ActionKill, s.Servers...).End()
	s.RunFor(70 * time.Second)
}

func TestServerThatWasDownGetsTheAlarmsThatWereResolvedLongAgo(t *testing.T) {
	const alarmCount = 600 // More than one page.
	s := grouptest.Start(t, grouptest.Config{})
	outage := s.InjectServerFault(workload.ActionKill, s.Servers[2])
	resolveRequestAlarms(t, s, s.Servers[0], alarmCount)
	for _, server := range s.Servers {
		server.StepWallClock(2 * clock.Day)
	}
	s.RunFor(30 * time.Second)
	outage.End()
	waitForServers(s, func(server *sim.Server) bool { return len(server.Node.Alarms.ListAlarms(true)) == alarmCount })
}

func TestTombstonesOutliveTheReplacementOfEveryDisk(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	requests := resolveRequestAlarms(t, s, s.Servers[0], 600)
	restartAfter(s, 8*clock.Day)
	require.Zero(t, len(s.Servers[0].Node.Alarms.ListAlarms(true)))
	for _, server := range s.Servers {
		s.InjectServerFault(workload.ActionWipe, server).End()
		s.RunFor(10 * time.Second)
	}
	s.InjectServerFault(workload.ActionKill, s.Servers...).End()
	raiseRequestAlarms(s.Servers[0], requests)
	require.Zero(t, s.Servers[0].Node.Alarms.Stats().OpenCount)
}

func TestDrainHandsOverTheTombstones(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{ServerCount: 4})
	resolveRequestAlarms(t, s, s.Servers[0], 300)
	restartAfter(s, 8*clock.Day)
	server := s.Servers[0]
	server.Call(func() { require.NoError(t, server.Node.Drain.BeginDrain()) })
	require.Equal(t, 300, server.Node.Alarms.CountUncopied())
	s.RequireWithin(10*time.Second, func() bool { return server.Node.Alarms.CountUncopied() == 0 })
}

func TestAlarmsDoNotExpireByAStepOfTheWallClocks(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	resolveRequestAlarms(t, s, s.Servers[0], 1)
	s.RunFor(130 * time.Second)
	for _, server := range s.Servers {
		server.StepWallClock(8 * clock.Day)
	}
	s.RunFor(2 * time.Minute)
	require.Len(t, s.Servers[0].Node.Alarms.ListAlarms(true), 1)
}

func TestUnresolvedAlarmsAreCounted(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{})
	key, sequence := storeAlarm(s)
	for expectedCount, action := range []*wire.AlarmAction{{IsAcknowledgement: true, NeedsResolution: true}, {IsResolution: true}} {
		require.Equal(t, expectedCount, s.Servers[0].Node.Alarms.Stats().UnresolvedCount)
		action.Handset, action.Id, action.Sequence = key.Handset, key.ID, sequence
		_, err := grouptest.Call(s, s.Servers[0], func(done func(alarm.Info, error)) {
			s.Servers[0].Node.Alarms.ApplyAction(dispatcher, action, done)
		})
		require.NoError(t, err)
	}
	require.Zero(t, s.Servers[0].Node.Alarms.Stats().UnresolvedCount)
}

func TestWipedHubsGetTheTombstonesFromTheirSubscribers(t *testing.T) {
	s := grouptest.Start(t, grouptest.Config{ServerCount: 9})
	requests := resolveRequestAlarms(t, s, s.Servers[0], 10)
	restartAfter(s, 8*clock.Day)
	hubs := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return !server.Node.Alarms.Stats().IsHub })
	s.InjectServerFault(workload.ActionWipe, hubs...).End()
	s.RunFor(30 * time.Second)
	for _, hub := range hubs {
		raiseRequestAlarms(hub, requests)
		require.Zero(t, hub.Node.Alarms.Stats().OpenCount, hub.Name())
	}
}

func TestReadyServerHasStoredTheResolvedAlarms(t *testing.T) {
	const alarmCount = 600
	s := grouptest.Start(t, grouptest.Config{})
	resolveRequestAlarms(t, s, s.Servers[0], alarmCount)
	restartAfter(s, 3*clock.Day)
	for _, server := range s.Servers {
		s.InjectServerFault(workload.ActionWipe, server).End()
		s.RequireWithin(time.Minute, func() bool { return server.Node.Status.CheckReadiness() == nil })
		alarms := server.Node.Alarms.ListAlarms(true)
		require.Equal(t, alarmCount, len(alarms), server.Name())
		for _, listed := range alarms {
			require.Equal(t, listed.Sequence, server.Node.Alarms.GetStoredSequence(alarm.Key{Handset: listed.Handset, ID: listed.ID}))
		}
	}
}
