package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestDelayedRefusalDoesNotEndAnAcknowledgedRequest(t *testing.T) {
	for reason, refusingChange := range map[handset.Reason]directory.GroupChange{
		handset.ReasonQueueFull:   {QueueLimit: 1},
		handset.ReasonReceiveOnly: {Members: []directory.MemberSpec{{Name: "handset-2", ReceiveOnly: true}}},
	} {
		t.Run(string(reason), func(t *testing.T) {
			f := startSmallGroup(t)
			f.changeGroup(refusingChange)
			holder, first := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
			requester := f.members[2]
			requester.Downlink.Profile.Delay += time.Second
			press := requester.PressButton(f.group, sim.PressConfig{})
			f.RunFor(150 * time.Millisecond) // The refusal of the first copy is under way.
			first.ReleaseButton()
			f.changeGroup(directory.GroupChange{Members: directory.NewMembers(requester.Name())})
			f.RunFor(150 * time.Millisecond)
			requester.SetLink(wideAreaLink)
			f.requireWithin(600*time.Millisecond, press.IsQueued)
			f.RunFor(2 * time.Second)
			require.Empty(t, press.Reason)
			holder.ReleaseButton()
			f.requireWithin(time.Second, press.IsGranted)
		})
	}
}

func TestHolderLearnsThatARestoreHasReturnedItToTheQueue(t *testing.T) {
	f := startSmallGroup(t)
	first := f.startTalking(f.members[0])
	second := f.members[1].PressButton(f.group, sim.PressConfig{})
	f.requireWithin(time.Second, second.IsQueued)
	restore := f.backUpRange()
	first.ReleaseButton()
	f.requireWithin(time.Second, second.IsGranted)
	restore()
	f.requireWithin(1500*time.Millisecond, second.IsEnded)
	require.Equal(t, handset.ReasonLeaseExpired, second.Reason)
}

func TestGrantAfterRestoreWaitsForTheHoldThatTheBackupLacks(t *testing.T) {
	f := startSmallGroup(t)
	restore := f.backUpRange()
	holder := f.startTalking(f.members[0])
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[0])
	restore()
	next := f.members[1].PressButton(f.group, sim.PressConfig{})
	f.requireWithin(5*time.Second, next.IsGranted)
	require.True(t, holder.IsEnded())
	require.Less(t, holder.EndTime, next.GrantTime)
}

func TestControllerEndsAHoldThatExceedsALoweredMaximumBurst(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	f.changeGroup(directory.GroupChange{MaxBurstMillis: 1000})
	f.requireWithin(5*time.Second, holder.IsEnded)
	require.Equal(t, handset.ReasonMaxBurst, holder.Reason)
}

// backUpRange exports the range of the group, and returns the function that imports that backup.
func (f *fixture) backUpRange() (restore func()) {
	server, rangeID := f.Servers[0], f.GetRangeID(f.group)
	var backup []byte
	server.Call(func() { server.Node.Host.ExportRange(rangeID, func(snapshot []byte, _ error) { backup = snapshot }) })
	f.requireWithin(time.Second, func() bool { return backup != nil })
	return func() {
		isRestored := false
		server.Call(func() { server.Node.Host.ImportRange(rangeID, backup, func(err error) { isRestored = err == nil }) })
		f.requireWithin(time.Second, func() bool { return isRestored })
	}
}
