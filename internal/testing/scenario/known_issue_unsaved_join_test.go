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

// The servers have the join, which the next run cannot end, because the listener's own store had not taken it.
func TestListenerThatCrashedAtItsJoinWasOfflineForALaterBurst(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(20 * time.Second)
	staleReceipts := listener.SavedReceipts
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(10 * time.Millisecond)
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(10 * time.Second)
	press := f.storeBurst(f.members[0])
	f.RunFor(10 * time.Second)
	listener.SavedReceipts = staleReceipts
	crash.End()
	f.RunFor(30 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	require.Contains(t, []receipt.Outcome{receipt.OutcomeOffline, receipt.OutcomeUnknown}, outcome)
	knownissue.ExpectFailure(t, "heard-305", func(t knownissue.T) { assert.Equal(t, receipt.OutcomeOffline, outcome) })
}
