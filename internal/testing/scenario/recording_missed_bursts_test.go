package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
)

func TestEachOfHundredsOfMissedBurstsIsReportedOnce(t *testing.T) {
	const burstCount = 300
	config := sim.Config{ServerCount: 3, RangeCount: 8, Seed: *defaultSeed}
	config.HandsetLink.Delay = 2 * time.Millisecond
	cluster, err := sim.NewCluster(config)
	require.NoError(t, err)
	f := &recordingFixture{&fixture{Cluster: cluster, t: t}, map[*sim.Handset][]handset.Event{}}
	f.createGroup(false, f.AddHandsets(2, handset.RelayConfig{}))
	listener := f.members[1]
	f.observe(listener)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	var tokens []uint64
	for range burstCount {
		press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 300 * time.Millisecond})
		f.RunFor(time.Second)
		require.True(t, press.IsGranted(), press.Reason)
		tokens = append(tokens, press.Token)
	}
	deadZone.End()
	// Repeated events are expensive to simulate, so the run ends once there are too many.
	f.RunUntil(func() bool { return len(f.events[listener]) > 3*burstCount }, time.Minute)
	reportedOnceCount := 0
	for _, token := range tokens {
		if len(f.listEvents(listener, handset.EventBurstMissed, token)) == 1 {
			reportedOnceCount++
		}
	}
	require.GreaterOrEqual(t, len(f.events[listener]), burstCount)
	assert.Equal(t, burstCount, reportedOnceCount, "the listener got %d events", len(f.events[listener]))
}

func TestBurstMissedBeforeLeavingWithoutCoverageIsReported(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	leaver, listener := f.members[1], f.members[2]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, leaver, listener)
	press := f.storeBurst(f.members[0])
	leaver.Call(func() { leaver.Core.Leave(f.group.Name) })
	f.RunFor(2 * time.Second)
	deadZone.End()
	leaver.Call(func() { require.NoError(t, leaver.Core.Join(f.group.Name)) })
	f.RunFor(time.Minute)
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, time.Second)
	f.requireDownload(leaver, press)
	events := f.listEvents(leaver, handset.EventBurstMissed, press.Token)
	assert.Len(t, events, 1)
}

func TestReplayOfAnIncompleteRecordingDoesNotCountAsReplayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[0], f.members[1]
	press := f.startTalking(talker)
	f.RunFor(300 * time.Millisecond)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, talker)
	f.RunFor(10 * time.Second)
	frames, err := f.download(listener, press.Token)
	require.NoError(t, err)
	require.Less(t, len(frames), press.FrameCount/2)
	listener.Call(func() { listener.Core.Recordings().ReportReplayed(f.group.Name, press.Token) })
	f.RunFor(time.Second)
	deadZone.End()
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second)
	f.RunFor(20 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	assert.Equal(t, receipt.OutcomeFramesLost, outcome)

	f.requireDownload(listener, press)
	listener.Call(func() { listener.Core.Recordings().ReportReplayed(f.group.Name, press.Token) })
	f.RunFor(20 * time.Second)
	assert.Equal(t, receipt.OutcomeReplayed, f.fetchDelivery(press.Token, listener.Name()).Outcome)
}

func TestOnlyTheBurstsOfEachJoinWithoutCoverageAreReported(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, leaver := f.members[0], f.members[1]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, leaver)
	var missed, skipped []*sim.Press
	for range 2 {
		missed = append(missed, f.storeBursts(1)[0], f.storeBurst(talker))
		leaver.Call(func() { leaver.Core.Leave(f.group.Name) })
		for range 20 { // They fill a page of the list.
			skipped = append(skipped, f.storeBurst(talker))
		}
		f.RunFor(time.Second)
		leaver.Call(func() { require.NoError(t, leaver.Core.Join(f.group.Name)) })
	}
	deadZone.End()
	f.RunFor(2 * time.Minute)
	for _, press := range missed {
		assert.Len(t, f.listEvents(leaver, handset.EventBurstMissed, press.Token), 1, press.Token)
		assert.Equal(t, receipt.OutcomeOffline, f.fetchDelivery(press.Token, leaver.Name()).Outcome, press.Token)
	}
	for _, press := range skipped {
		assert.Empty(t, f.listEvents(leaver, handset.EventBurstMissed, press.Token), press.Token)
	}
}
