package alarmclient

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

var testAlarmKey = alarm.Key{Handset: "ann", ID: "a1"}

// consoleFixture has a Console, and a server that reports itself as current and counts the actions.
type consoleFixture struct {
	*fixture
	console                  *Console
	serverSession            *transport.Session
	changeCount, actionCount int
}

func newConsoleFixture(t *testing.T) *consoleFixture {
	f := &consoleFixture{fixture: newFixture(t)}
	handleWatch := func(session *transport.Session, _ *wire.AlarmWatch) {
		f.serverSession = session
		session.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{IsCurrent: true})
	}
	countAction := func(*transport.Session, *wire.AlarmAction) { f.actionCount++ }
	transport.HandleProto(f.server, wire.KindAlarmWatch, transport.FromHandsets, handleWatch)
	transport.HandleProto(f.server, wire.KindAlarmAction, transport.FromHandsets, countAction)
	f.console = NewConsole(f.env, f.endpoint, f.pool, f.exchanges, func() { f.changeCount++ })
	f.RunFor(time.Second)
	_, status := f.console.TakeChanges()
	require.Equal(t, WatchCurrent, status)
	f.changeCount = 0
	return f
}

// sendUpdate sends the alarm of testAlarmKey with its presses up to sequence.
func (f *consoleFixture) sendUpdate(sequence uint64, acknowledgements ...*wire.AlarmAcknowledgement) {
	f.serverSession.SendProto(wire.KindAlarmUpdate, &wire.AlarmUpdate{Records: []*wire.AlarmRecord{{
		Handset: testAlarmKey.Handset, Id: testAlarmKey.ID, Acknowledgements: acknowledgements,
		Press: &wire.AlarmPress{Sequence: sequence, Count: uint32(sequence)},
	}}})
	f.RunFor(100 * time.Millisecond)
}

func TestConsoleCombinesChangesAndIgnoresAnOlderUpdate(t *testing.T) {
	f := newConsoleFixture(t)
	f.sendUpdate(1)
	f.sendUpdate(2)
	alarms, _ := f.console.TakeChanges()
	require.Len(t, alarms, 1)
	assert.EqualValues(t, 2, alarms[0].Sequence)

	f.sendUpdate(1)
	alarms, _ = f.console.TakeChanges()
	assert.Empty(t, alarms)
	assert.Equal(t, 1, f.changeCount)
}

func TestConsoleRefusesToAcknowledgeAPressThatItLacks(t *testing.T) {
	f := newConsoleFixture(t)
	require.ErrorIs(t, f.console.Acknowledge(testAlarmKey, 1), ErrUnknownAlarm)
	f.sendUpdate(1)
	require.ErrorIs(t, f.console.Acknowledge(testAlarmKey, 2), ErrUnknownAlarm)
}

func TestAcknowledgementIsRepeatedUntilAServerReportsIt(t *testing.T) {
	f := newConsoleFixture(t)
	f.sendUpdate(1)
	require.NoError(t, f.console.Acknowledge(testAlarmKey, 1))
	f.RunFor(5 * time.Second)
	assert.Greater(t, f.actionCount, 2)
	assert.True(t, f.console.IsSending())

	f.sendUpdate(1, &wire.AlarmAcknowledgement{Dispatcher: testHandsetName, Sequence: 1, TimeMs: 1})
	f.actionCount = 0
	f.RunFor(5 * time.Second)
	assert.Zero(t, f.actionCount)
	assert.False(t, f.console.IsSending())
}

func TestConsoleIsNotCurrentWhileItsServerIsSilent(t *testing.T) {
	f := newConsoleFixture(t)
	f.serverHost.SetDisconnected(true)
	f.RunFor(staleTimeout + 2*refreshInterval)
	_, status := f.console.TakeChanges()
	assert.Equal(t, WatchConnecting, status)

	f.serverHost.SetDisconnected(false)
	f.RunFor(5 * time.Second)
	_, status = f.console.TakeChanges()
	assert.Equal(t, WatchCurrent, status)
}

func TestNewConsoleIsCurrentWithinOneSecondDespiteFourLostWatches(t *testing.T) {
	const lostCount = 4
	f, watchCount := newFixture(t), 0
	transport.HandleProto(f.server, wire.KindAlarmWatch, transport.FromHandsets, func(session *transport.Session, _ *wire.AlarmWatch) {
		if watchCount++; watchCount > lostCount {
			session.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{IsCurrent: true})
		}
	})
	console := NewConsole(f.env, f.endpoint, f.pool, f.exchanges, func() {})
	f.RunFor(time.Second)
	_, status := console.TakeChanges()
	assert.Equal(t, WatchCurrent, status)
}

func TestListsThatExceedTheLimitDoNotCauseARefreshEach(t *testing.T) {
	f, watchCount := newFixture(t), 0
	transport.HandleProto(f.server, wire.KindAlarmWatch, transport.FromHandsets, func(session *transport.Session, _ *wire.AlarmWatch) {
		if watchCount++; watchCount < 1000 {
			servers := []*wire.AlarmServer{{Id: wire.ServerID(strconv.Itoa(watchCount)).Bytes()}}
			session.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{IsCurrent: true, Alternates: servers, UnreachableServers: servers})
		}
	})
	NewConsole(f.env, f.endpoint, f.pool, f.exchanges, func() {})
	f.RunFor(5 * time.Second)
	assert.Less(t, watchCount, 2*maxWatchedHubCount)
}

func TestAcknowledgementWithoutAccessIsNotRepeatedAfterReadmission(t *testing.T) {
	for name, refuse := range map[string]func(*consoleFixture){
		"demoted": func(f *consoleFixture) {
			f.console.handleStatus(f.console.servers[0].session, &wire.AlarmWatchStatus{IsRefused: true})
		},
		"revoked": func(f *consoleFixture) {
			f.console.handleRejection(f.console.servers[0].session, errors.Join(transport.ErrRejectedByPeer, identity.ErrRevoked))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConsoleFixture(t)
			f.sendUpdate(1)
			require.NoError(t, f.console.Acknowledge(testAlarmKey, 1))
			refuse(f)
			assert.ErrorIs(t, f.console.Acknowledge(testAlarmKey, 1), errConsoleRefused)
			_, status := f.console.TakeChanges()
			assert.NotEqual(t, WatchCurrent, status)
			f.RunFor(5 * time.Second)
			assert.Zero(t, f.actionCount)

			require.NoError(t, f.console.Acknowledge(testAlarmKey, 1))
			f.RunFor(time.Second)
			assert.NotZero(t, f.actionCount)
		})
	}
}

func TestCheckOfAnAcknowledgementDuringAPartitionIsRepeated(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			f, checkCount := newConsoleFixture(t), 0
			transport.HandleProto(f.server, wire.KindAlarmCheck, transport.FromHandsets, func(*transport.Session, *wire.AlarmRecord) { checkCount++ })
			f.serverSession.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{
				IsCurrent: true, UnreachableServers: []*wire.AlarmServer{{Id: wire.ServerID("west").Bytes()}},
			})
			f.sendUpdate(1)
			f.sendUpdate(1, &wire.AlarmAcknowledgement{Dispatcher: "former", Sequence: 1, TimeMs: 1})
			f.serverHost.SetDisconnected(true)
			f.RunFor(outage)
			f.serverHost.SetDisconnected(false)
			f.RunFor(5 * time.Minute)
			assert.Equal(t, 6, checkCount)
		})
	}
}
