package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestReportOnAnEarlierBurstIsKeptAfterRecordingIsTurnedOff(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.storeBurst(f.members[0])
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Retention: new(directory.RetentionOff)})
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.RunFor(time.Minute)
	delivery := f.fetchDelivery(press.Token, listener.Name())
	knownissue.ExpectFailure(t, "stores-7", func(t knownissue.T) {
		require.Equal(t, recording.OutcomeOffline, delivery.Outcome)
	})
}
