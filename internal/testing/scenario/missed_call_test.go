package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) addCallers(count int) (callers []*sim.Handset) {
	for index := range count {
		caller := f.AddHandset(sim.HandsetConfig{Name: fmt.Sprintf("caller-%d", index)})
		caller.OnEvent = func(event handset.Event) { f.events[caller] = append(f.events[caller], event) }
		callers = append(callers, caller)
	}
	f.RunFor(3 * time.Second)
	return callers
}

// requireCallNotices requires one notice of each of presses, which are by group.
func (f *recordingFixture) requireCallNotices(callee *sim.Handset, presses map[string][]*sim.Press) {
	f.t.Helper()
	for group, groupPresses := range presses {
		for _, press := range groupPresses {
			notices := f.listEvents(callee, handset.EventBurstMissed, press.Token)
			require.Len(f.t, slices.DeleteFunc(notices, func(event handset.Event) bool { return event.Group != group }), 1, group)
		}
	}
}

func TestCalleeGetsANoticeOfEachCallOfMorePeersThanItsProfileHas(t *testing.T) {
	for _, startsOffline := range []bool{false, true} {
		t.Run(fmt.Sprintf("startsOffline=%v", startsOffline), func(t *testing.T) {
			f := startCallFixture(t, sim.Config{ServerCount: 3})
			callee, callers := f.members[0], f.addCallers(3*wire.MaxRecentCalls+5)
			f.storeCallBurst(callers[0], callee)
			f.RunFor(time.Minute)
			outage := f.InjectHandsetFault(sim.ActionDisconnect, callee)
			if startsOffline {
				f.InjectHandsetFault(workload.ActionKill, callee).End()
				f.RunFor(time.Second)
			}
			presses := map[string][]*sim.Press{}
			for _, caller := range append(callers, callers[3], callers[50]) {
				press := f.storeCallBurst(caller, callee)
				presses[f.group.Name] = append(presses[f.group.Name], press)
			}
			f.crashAndRestartServers()
			outage.End()
			f.RunFor(time.Minute)
			f.requireCallNotices(callee, presses)
			require.Len(t, callee.Core.Profile().Calls, wire.MaxRecentCalls)

			firstCall := handset.PrivateCall{Group: wire.FormatCallGroup(callee.Name(), callers[0].Name()), Peer: callers[0].Name()}
			callee.Call(func() { callee.Core.ResumeCall(firstCall.Group) })
			f.RunFor(time.Second)
			require.Contains(t, callee.Core.ListActiveCalls(), firstCall)
		})
	}
}

func TestCalleeThatLosesCoverageAfterItsProfileGetsANotice(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	callee := f.members[1]
	outage := f.InjectHandsetFault(sim.ActionDisconnect, callee)
	press := f.storeCallBurst(f.members[0], callee)
	f.RunFor(5 * time.Second)
	recordEvent := callee.OnEvent
	callee.OnEvent = func(event handset.Event) {
		recordEvent(event)
		callee.Uplink.Blocked = callee.Uplink.Blocked || event.Type == handset.EventCallsChanged
	}
	outage.End()
	f.requireWithin(30*time.Second, func() bool { return callee.Uplink.Blocked })
	f.RunFor(time.Minute)
	callee.OnEvent = recordEvent
	callee.Uplink.Blocked = false
	f.RunFor(30 * time.Second)
	f.requireCallNotices(callee, map[string][]*sim.Press{f.group.Name: {press}})
}

func TestCalleeGetsANoticeOfAnActiveCallThatItHasNotJoined(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	played := f.storeCallBurst(caller, callee)
	f.RunFor(time.Second)
	callee.Call(func() { callee.Core.Leave(f.group.Name) })
	f.RunFor(2 * time.Second)
	missed := f.pressInCall(caller, callee)
	f.RunFor(time.Minute)
	f.requireCallNotices(callee, map[string][]*sim.Press{f.group.Name: {missed}})
	require.Empty(t, f.listEvents(callee, handset.EventBurstMissed, played.Token))
}

// callClosedHandset stores a burst of a call while callee is closed, and starts callee when the call has ended.
func (f *recordingFixture) callClosedHandset(caller, callee *sim.Handset) *sim.Press {
	closure := f.InjectHandsetFault(workload.ActionDrain, callee)
	f.RunFor(5 * time.Second)
	press := f.storeCallBurst(caller, callee)
	f.RunFor(time.Minute)
	closure.End()
	return press
}

func TestCalleeThatWasClosedDuringItsFirstCallWasOffline(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	press := f.callClosedHandset(f.members[0], f.members[1])
	f.requireOutcome(f.members[1], press, receipt.OutcomeOffline)
}

func TestCallThatAnEarlierRunPlayedStaysHeard(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3})
	caller, callee := f.members[0], f.members[1]
	played := f.storeCallBurst(caller, callee)
	f.RunFor(time.Minute)
	missed := f.callClosedHandset(caller, callee)
	f.requireOutcome(callee, missed, receipt.OutcomeOffline)
	f.requireOutcome(callee, played, receipt.OutcomeLive)
}
