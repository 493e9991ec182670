package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// speakRedirectedMessage captures a voice message for the fallback group, which replaces the fixture's own.
func (f *fallbackFixture) speakRedirectedMessage(talker *sim.Handset) spokenMessage {
	spoken := spokenMessage{talker: talker, capturedAt: f.WallClock(), frames: [][]byte{[]byte("line down")}}
	talker.Call(func() {
		_, err := talker.Core.StartRedirectedVoiceMessage(f.fallback.Name, f.group.Name, handset.PriorityNormal)
		require.NoError(f.t, err)
		require.NoError(f.t, talker.Core.AddVoiceMessageFrame(spoken.frames[0]))
		talker.Core.Recordings().FinishVoiceMessage()
	})
	return spoken
}

func TestFallbackMessageThatIsSentAfterTheCutReachesTheOwnGroupInOrder(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, talker, cut := f.observeGroup(f.group), f.crews[0], f.cutOffSite()
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	spoken := []spokenMessage{
		recordings.speakMessage(talker, handset.PriorityNormal, 20), f.speakRedirectedMessage(talker),
		recordings.speakMessage(talker, handset.PriorityNormal, 30),
	}
	f.RunFor(time.Second)
	f.InjectHandsetFault(workload.ActionKill, talker).End()
	cut.End()
	f.RunFor(25 * time.Second)
	deadZone.End()
	recordings.waitUntilSent(time.Minute, talker)
	f.RunFor(10 * time.Second)
	recordings.requireDelivered(spoken, f.members[1:]...)
}

func TestFallbackMessageThatIsSentDuringTheCutStaysInTheFallbackGroup(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, talker, cut := f.observeGroup(f.fallback), f.crews[0], f.cutOffSite()
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	spoken := f.speakRedirectedMessage(talker)
	f.RunFor(20 * time.Second)
	require.False(t, isInFallback(talker))
	deadZone.End()
	f.RunFor(20 * time.Second)
	cut.End()
	recordings.waitUntilSent(time.Minute, talker)
	f.RunFor(10 * time.Second)
	recordings.requireDelivered([]spokenMessage{spoken}, f.crews[1:]...)
}

func TestMessageForAFallbackGroupThatReplacesNoGroupStaysInIt(t *testing.T) {
	for name, hadCut := range map[string]bool{"without a cut": false, "after a cut": true} {
		t.Run(name, func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
			recordings, talker := f.observeGroup(f.fallback), f.crews[0]
			if hadCut {
				f.cutOffSite().End()
			}
			f.RunFor(30 * time.Second)
			f.speakRedirectedMessage(talker)
			recordings.waitUntilSent(time.Minute, talker)
			stored := recordings.listEventsOfType(talker, handset.EventVoiceMessageStored)
			require.Len(t, stored, 1)
			require.Equal(t, f.fallback.Name, stored[0].Group)
		})
	}
}

func TestVoiceMessageWhoseTicketHasExpiredIsSentAgain(t *testing.T) {
	for name, isRestarted := range map[string]bool{"same run": false, "next run": true} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(time.Minute))})
			talker := f.members[0]
			spoken := f.speakMessage(talker, handset.PriorityNormal, 200)
			f.requireWithin(time.Second, func() bool {
				return slices.ContainsFunc(f.Servers, func(server *sim.Server) bool {
					return len(server.Node.Controller.GetFloor(wire.GroupID(f.group.Name)).GetVoiceMessages()) > 0
				})
			})
			deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
			f.RunFor(70 * time.Second)
			if isRestarted {
				f.InjectHandsetFault(workload.ActionKill, talker).End()
			}
			deadZone.End()
			f.waitUntilSent(time.Minute, talker)
			require.Empty(t, f.listEventsOfType(talker, handset.EventVoiceMessageRefused))
			f.requireDelivered([]spokenMessage{spoken}, f.members[1])
		})
	}
}

func TestVoiceMessageReachesNoLaterGroupOfItsName(t *testing.T) {
	for name, test := range map[string]struct{ isIncident, isCapturedLate, lacksProfile bool }{
		"incident":                           {isIncident: true},
		"incident, captured after its end":   {isIncident: true, isCapturedLate: true},
		"standing, captured after its end":   {isCapturedLate: true},
		"incident, captured without profile": {isIncident: true, lacksProfile: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := &recordingFixture{startConfiguredCluster(t, sim.Config{ServerCount: 3}), map[*sim.Handset][]handset.Event{}}
			f.createGroup(test.isIncident, f.AddHandsets(3, handset.RelayConfig{}))
			f.observe(f.members...)
			talker := f.members[0]
			deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
			if test.lacksProfile {
				f.InjectHandsetFault(workload.ActionKill, talker).End()
			}
			if !test.isCapturedLate {
				f.speakMessage(talker, handset.PriorityNormal, 50)
			}
			f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: test.isIncident})
			f.RunFor(2 * time.Second)
			require.NoError(t, f.StoreGroups(f.group))
			if f.RunFor(5 * time.Second); test.isCapturedLate {
				f.speakMessage(talker, handset.PriorityNormal, 50)
			}
			f.InjectHandsetFault(workload.ActionKill, talker).End()
			deadZone.End()
			f.waitUntilSent(time.Minute, talker)
			refused := f.listEventsOfType(talker, handset.EventVoiceMessageRefused)
			require.Len(t, refused, 1)
			require.Equal(t, handset.ReasonNoSuchGroup, refused[0].Reason)

			f.RunFor(5 * time.Second)
			spoken := f.speakMessage(talker, handset.PriorityNormal, 50)
			f.waitUntilSent(time.Minute, talker)
			f.requireDelivered([]spokenMessage{spoken}, f.members[1])
		})
	}
}
