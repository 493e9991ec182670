package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/cluster/directory"
)

func TestImportPreservesEveryFieldOfAnUnresolvedAlarm(t *testing.T) {
	f := startSmallGroup(t)
	server := f.Servers[0]
	for index := range 2 { // The second device revokes the first.
		outcomes, _ := awaitCall(f, server.Call, func(done func([]directory.Outcome, error)) {
			change := directory.HandsetChange{Name: "dana", Role: "dispatcher", IssueCode: true}
			server.Node.Directory.ChangeHandsets("test", []directory.HandsetChange{change},
				func(outcomes []directory.Outcome) { done(outcomes, nil) })
		})
		_, err := awaitCall(f, server.Call, func(done func(directory.Approval, error)) {
			server.Node.Directory.RedeemCode(outcomes[0].EnrollmentCode, fmt.Append(nil, "key", index), done)
		})
		require.NoError(t, err)
		f.RunFor(time.Minute)
	}
	getTime := func(age time.Duration) time.Time { return f.WallClock().Add(-age).Truncate(time.Millisecond).UTC() }
	owned := alarm.Info{
		Handset: "truck-9", ID: "1", Sequence: 3, PressCount: 2, Group: "north",
		RaisedAt: getTime(9 * time.Second), ReceivedAt: getTime(8 * time.Second),
		Location: &alarm.Location{Latitude: 1, Longitude: 2, AccuracyMeters: 3, MeasuredAt: getTime(7 * time.Second)},
		State:    alarm.StateAcknowledged, IsWithdrawn: true, IsWithdrawalStored: true,
		AcknowledgedBy: "dana", AcknowledgedAt: getTime(6 * time.Second), NeedsResolution: true,
		Notes: []alarm.Note{{Dispatcher: "dana", ID: "1", Time: getTime(5 * time.Second), Text: "Ambulance called"}},
	}
	for field, value := range reflect.ValueOf(owned).Fields() {
		// A backup has no resolved alarm, and the importing servers confirm their own copies.
		isOmitted := slices.Contains([]string{"ResolvedBy", "ResolvedAt", "IsUnconfirmed"}, field.Name)
		require.Equal(t, isOmitted, value.IsZero(), "the test must set the field %s", field.Name)
	}
	shown := owned
	shown.ID, shown.State, shown.NeedsResolution = "2", alarm.StateShown, false
	shown.AcknowledgedBy, shown.AcknowledgedAt = "", time.Time{}

	_, err := awaitCall(f, server.Call, func(done func(bool, error)) {
		server.Node.Alarms.ImportAlarms([]alarm.Info{owned, shown}, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	f.RunFor(5 * time.Second)
	for _, expected := range []alarm.Info{owned, shown} {
		for _, server := range f.Servers {
			require.Equal(t, expected, alarm.Describe(server.Node.Alarms.FindRecord(getAlarmKey(expected))))
		}
	}
}
