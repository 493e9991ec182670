package alarmclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// senderFixture has a Sender, and a server that answers each report unless answer is nil.
type senderFixture struct {
	*fixture
	sender      *Sender
	saved       []byte
	states      []alarm.State
	reportCount int
	answer      func(report *wire.AlarmRecord) *wire.AlarmStatus
}

func newSenderFixture(t *testing.T) *senderFixture {
	f := &senderFixture{fixture: newFixture(t)}
	handleReport := func(session *transport.Session, report *wire.AlarmRecord) {
		if f.reportCount++; f.answer != nil {
			report.Handset = session.Peer().Name
			session.SendProto(wire.KindAlarmStatus, f.answer(report))
		}
	}
	transport.HandleProto(f.server, wire.KindAlarmReport, transport.FromHandsets, handleReport)
	require.NoError(t, f.startSender())
	return f
}

func (f *senderFixture) startSender() (err error) {
	f.sender, err = NewSender(f.env, f.endpoint, f.pool, f.exchanges, SenderConfig{
		Handset: testHandsetName, Saved: f.saved, Save: func(state []byte) { f.saved = state },
		OnChange: func(info alarm.Info) { f.states = append(f.states, info.State) },
	})
	return err
}

func (f *senderFixture) restartHandset() error {
	f.bootHandset()
	return f.startSender()
}

func confirmStored(report *wire.AlarmRecord) *wire.AlarmStatus {
	return &wire.AlarmStatus{Record: report, IsStored: true}
}

// acknowledgeUpTo returns the answer of a server on which the presses up to sequence are acknowledged.
func acknowledgeUpTo(sequence uint64) func(*wire.AlarmRecord) *wire.AlarmStatus {
	return func(report *wire.AlarmRecord) *wire.AlarmStatus {
		report.Acknowledgements = []*wire.AlarmAcknowledgement{{Dispatcher: "desk", Sequence: sequence, TimeMs: 1}}
		return confirmStored(report)
	}
}

func TestAlarmIsRepeatedUntilItIsAcknowledged(t *testing.T) {
	f := newSenderFixture(t)
	f.sender.RaiseAlarm("north")
	f.RunFor(10 * time.Second)
	assert.True(t, f.sender.IsSending())
	assert.GreaterOrEqual(t, f.reportCount, 10, "an unconfirmed alarm is repeated at least once per second")

	f.answer = confirmStored
	f.RunFor(2 * time.Second)
	assert.False(t, f.sender.IsSending())

	f.answer = acknowledgeUpTo(1)
	f.RunFor(10 * time.Second)
	assert.Equal(t, []alarm.State{alarm.StateNotSent, alarm.StateStored, alarm.StateAcknowledged}, f.states)

	f.reportCount = 0
	f.RunFor(time.Minute)
	assert.Zero(t, f.reportCount, "a report would raise the alarm again")
}

func TestAnswerWithoutAWriteDoesNotConfirmAnAlarm(t *testing.T) {
	f := newSenderFixture(t)
	f.answer = func(report *wire.AlarmRecord) *wire.AlarmStatus { return &wire.AlarmStatus{Record: report} }
	f.sender.RaiseAlarm("north")
	f.RunFor(2 * time.Second)
	assert.Positive(t, f.reportCount)
	assert.Equal(t, []alarm.State{alarm.StateNotSent}, f.states)
}

func TestAcknowledgementDoesNotCoverALaterPress(t *testing.T) {
	f := newSenderFixture(t)
	first, second := f.sender.RaiseAlarm("north"), f.sender.RaiseAlarm("north")
	assert.Equal(t, first.ID, second.ID)
	assert.Equal(t, 2, second.PressCount)

	f.answer = acknowledgeUpTo(first.Sequence)
	f.RunFor(2 * time.Second)
	assert.Equal(t, alarm.StateStored, f.sender.ListAlarms()[0].State)
}

func TestOpenAlarmSurvivesARestart(t *testing.T) {
	f := newSenderFixture(t)
	raised := f.sender.RaiseAlarm("north")
	require.NoError(t, f.restartHandset())
	f.answer = confirmStored
	f.RunFor(2 * time.Second)
	restored := f.sender.ListAlarms()
	require.Len(t, restored, 1)
	assert.Equal(t, raised.ID, restored[0].ID)
	assert.Equal(t, alarm.StateStored, restored[0].State)

	later := f.sender.RaiseAlarm("north")
	assert.NotEqual(t, raised.ID, later.ID, "the saved state may be an old copy")
	assert.Greater(t, later.Sequence, raised.Sequence)
}

func TestAcknowledgedAlarmIsNotRepeatedAfterARestart(t *testing.T) {
	f := newSenderFixture(t)
	f.answer = acknowledgeUpTo(f.sender.RaiseAlarm("north").Sequence)
	f.RunFor(2 * time.Second)
	require.NoError(t, f.restartHandset())
	assert.Empty(t, f.sender.ListAlarms())
}

func TestRecentlyAcknowledgedAlarmCanBeWithdrawnAfterARestart(t *testing.T) {
	f := newSenderFixture(t)
	raised := f.sender.RaiseAlarm("north")
	f.answer = func(report *wire.AlarmRecord) *wire.AlarmStatus {
		status := acknowledgeUpTo(raised.Sequence)(report)
		status.Record.Acknowledgements[0].TimeMs = f.WallClock().UnixMilli()
		return status
	}
	f.RunFor(2 * time.Second)
	f.reportCount, f.states = 0, nil
	require.NoError(t, f.restartHandset())
	f.RunFor(time.Minute)
	assert.Zero(t, f.reportCount)
	assert.Empty(t, f.states)

	f.sender.WithdrawAlarms()
	f.RunFor(2 * time.Second)
	require.Len(t, f.sender.ListAlarms(), 1)
	assert.True(t, f.sender.ListAlarms()[0].IsWithdrawalStored)
	assert.NotEqual(t, raised.ID, f.sender.RaiseAlarm("north").ID)
}

func TestDamagedStateDoesNotPreventANewAlarm(t *testing.T) {
	f := newSenderFixture(t)
	f.saved, f.answer = []byte("damaged"), confirmStored
	require.ErrorContains(t, f.restartHandset(), "damaged")
	f.sender.RaiseAlarm("north")
	f.RunFor(2 * time.Second)
	assert.Equal(t, []alarm.State{alarm.StateNotSent, alarm.StateStored}, f.states)
}

func TestWithdrawalIsRepeatedUntilItIsStored(t *testing.T) {
	f := newSenderFixture(t)
	f.answer = confirmStored
	f.sender.RaiseAlarm("north")
	f.RunFor(2 * time.Second)

	f.answer = nil
	f.sender.WithdrawAlarms()
	f.RunFor(2 * time.Second)
	assert.True(t, f.sender.IsSending())

	f.answer = confirmStored
	f.RunFor(2 * time.Second)
	assert.True(t, f.sender.ListAlarms()[0].IsWithdrawalStored)
}
