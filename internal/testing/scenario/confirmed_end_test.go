package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

const (
	// maxConfirmedTurnover and minTimedTurnover separate the two ways in which a wait can end, on wideAreaLink.
	maxConfirmedTurnover = 370 * time.Millisecond
	minTimedTurnover     = 400 * time.Millisecond
)

// measureTurnover lets the second member follow a burst of the first, and returns the time from release to grant.
// handleRelease, unless it is nil, runs at the release.
func (f *fixture) measureTurnover(handleRelease func()) time.Duration {
	f.t.Helper()
	hold := f.startTalking(f.members[0])
	next := f.enqueuePress(f.members[1])
	f.RunFor(time.Second + time.Duration(f.Random().IntN(80))*time.Millisecond)
	hold.ReleaseButton()
	releasedAt := f.Now()
	if handleRelease != nil {
		handleRelease()
	}
	f.requireWithin(2*time.Second, next.IsGranted)
	turnover := f.Now() - releasedAt
	f.RunFor(2 * time.Second)
	return turnover
}

func TestConfirmedEndShortensTheTurnoverOfASmallGroup(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		require.Less(t, f.measureTurnover(nil), maxConfirmedTurnover)
		f.requireEveryFrame()
	})
}

// The next talker is selected when the previous burst is sealed, so an emergency can meet a grant that is still withheld.
func TestEmergencyDuringATurnoverPrecedesOrPreemptsTheNextHold(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		hold := f.startTalking(f.members[0])
		next := f.enqueuePress(f.members[1])
		f.RunFor(time.Second)
		hold.ReleaseButton()
		f.RunFor(time.Duration(seed) * 30 * time.Millisecond)
		emergency := f.members[2].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
		f.requireWithin(600*time.Millisecond, emergency.IsGranted)
		f.requireWithin(2*time.Second, next.IsGranted)
		f.requirePromises()
	})
}

// The next talker cannot decline a grant, and the emergency must not wait for the lease of one that was never sent.
func TestEmergencyDuringATurnoverDoesNotWaitForACrashedNextTalker(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		hold := f.startTalking(f.members[0])
		f.enqueuePress(f.members[1])
		f.RunFor(time.Second)
		f.InjectHandsetFault(workload.ActionKill, f.members[1])
		hold.ReleaseButton()
		f.RunFor(time.Duration(seed) * 40 * time.Millisecond)
		emergency := f.members[2].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
		f.requireWithin(500*time.Millisecond, emergency.IsGranted)
		f.RunFor(2 * time.Second)
		f.requirePromises()
	})
}

// A new controller cannot know whether the grant was sent.
func TestControllerCrashDuringThePreemptionOfAWithheldGrantKeepsThePromises(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		hold := f.startTalking(f.members[0])
		f.enqueuePress(f.members[1])
		f.RunFor(time.Second)
		hold.ReleaseButton()
		f.RunFor(100 * time.Millisecond)
		emergency := f.members[2].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency, Duration: time.Second})
		f.RunFor(time.Duration(seed) * 15 * time.Millisecond)
		f.InjectServerFault(workload.ActionKill, f.FindController(f.group))
		f.requireWithin(3*time.Second, emergency.IsGranted)
		f.RunFor(4 * time.Second)
		f.requirePromises()
	})
}

func TestConfirmationsOfFanoutServersAndRelaysChildrenAreAggregated(t *testing.T) {
	f := startCluster(t, 9)
	relay := handset.RelayConfig{UplinkBitsPerSecond: 500_000}
	f.createGroup(true, append(f.AddHandsets(110, handset.RelayConfig{}), f.AddHandsets(10, relay)...))
	require.Less(t, f.measureTurnover(nil), 450*time.Millisecond)
	require.EqualValues(t, 1, f.FindController(f.group).Node.Controller.Stats().ConfirmedEnds)
	require.Positive(t, f.requireEveryFrame().RelayedFrames)
}

func TestTurnoverWaitsForTheSlowestListener(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		f.measureTurnover(func() { f.StallLinks(time.Duration(180+20*seed)*time.Millisecond, f.members[2]) })
		f.requirePromises()
	})
}

func TestSilentListenerKeepsTheTimer(t *testing.T) {
	f := startSmallGroup(t)
	turnover := f.measureTurnover(func() { f.InjectHandsetFault(workload.ActionPause, f.members[2]) })
	require.Greater(t, turnover, minTimedTurnover)
	f.requirePromises()
}

func TestDepartedListenerKeepsTheTimer(t *testing.T) {
	f := startSmallGroup(t)
	leaving := f.members[2]
	turnover := f.measureTurnover(func() {
		leaving.CallAfter(100*time.Millisecond, func() { leaving.Core.Leave(f.group.Name) })
	})
	require.Greater(t, turnover, minTimedTurnover)
}

// The application feeds its audio device one frame per 20 ms from a queue, and obeys Frame.Lifetime.
func TestListenerWithAQueuePlaysEveryFrameBeforeTheNextHold(t *testing.T) {
	const queueDelay = 60 * time.Millisecond
	f := startSmallGroup(t)
	listener := f.members[2]
	listener.QueuesFrames = true
	f.InjectHandsetFault(workload.ActionKill, listener).EndAfter(time.Second)
	f.RunFor(10 * time.Second)
	var playedAt, playableUntil, nextHoldAt time.Duration
	var expiredCount int
	listener.OnFrame = func(frame handset.Frame) {
		if frame.Token != 1 {
			return
		}
		if playedAt = max(playedAt+wire.FrameDuration, f.Now()); frame.Sequence == 0 {
			playedAt += queueDelay
		}
		if playedAt > f.Now()+frame.Lifetime {
			expiredCount++
		}
		playableUntil = max(playableUntil, f.Now()+frame.Lifetime)
	}
	turnover := f.measureTurnover(func() { nextHoldAt = f.Now() })
	require.Positive(t, playedAt)
	require.Zero(t, expiredCount)
	require.LessOrEqual(t, playableUntil, nextHoldAt+turnover)
}

func TestLostConfirmationIsRequested(t *testing.T) {
	f := startSmallGroup(t)
	listener := f.members[2]
	listener.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventBurstEnded && event.Talker == "" && event.Token == 1 {
			listener.SetLink(netem.Profile{LossPercent: 100})
			listener.CallAfter(time.Millisecond, func() { listener.SetLink(wideAreaLink) })
		}
	}
	f.measureTurnover(nil)
	require.EqualValues(t, 1, f.FindController(f.group).Node.Controller.Stats().ConfirmedEnds)
	f.requireEveryFrame()
}

// A server that has reported the end still has unexpired frames, which a joining listener must not get.
func TestListenerThatJoinsAfterTheReportGetsNoFrame(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		joining := f.members[3]
		for _, member := range f.members {
			member.SetLink(netem.Profile{Delay: time.Millisecond})
		}
		joining.Call(func() { joining.Core.Leave(f.group.Name) })
		f.RunFor(time.Second)
		f.measureTurnover(func() {
			joining.CallAfter(time.Duration(120+15*seed)*time.Millisecond, func() { _ = joining.Core.Join(f.group.Name) })
		})
		require.Zero(t, f.checkHistory().Violations["P1"])
	})
}

func TestPageKeepsTheTimerUnlessItConfirms(t *testing.T) {
	f := startGroupOfPages(t, 1)
	page := f.addPages(f.listOtherServers(f.ListReplicas(f.group)...)[0])[0]
	require.Greater(t, f.measureTurnover(nil), minTimedTurnover)
	page.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventBurstEnded {
			page.Core.ConfirmEnd(event.Group, event.Token, 0)
		}
	}
	require.Less(t, f.measureTurnover(nil), maxConfirmedTurnover)
	f.requireEveryFrame()
}

// The grant of an emergency commits before the listeners have confirmed, and only its leader knows their confirmations.
func TestServerCrashDuringAPreemptionSupersedesNoFrame(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		f := startSmallGroupWithSeed(t, seed)
		f.startTalking(f.members[0])
		f.RunFor(time.Second)
		emergency := f.members[1].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
		f.RunFor(time.Duration(100+40*(seed/3)) * time.Millisecond)
		f.InjectServerFault(workload.ActionKill, f.ListReplicas(f.group)[seed%3]).EndAfter(10 * time.Millisecond)
		f.requireWithin(3*time.Second, emergency.IsGranted)
		f.RunFor(time.Second)
		f.requirePromises()
	})
}
