package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/sim"
)

// The first answers to the holder's next regular renewal are lost. The larger group has fan-out servers.
func TestRestoreThatEndsAHoldCostsAtMostOneSecond(t *testing.T) {
	for _, memberCount := range []int{6, 120} {
		t.Run(strconv.Itoa(memberCount), func(t *testing.T) {
			f := startCluster(t, 6)
			f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
			restore, holder, isRenewed := f.backUpRange(), f.members[0], false
			f.startTalking(holder)
			holder.OnEvent = func(event handset.Event) { isRenewed = isRenewed || event.Type == handset.EventLeaseRenewed }
			f.requireWithin(time.Second, func() bool { return isRenewed })
			fault, restriction := f.BeginFault("restore", nil), f.BeginRestriction(history.ActionRestore, "", "")
			restore()
			fault.End()
			restriction.End()
			f.RunFor(550 * time.Millisecond)
			holder.Downlink.Blocked = true
			f.RunFor(600 * time.Millisecond)
			holder.Downlink.Blocked = false
			f.RunFor(2 * time.Second)
			report := f.checkHistory()
			assert.Zero(t, report.Violations["P3"], report.FormatSummary())
		})
	}
}

func TestRestoreEndsAHoldAndAQueuedPressWithItsOwnReason(t *testing.T) {
	f := startSmallGroup(t)
	restore := f.backUpRange()
	holder := f.startTalking(f.members[0])
	queued := f.enqueuePress(f.members[1])
	restore()
	f.requireWithin(10*time.Second, func() bool { return holder.IsEnded() && queued.IsEnded() })
	assert.Equal(t, handset.ReasonRestored, holder.Reason)
	assert.Equal(t, handset.ReasonRestored, queued.Reason)
}

func TestRestoreOfAnEarlierGrantOfTheSamePressEndsItsHold(t *testing.T) {
	f := startSmallGroup(t)
	restoreIdleFloor, holder := f.backUpRange(), f.members[0]
	holder.Downlink.Blocked = true
	press := holder.PressButton(f.group, sim.PressConfig{})
	f.RunFor(200 * time.Millisecond)
	restoreFirstGrant := f.backUpRange()
	restoreIdleFloor()
	holder.Downlink.Blocked = false
	f.requireWithin(10*time.Second, press.IsGranted)
	restoreFirstGrant()
	f.requireWithin(time.Second, press.IsEnded)
	assert.Equal(t, handset.ReasonRestored, press.Reason)
}
