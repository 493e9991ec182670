package scenario

import (
	"fmt"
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
	f.requireWholeBurstAfterCrash(talker, press)
}

func TestSpeechBeforeAServerRestartSurvivesACrashOfItsHandset(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			press := f.startTalking(f.members[0])
			f.RunFor(3 * time.Second)
			require.Nil(t, f.members[0].SavedBursts)
			for offset := range f.Servers {
				restart := f.InjectServerFault(sim.ActionRestart, f.Servers[(index+offset)%len(f.Servers)])
				f.RunFor(3 * time.Second)
				restart.End()
				f.RunFor(5 * time.Second)
			}
			if f.members[0].SavedBursts != nil {
				f.requireWholeBurstAfterCrash(f.members[0], press)
				return
			}
			// The handset has seen no gap, so the servers must have every frame.
			f.InjectHandsetFault(workload.ActionKill, f.members[0])
			f.RunFor(time.Minute)
			f.requireBurstWithoutGap(press)
		})
	}
}

func (f *recordingFixture) requireWholeBurstAfterCrash(talker *sim.Handset, press *sim.Press) {
	t := f.t
	f.InjectHandsetFault(workload.ActionKill, talker).EndAfter(time.Second)
	require.NotNil(t, talker.SavedBursts)
	f.requireWithin(time.Minute, func() bool {
		return len(f.listEvents(talker, handset.EventBurstStored, press.Token))+
			len(f.listEvents(talker, handset.EventBurstNotStored, press.Token)) > 0
	})
	f.requireBurstWithoutGap(press)
}

func (f *recordingFixture) requireBurstWithoutGap(press *sim.Press) {
	t := f.t
	fetched, err := f.fetch(f.Servers[0], press.Token)
	require.NoError(t, err)
	require.Greater(t, len(fetched.Frames), 150)
	for sequence, frame := range fetched.Frames {
		require.NotEmpty(t, frame, "frame %d", sequence)
	}
}
