package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// spokenMessage is what a test has passed to a handset.
type spokenMessage struct {
	talker     *sim.Handset
	frames     [][]byte
	capturedAt time.Time
}

// speakMessage captures a voice message at once. Its frames differ from those of every other.
func (f *recordingFixture) speakMessage(talker *sim.Handset, priority handset.Priority, frameCount int) spokenMessage {
	spoken := spokenMessage{talker: talker, capturedAt: f.WallClock()}
	talker.Call(func() {
		id, err := talker.Core.StartVoiceMessage(f.group.Name, priority)
		require.NoError(f.t, err)
		for sequence := range frameCount {
			spoken.frames = append(spoken.frames, fmt.Appendf(nil, "frame %4d of the voice message with the ID %20d", sequence, id))
			require.NoError(f.t, talker.Core.AddVoiceMessageFrame(spoken.frames[sequence]))
		}
		talker.Core.Recordings().FinishVoiceMessage()
	})
	return spoken
}

func countWaitingMessages(talker *sim.Handset) int {
	return len(talker.Core.Recordings().ListVoiceMessages())
}

func (f *recordingFixture) waitUntilSent(timeout time.Duration, talkers ...*sim.Handset) {
	f.t.Helper()
	f.requireWithin(timeout, func() bool {
		return !slices.ContainsFunc(talkers, func(talker *sim.Handset) bool { return countWaitingMessages(talker) > 0 })
	})
}

func (f *recordingFixture) listEventsOfType(source *sim.Handset, eventType handset.EventType) []handset.Event {
	return slices.DeleteFunc(slices.Clone(f.events[source]), func(event handset.Event) bool { return event.Type != eventType })
}

// requireDelivered requires that the group's voice messages are exactly spoken, in each talker's order, and that each of
// listeners is told once of each. It returns their tokens.
func (f *recordingFixture) requireDelivered(spoken []spokenMessage, listeners ...*sim.Handset) (tokens []uint64) {
	f.t.Helper()
	page, err := f.search(query.Request{Group: f.group.Name, Limit: query.MaxSearchLimit})
	require.NoError(f.t, err)
	stored := slices.DeleteFunc(page.Recordings, func(entry query.Entry) bool { return entry.CapturedAt.IsZero() })
	require.Len(f.t, stored, len(spoken))
	slices.SortFunc(stored, func(a, b query.Entry) int { return int(a.Token - b.Token) })
	for _, message := range spoken {
		index := slices.IndexFunc(stored, func(entry query.Entry) bool { return entry.Talker == message.talker.Name() })
		entry := stored[index]
		stored, tokens = slices.Delete(stored, index, index+1), append(tokens, entry.Token)
		require.WithinDuration(f.t, message.capturedAt, entry.CapturedAt, 2*time.Second)
		frames, err := f.download(listeners[0], entry.Token)
		require.NoError(f.t, err)
		require.Equal(f.t, message.frames, frames)
		for _, listener := range listeners {
			listComplete := func() []handset.Event {
				return slices.DeleteFunc(f.listEvents(listener, handset.EventBurstMissed, entry.Token),
					func(event handset.Event) bool { return !event.Recording.IsComplete() })
			}
			f.requireWithin(30*time.Second, func() bool { return len(listComplete()) > 0 })
			require.Len(f.t, listComplete(), 1)
			require.EqualValues(f.t, recordingclient.ReasonVoiceMessage, listComplete()[0].Reason)
			require.Equal(f.t, entry.CapturedAt, listComplete()[0].Recording.GetCaptureTime())
			require.Empty(f.t, f.listEvents(listener, handset.EventBurstStarted, entry.Token))
		}
	}
	return tokens
}

func TestVoiceMessagesSurviveADeadZoneACrashAndAHandoff(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener, absent := f.members[0], f.members[1], f.members[2]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	absence := f.InjectHandsetFault(sim.ActionDisconnect, absent)
	var spoken []spokenMessage
	for _, frameCount := range []int{wire.MaxVoiceMessageFrames, 1, 150} {
		spoken = append(spoken, f.speakMessage(talker, handset.PriorityNormal, frameCount))
		f.RunFor(10 * time.Second)
	}
	f.InjectHandsetFault(workload.ActionKill, talker).EndAfter(time.Second)
	f.moveRange()
	deadZone.End()
	f.waitUntilSent(time.Minute, talker)
	absence.End()
	tokens := f.requireDelivered(spoken, listener, absent)
	require.Len(t, f.listEventsOfType(talker, handset.EventVoiceMessageStored), len(spoken))
	require.Greater(t, f.storeBurst(listener).Token, tokens[2])

	listener.Call(func() { listener.Core.Recordings().ReportReplayed(f.group.Name, tokens[2]) })
	f.RunFor(30 * time.Second)
	require.Equal(t, receipt.OutcomeReplayed, f.fetchDelivery(tokens[2], listener.Name()).Outcome)
	require.Equal(t, receipt.OutcomeNotReplayed, f.fetchDelivery(tokens[2], absent.Name()).Outcome)
	newcomer := f.AddHandset(sim.HandsetConfig{Name: "newcomer"})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("newcomer")})
	_, err := f.download(newcomer, tokens[2])
	require.ErrorIs(t, err, recordingclient.ErrNotEntitled)
	f.requirePromises()
}

func TestVoiceMessageNeitherWaitsForAHoldNorDisturbsIt(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	hold := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 8 * time.Second})
	f.requireWithin(time.Second, hold.IsGranted)
	queued := f.enqueuePress(f.members[1])
	spoken := f.speakMessage(f.members[2], handset.PriorityEmergency, 100)
	f.waitUntilSent(3*time.Second, spoken.talker)
	tokens := f.requireDelivered([]spokenMessage{spoken}, f.members[3], f.members[0])
	require.False(t, hold.IsEnded())
	f.requireWithin(10*time.Second, queued.IsEnded)
	require.Equal(t, []uint64{hold.Token + 1, hold.Token + 2}, []uint64{tokens[0], queued.Token})
	f.RunFor(30 * time.Second)
	require.Len(t, f.listEventsOfType(f.members[3], handset.EventBurstMissed), 1)
	require.Equal(t, receipt.OutcomeLive, f.fetchDelivery(hold.Token, f.members[3].Name()).Outcome)
	f.requireEveryFrame()
}

// The handset's store has none of the changes that followed the capture, so only the controller knows the tokens.
func TestVoiceMessageIsNotRepeatedAfterACrashThatLosesItsTicket(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	spoken := []spokenMessage{f.speakMessage(talker, handset.PriorityNormal, 50), f.speakMessage(talker, handset.PriorityNormal, 60)}
	unsent := talker.SavedBursts
	f.waitUntilSent(5*time.Second, talker)
	crash := f.InjectHandsetFault(workload.ActionKill, talker)
	f.InjectServerFault(workload.ActionKill, f.Servers...).EndAfter(time.Second)
	talker.SavedBursts = unsent
	crash.End()
	require.Equal(t, 2, countWaitingMessages(talker))
	f.waitUntilSent(time.Minute, talker)
	f.requireDelivered(spoken, f.members[1])
}

func TestVoiceMessagesArriveOnceThroughRandomCrashes(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		f := startRecordedGroup(t, sim.Config{Seed: seed, ServerCount: 6})
		random, talkers := rand.New(rand.NewPCG(seed, 0)), f.members[:2]
		var spoken []spokenMessage
		for range 6 {
			for _, talker := range []*sim.Handset{talkers[0], talkers[1], talkers[0]} {
				spoken = append(spoken, f.speakMessage(talker, handset.PriorityNormal, 1+random.IntN(500)))
			}
			f.members[2].PressButton(f.group, sim.PressConfig{Duration: time.Second})
			replicas := f.ListReplicas(f.group)
			f.RunFor(time.Duration(random.IntN(700)) * time.Millisecond)
			f.InjectServerFault(workload.ActionKill, replicas[:1+random.IntN(2)]...).EndAfter(2 * time.Second)
			f.RunFor(time.Duration(random.IntN(700)) * time.Millisecond)
			f.InjectHandsetFault(workload.ActionKill, talkers[random.IntN(2)]).EndAfter(time.Second)
			f.RunFor(12 * time.Second)
		}
		f.waitUntilSent(time.Minute, talkers...)
		f.requireDelivered(spoken, f.members[2:]...)
		f.requirePromises()
	})
}

func TestVoiceMessageNeedsThePermissionAtItsUpload(t *testing.T) {
	const talkerName = "talker"
	for reason, change := range map[handset.Reason]directory.GroupChange{
		handset.ReasonNotMember:   {RemovedMembers: []string{talkerName}},
		handset.ReasonReceiveOnly: {Members: []directory.MemberSpec{{Name: talkerName, ReceiveOnly: true}}},
		"recording_off":           {Retention: new(directory.RetentionOff)},
	} {
		t.Run(string(reason), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker := f.AddHandset(sim.HandsetConfig{Name: talkerName})
			f.observe(talker)
			f.changeGroup(directory.GroupChange{Members: directory.NewMembers(talkerName)})
			deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
			spoken := f.speakMessage(talker, handset.PriorityEmergency, 50)
			f.changeGroup(change)
			deadZone.End()
			f.requireWithin(time.Minute, func() bool { return len(f.listEventsOfType(talker, handset.EventVoiceMessageRefused)) > 0 })
			refusal := f.listEventsOfType(talker, handset.EventVoiceMessageRefused)[0]
			require.Equal(t, reason, refusal.Reason)
			require.Equal(t, spoken.frames, refusal.VoiceMessage.Frames)
			require.Zero(t, countWaitingMessages(talker))
			f.requireDelivered(nil)
		})
	}
}

func TestVoiceMessageIsShedBeforeAPressUnlessAnEmergencyFollowsIt(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	ordinary, urgent := f.members[0], f.members[1]
	hold := f.startTalking(f.members[2])
	setNominalRates := func(computeRate func(*sim.Server) float64) {
		for _, server := range f.Servers {
			server.NominalDatagramRate = computeRate(server)
		}
		f.RunFor(4 * time.Second) // The estimates are medians of 3.25 s.
	}
	const idleRate = 100_000
	setNominalRates(func(*sim.Server) float64 { return idleRate })
	setNominalRates(func(server *sim.Server) float64 { return idleRate * server.Node.Admission.Stats().Load / 0.72 })
	f.enqueuePress(f.members[3]).ReleaseButton()
	spoken := []spokenMessage{f.speakMessage(ordinary, handset.PriorityHigh, 5), f.speakMessage(urgent, handset.PriorityNormal, 5)}
	f.RunFor(15 * time.Second)
	require.Equal(t, 1, countWaitingMessages(urgent))
	spoken = append(spoken, f.speakMessage(urgent, handset.PriorityEmergency, 5))
	f.waitUntilSent(15*time.Second, urgent)
	require.Equal(t, 1, countWaitingMessages(ordinary))
	hold.ReleaseButton()
	setNominalRates(func(*sim.Server) float64 { return idleRate })
	f.waitUntilSent(15*time.Second, ordinary)
	f.requireDelivered(spoken, f.members[4])
}
