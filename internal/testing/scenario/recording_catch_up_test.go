package scenario

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestListenerLearnsOfEveryBurstInADeadZone(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6, CatchUp: true})
	listener := f.members[5]
	partlyHeard := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.RunFor(time.Second)
	partlyHeard.ReleaseButton()
	var unheard []*sim.Press
	for index := range 40 { // More than two pages.
		unheard = append(unheard, f.talk(f.members[index%3]))
	}
	deadZone.End()

	event := f.requireEvent(listener, handset.EventBurstMissed, partlyHeard.Token, 5*time.Second)
	assert.EqualValues(t, recordingclient.ReasonFramesLost, event.Reason)
	assert.InDelta(t, 40, event.PlayedFrameCount, 10)
	for _, press := range unheard[:len(unheard)-1] {
		event := f.requireEvent(listener, handset.EventBurstMissed, press.Token, 5*time.Second)
		assert.EqualValues(t, recordingclient.ReasonOffline, event.Reason)
		assert.Equal(t, press.FrameCount, event.FrameCount)
		assert.Len(t, f.listEvents(listener, handset.EventBurstMissed, press.Token), 1)
	}
	f.WaitForCatchUp(20 * time.Second)
	assert.Zero(t, f.requirePromises().UnrecoveredPairs)
}

func TestTalkerUploadsAfterItsLeaseAndLaterBursts(t *testing.T) {
	for name, memberCount := range map[string]int{"replicas": 6, "fan-out servers": 100} {
		t.Run(name, func(t *testing.T) {
			cluster := startConfiguredCluster(t, sim.Config{ServerCount: 9, CatchUp: true})
			f := &recordingFixture{cluster, map[*sim.Handset][]handset.Event{}}
			f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
			talker, listener := f.members[0], f.members[1]
			f.observe(talker, listener)
			press := f.startTalking(talker)
			f.RunFor(time.Second)
			deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
			f.requireWithin(5*time.Second, press.IsEnded)
			require.Equal(t, handset.ReasonLeaseExpired, press.Reason)
			f.RunFor(2 * time.Second)
			for range 10 { // The replicas' memory has only the latest grants.
				f.talk(f.members[2])
			}
			f.flushCaches()
			deadZone.End()

			f.requireEvent(talker, handset.EventBurstStored, press.Token, 6*time.Second)
			assert.True(t, f.isInTwoSites(press))
			event := f.requireEvent(listener, handset.EventBurstMissed, press.Token, time.Second)
			assert.Equal(t, press.FrameCount, event.FrameCount)
			f.WaitForCatchUp(20 * time.Second)
			assert.Zero(t, f.requirePromises().UnrecoveredPairs)
		})
	}
}

func TestServersKeepWhatADestroyedTalkerSent(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	listener := f.members[1]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, f.members[0])
	f.RunFor(10 * time.Second)
	f.flushCaches()
	deadZone.End()

	event := f.requireEvent(listener, handset.EventBurstMissed, press.Token, 10*time.Second)
	assert.False(t, event.Recording.IsComplete())
	frames, err := f.download(listener, press.Token)
	require.NoError(t, err)
	assert.InDelta(t, press.FrameCount, len(frames), 8)
	assert.True(t, listener.VerifyRecording(f.group.Name, press.Token, frames))
}

func TestBurstIsWholeAfterItsReplicaFails(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(2 * time.Second)
	replicas := f.ListReplicas(f.group)
	nearestIndex := slices.IndexFunc(replicas, func(replica *sim.Server) bool { return replica.Site() == talker.Site() })
	f.InjectServerFault(workload.ActionKill, replicas[nearestIndex])
	f.RunFor(2 * time.Second)
	press.ReleaseButton()
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 2*time.Second)
	f.requireDownload(f.members[1], press)
}

func TestRestartedHandsetAsksForWhatItMissed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	outage := f.InjectHandsetFault(workload.ActionKill, listener)
	missed := f.storeBurst(f.members[0])
	f.RunFor(time.Second)
	outage.End()
	f.RunFor(8 * time.Second)
	require.Empty(t, f.listEvents(listener, handset.EventBurstMissed, missed.Token), "it precedes the join")
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.requireEvent(listener, handset.EventBurstMissed, missed.Token, time.Second)
	assert.Empty(t, f.listEvents(listener, handset.EventBurstMissed, heard.Token))
}

var catchUpHandsetCount = flag.Int("catch-up-handsets", 400, "the handsets of TestMassCatchUpDisturbsNoCall")

func TestMassCatchUpDisturbsNoCall(t *testing.T) {
	const packetsPerHandsetSecond = 30
	f := startRecordedGroup(t, sim.Config{
		ServerCount: 3, CatchUp: true, ServerPacketsPerSecond: packetsPerHandsetSecond * *catchUpHandsetCount,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	crowd := f.AddHandsets(*catchUpHandsetCount, handset.RelayConfig{})
	incident, err := f.CreateGroup("storm", true, crowd)
	require.NoError(t, err)
	f.RunFor(3 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, crowd[1:]...)
	f.requireWithin(20*time.Second, crowd[0].PressButton(incident, sim.PressConfig{Duration: 15 * time.Second}).IsEnded)
	call := f.startTalking(f.members[0])
	deadZone.End()
	f.WaitForCatchUp(time.Minute)
	call.ReleaseButton()

	var chunkCount uint64
	for _, server := range f.Servers {
		chunkCount += server.Node.Recordings.Stats().ChunksSent
	}
	assert.Greater(t, chunkCount, uint64(len(crowd)-1)*40)
	assert.Zero(t, f.requireEveryFrame().UnrecoveredPairs)
}

func TestOnlyMembersThenAndNowMayFetch(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	outsider, newcomer := f.AddHandset(
		sim.HandsetConfig{Name: "outsider"},
	), f.AddHandset(
		sim.HandsetConfig{Name: "newcomer"},
	)
	press := f.storeBurst(f.members[0])
	requireRefusal := func(listener *sim.Handset) {
		t.Helper()
		_, err := f.download(listener, press.Token)
		require.ErrorIs(t, err, recordingclient.ErrNotEntitled)
		reply, _ := awaitCall(f.fixture, listener.Call, func(done func(*wire.ListReply, error)) {
			listener.Core.Recordings().List(f.group.Name, 0, done)
		})
		isPress := func(info *wire.BurstInfo) bool { return info.Token == press.Token }
		require.False(t, slices.ContainsFunc(reply.GetBursts(), isPress))
	}
	requireRefusal(outsider)

	f.requireDownload(f.members[1], press)
	f.changeGroup(
		directory.GroupChange{Members: directory.NewMembers("newcomer"), RemovedMembers: []string{f.members[1].Name()}},
	)
	requireRefusal(newcomer)
	f.requireDownload(newcomer, f.storeBurst(f.members[0]))
	f.RunFor(3 * time.Second)
	requireRefusal(f.members[1])

	f.InjectHandsetFault(workload.ActionKill, f.members[2])
	requireRefusal(f.AddHandset(sim.HandsetConfig{Name: f.members[2].Name()}))

	f.requireDownload(f.members[3], press)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(f.group.Members...)})
	f.RunFor(3 * time.Second)
	requireRefusal(f.members[3])
}

func TestMembersOfAClosedIncidentMayFetch(t *testing.T) {
	f := &recordingFixture{startCluster(t, 3), map[*sim.Handset][]handset.Event{}}
	f.createGroup(true, f.AddHandsets(3, handset.RelayConfig{}))
	f.observe(f.members...)
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{f.members[2].Name()}})
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.flushCaches()
	f.requireDownload(f.members[1], press)
	_, err := f.download(f.members[2], press.Token)
	assert.ErrorIs(t, err, recordingclient.ErrNotEntitled)
}

func TestUploadNeitherOverwritesNorExceedsItsHold(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(time.Second)
	outage := f.InjectHandsetFault(workload.ActionKill, talker)
	f.RunFor(10 * time.Second)
	outage.End()
	f.RunFor(2 * time.Second)
	live, err := f.download(f.members[1], press.Token)
	require.NoError(t, err)
	upload := func(uploader *sim.Handset, token uint64, frameCount int, expected handset.EventType) {
		t.Helper()
		f.events[uploader] = nil
		frames := slices.Repeat([][]byte{[]byte("uploaded")}, frameCount)
		uploader.Call(func() { uploader.Core.Recordings().Upload(f.group.Name, token, nil, 0, frames) })
		f.requireEvent(uploader, expected, token, 5*time.Second)
	}
	upload(f.members[2], press.Token, len(live)+5, handset.EventBurstNotStored)
	upload(talker, press.Token+1, 5, handset.EventBurstNotStored)
	upload(talker, press.Token, int(63*time.Second/wire.FrameDuration)+1, handset.EventBurstNotStored) // 60 s and a lease.
	upload(talker, press.Token, len(live)+5, handset.EventBurstStored)
	upload(talker, press.Token, len(live)+6, handset.EventBurstNotStored)

	frames, err := f.download(f.members[1], press.Token)
	require.NoError(t, err)
	assert.Equal(t, slices.Concat(live, slices.Repeat([][]byte{[]byte("uploaded")}, 5)), frames)
}

func TestDeliveryNamesWhyAHandsetDidNotHear(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	names := []string{"closed", "elsewhere", "destroyed"}
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers(names...)})
	others := map[string]*sim.Handset{}
	for _, name := range names {
		others[name] = f.AddHandset(sim.HandsetConfig{Name: name})
		others[name].JoinGroup(f.group)
	}
	f.RunFor(8 * time.Second)
	f.InjectHandsetFault(workload.ActionDrain, others["closed"])
	others["elsewhere"].Call(func() { others["elsewhere"].Core.Leave(f.group.Name) })
	f.InjectHandsetFault(workload.ActionKill, others["destroyed"])
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, f.members[2], f.members[3])
	f.RunFor(2 * time.Second)
	press := f.startTalking(f.members[0])
	f.RunFor(time.Second)
	f.InjectHandsetFault(sim.ActionDisconnect, f.members[4]).EndAfter(time.Second)
	f.RunFor(3 * time.Second)
	press.ReleaseButton()
	f.RunFor(2 * time.Second)
	assert.Equal(t, receipt.OutcomeUnknown, f.fetchDelivery(press.Token, f.members[2].Name()).Outcome)
	deadZone.End()
	f.members[3].Call(func() { f.members[3].Core.Recordings().ReportReplayed(f.group.Name, press.Token) })

	for _, delay := range []time.Duration{15 * time.Second, time.Minute} { // Before and after the commit.
		f.RunFor(delay)
		for name, expected := range map[string]receipt.Outcome{
			f.members[0].Name(): receipt.OutcomeTalker, f.members[1].Name(): receipt.OutcomeLive,
			f.members[2].Name(): receipt.OutcomeOffline, f.members[3].Name(): receipt.OutcomeReplayed,
			f.members[4].Name(): receipt.OutcomeFramesLost, "closed": receipt.OutcomeOffline,
			"elsewhere": receipt.OutcomeOtherGroup, "destroyed": receipt.OutcomeUnknown,
			"stranger": receipt.OutcomeNotMember,
		} {
			delivery := f.fetchDelivery(press.Token, name)
			assert.Equal(t, expected, delivery.Outcome, delivery.Explanation)
		}
	}
}

func TestBurstThatEndedLiveIsCompleteWithoutAnUpload(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(time.Second)
	// Like a handset of the first release, the talker sends the end of its burst but no upload.
	talker.Call(talker.Core.Recordings().Close)
	press.ReleaseButton()
	f.requireWithin(6*time.Second, func() bool { return f.isInTwoSites(press) })
	assert.Empty(t, f.listEvents(talker, handset.EventBurstStored, press.Token))
	f.requireDownload(f.members[1], press)
}

// With some seeds, a server still has the restarted handset's authorization for the closed incident.
func TestReopenedIncidentReportsNoEarlierBurstAsMissed(t *testing.T) {
	runSeeds(t, 60, checkReopenedIncident)
}

func checkReopenedIncident(t *testing.T, seed uint64) {
	f := &recordingFixture{startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 6}), map[*sim.Handset][]handset.Event{}}
	f.createGroup(true, f.AddHandsets(4, handset.RelayConfig{}))
	f.observe(f.members...)
	restarted, presses := f.members[3], []*sim.Press{f.storeBurst(f.members[0]), f.storeBurst(f.members[0])}
	f.RunFor(time.Second) // The last frames play.
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	for _, member := range f.members {
		member.Call(func() { member.Core.Leave(f.group.Name) })
	}
	f.InjectHandsetFault(workload.ActionKill, restarted).End()
	f.RunFor(2 * time.Second)
	require.NoError(t, f.StoreGroups(f.group))
	for _, member := range f.members[:3] { // The first join before their assignment arrives, and the last after it.
		member.Call(func() { require.NoError(t, member.Core.Join(f.group.Name)) })
		f.RunFor(time.Duration(slices.Index(f.members, member)) * time.Second)
	}
	f.flushCaches()
	for _, press := range presses {
		for _, member := range f.members[1:] {
			assert.Empty(t, f.listEvents(member, handset.EventBurstMissed, press.Token), member.Name())
			if member != restarted {
				assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, member.Name()).Outcome)
			}
		}
	}
}

func TestBurstsBetweenLeaveAndJoinWereOnAnotherGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	unheard, partlyHeard := f.storeBurst(f.members[0]), f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	listener.Call(func() {
		listener.Core.Recordings().ReportMissedAfter(f.group.Name, 0)
		require.NoError(t, listener.Core.Join(f.group.Name))
	})
	f.RunFor(time.Second)
	partlyHeard.ReleaseButton()
	for _, press := range []*sim.Press{unheard, partlyHeard} {
		event := f.requireEvent(listener, handset.EventBurstMissed, press.Token, 3*time.Second)
		assert.EqualValues(t, recordingclient.ReasonOtherGroup, event.Reason)
	}
}

func TestSlowJoinReportsABurstDatedBeforeItsPredecessor(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, CertificateAge: 24 * time.Hour})
	talker, listener := f.members[0], f.members[5]
	stepWallClocks := func(offset time.Duration) {
		for _, server := range f.Servers {
			server.StepWallClock(offset)
		}
	}
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(time.Second)
	beforeJoin := f.storeBurst(talker)
	f.RunFor(2 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	listener.JoinGroup(f.group)
	correctlyDated := f.storeBurst(talker)
	stepWallClocks(-time.Hour)
	misdated := f.storeBurst(talker)
	stepWallClocks(time.Hour)
	f.flushCaches()
	deadZone.End()
	f.requireEvent(listener, handset.EventBurstMissed, correctlyDated.Token, 20*time.Second)
	f.requireEvent(listener, handset.EventBurstMissed, misdated.Token, 5*time.Second)
	assert.Empty(t, f.listEvents(listener, handset.EventBurstMissed, beforeJoin.Token))
}
