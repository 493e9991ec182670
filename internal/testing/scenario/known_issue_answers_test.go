package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The listener's report of its join is only in the memory of servers when they crash, and the listener crashes too.
func TestHeardIsNotOfflineForAListenerWhoseJoinNoStoreHas(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[0], f.members[1]
	closure := f.InjectHandsetFault(workload.ActionDrain, listener)
	f.RunFor(20 * time.Second)
	press := f.startTalking(talker)
	const reportInterval = 3 * time.Second
	f.RunFor(reportInterval - time.Duration(f.WallClock().UnixNano())%reportInterval)
	closure.End()
	f.requireWithin(2*time.Second, func() bool { return listener.PlayedFrames > 10 })
	f.InjectHandsetFault(workload.ActionKill, listener)
	f.InjectServerFault(workload.ActionKill, f.Servers...).End()
	press.ReleaseButton()
	f.RunFor(time.Minute)
	delivery := f.fetchDelivery(press.Token, listener.Name())
	outcome := delivery.Outcome
	assert.Regexp(t, "unless a later report is missing|may or may not have heard", delivery.Explanation)
	require.Contains(t, []receipt.Outcome{receipt.OutcomeOffline, receipt.OutcomeUnknown}, outcome)
	knownissue.ExpectFailure(t, "heard-5", func(t knownissue.T) { assert.Equal(t, receipt.OutcomeUnknown, outcome) })
}

func TestEventOfAnUnjoinedBurstSaysOtherGroupAfterHundredsOfJoins(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press, reason := f.reportUnjoinedBurst(5*time.Second, 260)
	f.requireOutcome(f.members[1], press, receipt.OutcomeOtherGroup)
	knownissue.ExpectFailure(t, "heard-6", func(t knownissue.T) {
		assert.Equal(t, handset.Reason(recordingclient.ReasonOtherGroup), reason)
	})
}

func TestDeviceCannotFetchAnEarlierBurstThatEveryServerDatedLate(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("later")})
	f.stepServerClocks(time.Hour)
	f.RunFor(5 * time.Second)
	press := f.storeBurst(f.members[0])
	f.stepServerClocks(-time.Hour)
	f.RunFor(5 * time.Second)
	later := f.AddHandset(sim.HandsetConfig{Name: "later"})
	f.RunFor(5 * time.Second)
	_, err := f.download(later, press.Token)
	knownissue.ExpectFailure(t, "K16", func(t knownissue.T) { assert.Error(t, err) })
}
