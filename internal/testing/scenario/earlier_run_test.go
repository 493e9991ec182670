package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestCalleeGetsOneNoticeOfACallFromBeforeItsStart(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionDrain, workload.ActionKill} {
		for _, delay := range []time.Duration{3 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(action, " until ", delay, " after the call"), func(t *testing.T) {
				f := startCallFixture(t, sim.Config{ServerCount: 3})
				caller, callee := f.members[0], f.members[1]
				played := f.storeCallBurst(caller, callee)
				f.RunFor(time.Second)
				absence := f.InjectHandsetFault(action, callee)
				f.RunFor(5 * time.Second)
				missed := f.storeCallBurst(caller, callee)
				f.RunFor(delay)

				// A run without coverage learns of no call.
				outage := f.InjectHandsetFault(sim.ActionDisconnect, callee)
				absence.End()
				f.RunFor(2 * time.Second)
				absence = f.InjectHandsetFault(workload.ActionKill, callee)
				outage.End()
				for range 2 {
					absence.End()
					f.RunFor(time.Minute)
					require.Len(t, f.listEvents(callee, handset.EventBurstMissed, missed.Token), 1)
					require.Empty(t, f.listEvents(callee, handset.EventBurstMissed, played.Token))
					absence = f.InjectHandsetFault(action, callee)
					f.RunFor(5 * time.Second)
				}
			})
		}
	}
}

// The empty disk of the group's only server has the effect of a restore: the controller forgets the message's ID.
func TestVoiceMessageIsStoredOnceIfItsHandsetCrashesWhileItSavesTheTicket(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, talker := f.observeGroup(f.fallback), f.crews[0]
	talker.Core.Recordings().SetUploadSaveQueue(func() bool { return true })
	recordings.speakMessage(talker, handset.PriorityNormal, 50)
	unsent := talker.SavedBursts
	f.RunFor(900 * time.Millisecond)
	require.NotEqual(t, unsent, talker.SavedBursts, "the ticket has arrived")
	crash := f.InjectHandsetFault(workload.ActionKill, talker)
	f.RunFor(10 * time.Second)
	f.InjectServerFault(workload.ActionWipe, f.Servers[0]).End()
	talker.SavedBursts = unsent
	crash.End()
	recordings.waitUntilSent(time.Minute, talker)
	page, err := recordings.search(query.Request{Group: f.fallback.Name})
	require.NoError(t, err)
	require.Len(t, page.Recordings, 1)
}

func TestVoiceMessageIsSentWhileItsTicketCannotBeSaved(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.members[0].Core.Recordings().SetUploadSaveQueue(func() bool { return true })
	f.speakMessage(f.members[0], handset.PriorityNormal, 50)
	f.waitUntilSent(5*time.Second, f.members[0])
}
