package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/floor"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestQueueTurnoverKeepsTheLastFrames(t *testing.T) {
	f := startSmallGroup(t)
	first, second := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	f.RunFor(time.Second)
	first.ReleaseButton()
	f.requireWithin(700*time.Millisecond, second.IsGranted)
	f.requireWithin(2*time.Second, second.IsEnded)
	require.Greater(t, second.Token, first.Token)
	f.requireEveryFrame()
}

func TestSimultaneousPressesYieldOneGrant(t *testing.T) {
	f := startSmallGroup(t)
	var presses []*sim.Press
	for _, member := range f.members {
		presses = append(presses, member.PressButton(f.group, sim.PressConfig{}))
	}
	f.RunFor(time.Second)
	grantCount := 0
	for _, press := range presses {
		if press.IsGranted() {
			grantCount++
		} else {
			require.True(t, press.IsQueued())
		}
	}
	require.Equal(t, 1, grantCount)
	f.requireEveryFrame()
}

func TestEmergencyPreemptsHolderAndPrecedesQueue(t *testing.T) {
	f := startSmallGroup(t)
	holder, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	emergency := f.members[2].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
	f.requireWithin(time.Second, emergency.IsGranted)
	require.Equal(t, handset.ReasonPreempted, holder.Reason)
	f.requireWithin(2*time.Second, queued.IsGranted)
	f.requireEveryFrame()
}

func TestMaximumBurstEndsTheHold(t *testing.T) {
	f := startSmallGroup(t)
	holder, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	f.requireWithin(directory.DefaultMaxBurst+time.Second, queued.IsGranted)
	require.Equal(t, handset.ReasonMaxBurst, holder.Reason)
	f.requireEveryFrame()
}

func TestDisconnectedHolderLosesTheFloorAndListenersSeeTheEnd(t *testing.T) {
	f := startSmallGroup(t)
	holder, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	hasEnded := false
	f.members[2].OnEvent = func(event handset.Event) {
		hasEnded = hasEnded || event.Type == handset.EventBurstEnded && event.Token == holder.Token
	}
	f.InjectHandsetFault(sim.ActionDisconnect, f.members[0])
	f.requireWithin(floor.LeaseDuration+time.Second, queued.IsGranted)
	require.Equal(t, handset.ReasonLeaseExpired, holder.Reason)
	require.True(t, hasEnded)
	f.requirePromises()
}

// The delay sweeps the renewals that get through across the moment at which expiry is proposed.
func TestRenewalThatRacesExpiryNeverOverlapsTheNextHold(t *testing.T) {
	f := startSmallGroup(t)
	for outage := 2 * time.Second; outage < 3300*time.Millisecond; outage += 25 * time.Millisecond {
		holder, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
		f.InjectHandsetFault(sim.ActionBlockUplink, f.members[0]).EndAfter(outage)
		f.RunFor(4 * time.Second)
		holder.ReleaseButton()
		f.requireWithin(3*time.Second, queued.IsEnded)
		f.RunFor(2 * time.Second)
	}
	f.requirePromises()
}

func TestDelayedGrantStartsNoLease(t *testing.T) {
	f := startSmallGroup(t)
	holder, delayed := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	next := f.members[2].PressButton(f.group, sim.PressConfig{})
	f.RunFor(time.Second)
	// The grant waits in the paused handset's socket until its lease is over.
	f.members[1].Pause()
	holder.ReleaseButton()
	f.requireWithin(5*time.Second, next.IsGranted)
	f.members[1].Resume()
	f.requireWithin(time.Second, delayed.IsEnded)
	require.False(t, delayed.IsGranted())
	require.Equal(t, handset.ReasonLeaseExpired, delayed.Reason)
}

func TestRequestRefusedWithoutQuorumNeverHoldsLater(t *testing.T) {
	f := startSmallGroup(t)
	fault := f.InjectServerFault(workload.ActionPause, f.ListReplicas(f.group)[1:]...)
	refused := f.members[0].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
	f.requireWithin(2*time.Second, refused.IsEnded)
	require.Equal(t, handset.ReasonNoQuorum, refused.Reason)

	fault.End()
	later := f.members[1].PressButton(f.group, sim.PressConfig{Duration: 2 * time.Second})
	f.requireWithin(4*time.Second, later.IsEnded)
	require.Equal(t, handset.ReasonReleased, later.Reason)
	require.False(t, refused.IsGranted())
	f.requirePromises()
}

func TestWallClockStepsEndNoLeaseOrSession(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
		f.FindController(f.group).StepWallClock(step)
		f.members[0].StepWallClock(-step)
		f.RunFor(4 * time.Second)
	}
	require.False(t, holder.IsEnded())
	f.requireEveryFrame()
}
