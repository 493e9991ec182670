package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestSpeechOfAShortOutageSurvivesACrashOfItsHandset(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(time.Second)
	outage := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	f.RunFor(650 * time.Millisecond)
	outage.End()
	f.RunFor(3 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, talker).EndAfter(time.Second)
	require.NotNil(t, talker.SavedBursts)
	f.requireWithin(time.Minute, func() bool {
		return len(f.listEvents(talker, handset.EventBurstStored, press.Token))+
			len(f.listEvents(talker, handset.EventBurstNotStored, press.Token)) > 0
	})
	fetched, err := f.fetch(f.Servers[0], press.Token)
	require.NoError(t, err)
	require.Greater(t, len(fetched.Frames), 150)
	for sequence, frame := range fetched.Frames {
		require.NotEmpty(t, frame, "frame %d", sequence)
	}
}
