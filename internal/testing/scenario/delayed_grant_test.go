package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// missPartOfDelayedBurst pauses a queued talker while its grant commits. members[2] becomes a member before or after
// that commit, over a second before the first frame in both cases, and then loses frames of the burst.
func missPartOfDelayedBurst(t *testing.T, isAddedBeforeCommit bool) (isReported bool, downloadErr error) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[1], f.members[2]
	f.removeFromGroup(listener)
	f.RunFor(10 * time.Second)
	previous := f.startTalking(f.members[0])
	press := talker.PressButton(f.group, sim.PressConfig{})
	f.requireWithin(time.Second, press.IsQueued)
	if isAddedBeforeCommit {
		f.addToGroup(listener)
	}
	pause := f.InjectHandsetFault(workload.ActionPause, talker)
	previous.ReleaseButton()
	f.RunFor(700 * time.Millisecond)
	if !isAddedBeforeCommit {
		f.addToGroup(listener)
	}
	f.RunFor(1500 * time.Millisecond)
	require.False(t, press.IsGranted())
	earlierFrameCount := listener.PlayedFrames
	pause.End()
	f.requireWithin(time.Second, press.IsGranted)
	f.requireWithin(3*time.Second, func() bool { return listener.PlayedFrames > earlierFrameCount+50 })
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.RunFor(2 * time.Second)
	press.ReleaseButton()
	outage.End()
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 5*time.Second)
	f.RunFor(30 * time.Second)
	for _, event := range f.events[listener] {
		isReported = isReported || event.Type == handset.EventBurstMissed && event.Token == press.Token
	}
	_, downloadErr = f.download(listener, press.Token)
	return isReported, downloadErr
}

func TestMemberAddedBeforeADelayedGrantCommitsCanReplayItsBurst(t *testing.T) {
	isReported, err := missPartOfDelayedBurst(t, true)
	assert.True(t, isReported)
	assert.NoError(t, err)
}

func TestMemberAddedBeforeADelayedGrantArrivesCanReplayItsBurst(t *testing.T) {
	isReported, err := missPartOfDelayedBurst(t, false)
	assert.True(t, isReported)
	assert.NoError(t, err)
}

// The burst is dated at its grant, when the listener was closed. Its whole length lies before the listener's join.
func TestHeardIsNotOfflineForAListenerThatJoinsBeforeADelayedGrantArrives(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[1], f.members[2]
	closure := f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(20 * time.Second)
	previous := f.startTalking(f.members[0])
	press := talker.PressButton(f.group, sim.PressConfig{})
	f.requireWithin(time.Second, press.IsQueued)
	pause := f.InjectHandsetFault(workload.ActionPause, talker)
	previous.ReleaseButton()
	f.RunFor(time.Second)
	// The next leader offers the same grant again.
	outage := f.InjectServerFault(workload.ActionPause, f.Servers...)
	f.RunFor(time.Second)
	f.InjectServerFault(workload.ActionKill, f.FindController(f.group)).End()
	outage.End()
	f.RunFor(2 * time.Second)
	closure.End()
	f.RunFor(500 * time.Millisecond)
	pause.End()
	f.requireWithin(2*time.Second, func() bool { return listener.PlayedFrames > 5 })
	require.Equal(t, previous.Token+1, press.Token)
	press.ReleaseButton()
	f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.RunFor(30 * time.Second)
	assert.Equal(t, receipt.OutcomeUnknown, f.fetchDelivery(press.Token, listener.Name()).Outcome)
}

func TestMemberAddedAfterTheFirstFrameCannotReplayTheBurst(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[0], f.members[2]
	f.removeFromGroup(listener)
	press := f.startTalking(talker)
	f.RunFor(100 * time.Millisecond)
	f.addToGroup(listener)
	f.RunFor(time.Second)
	press.ReleaseButton()
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 5*time.Second)
	_, err := f.download(listener, press.Token)
	assert.ErrorIs(t, err, recordingclient.ErrNotEntitled)
}
