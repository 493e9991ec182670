package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestHeardIsNotOfflineForAListenerThatCrashesBeforeAnyWrite(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.requireOutcome(listener, f.storeBurst(f.members[0]), receipt.OutcomeLive)
	staleReceipts, playedCount := listener.SavedReceipts, listener.PlayedFrames
	listener.Core.Recordings().SetReceiptSaveQueue(func() bool { return true })
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(time.Second, func() bool { return listener.PlayedFrames > playedCount })
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(10 * time.Second)
	listener.SavedReceipts = staleReceipts
	crash.End()
	f.RunFor(30 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	require.Contains(t, []receipt.Outcome{receipt.OutcomeOffline, receipt.OutcomeUnknown}, outcome)
	knownissue.ExpectFailure(t, "heard-5", func(t knownissue.T) { assert.Equal(t, receipt.OutcomeUnknown, outcome) })
}
