package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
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
