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
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) requireOutcome(listener *sim.Handset, press *sim.Press, expected receipt.Outcome) {
	f.t.Helper()
	f.RunFor(30 * time.Second)
	delivery := f.fetchDelivery(press.Token, listener.Name())
	require.Equal(f.t, expected, delivery.Outcome, delivery.Explanation)
}

func TestHandsetThatStartsWithoutCoverageWasOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	listener.Uplink.Blocked = true
	crash.End()
	f.RunFor(15 * time.Second)
	press := f.storeBurst(f.members[0])
	f.RunFor(8 * time.Second)
	listener.Uplink.Blocked = false
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)
	f.requireOutcome(listener, press, receipt.OutcomeOffline)
}

func TestBurstBetweenANewMembershipAndItsJoinWasInAnotherGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	press := f.openIncidentWithBurst()
	f.RunFor(7 * time.Second)
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 5*time.Second)
	f.requireOutcome(listener, press, receipt.OutcomeOtherGroup)
}

func TestIncidentThatClosesWithoutCoverageReportsItsBurstsIfItStaysJoined(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	var err error
	f.group, err = f.CreateGroup("storm", true, f.members[:2])
	require.NoError(t, err)
	f.RunFor(5 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	presses := []*sim.Press{f.storeBurst(f.members[0]), f.storeBurst(f.members[0])}
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.requireEvent(listener, handset.EventBurstMissed, presses[0].Token, 30*time.Second)
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	for _, press := range presses {
		f.requireOutcome(listener, press, receipt.OutcomeOffline)
		require.Len(t, f.listEvents(listener, handset.EventBurstMissed, press.Token), 1)
	}
}

func TestRestartedHandsetAsksForWhatItMissedInAClosedIncident(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			listener := f.members[1]
			crash := f.InjectHandsetFault(workload.ActionKill, listener)
			heard := f.openIncidentWithBurst()
			missed := f.storeBurst(f.members[0])
			f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
			f.RunFor(5 * time.Second)
			crash.End()
			f.RunFor(delay)
			listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
			f.requireEvent(listener, handset.EventBurstMissed, missed.Token, 10*time.Second)
			require.Empty(t, f.listEvents(listener, handset.EventBurstMissed, heard.Token))
		})
	}
}

func TestRestartWithReportMissedAfterKeepsADefiniteOutcome(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	f.RunFor(10 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	missed := f.storeBurst(f.members[0])
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.RunFor(30 * time.Second)
	f.requireOutcome(listener, missed, receipt.OutcomeOffline)
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.requireOutcome(listener, missed, receipt.OutcomeOffline)
}

func TestMemberWithoutCoverageWasOfflineInAnIncidentThatReusesAName(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	join := func() { listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) }) }
	f.openIncidentWithBurst()
	join()
	f.RunFor(5 * time.Second)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(2 * time.Second)
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(5 * time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.changeGroup(directory.GroupChange{IsIncident: true, Members: directory.NewMembers(f.members[0].Name(), listener.Name())})
	f.RunFor(20 * time.Second)
	press := f.storeBurst(f.members[0])
	f.RunFor(6 * time.Second)
	deadZone.End()
	f.requireWithin(30*time.Second, func() bool { return len(listener.Core.Profile().Incidents) > 0 })
	join()
	f.requireOutcome(listener, press, receipt.OutcomeOffline)
}

// The first burst after a crash is in TestBurstThatACrashedRunPlayedInPartIsUnknown.
func TestBurstsAfterACloseAndTheSecondAfterACrashAreOffline(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionDrain} {
		t.Run(string(action), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			listener := f.members[1]
			heard := f.storeBurst(f.members[0])
			f.RunFor(10 * time.Second)
			if action == workload.ActionDrain {
				listener.Call(func() { listener.Core.Close(func() {}) })
				f.RunFor(10 * time.Second)
			}
			first := f.startTalking(f.members[0])
			f.RunFor(3 * time.Second)
			crash := f.InjectHandsetFault(workload.ActionKill, listener)
			f.RunFor(time.Second)
			first.ReleaseButton()
			f.RunFor(time.Second)
			second := f.storeBurst(f.members[0])
			f.RunFor(10 * time.Second)
			crash.End()
			listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
			if action == workload.ActionDrain {
				f.requireOutcome(listener, first, receipt.OutcomeOffline)
			}
			f.requireOutcome(listener, second, receipt.OutcomeOffline)
		})
	}
}

// reportUnjoinedBurst stores a burst while members[1] has left the group. After delay, that member joins joinCount times,
// and then asks for its missed bursts. The result has the reason of its event.
func (f *recordingFixture) reportUnjoinedBurst(delay time.Duration, joinCount int) (*sim.Press, handset.Reason) {
	talker, listener := f.members[0], f.members[1]
	heard := f.storeBurst(talker)
	f.RunFor(10 * time.Second)
	var unjoined *sim.Press
	for range joinCount {
		listener.Call(func() { listener.Core.Leave(f.group.Name) })
		if f.RunFor(500 * time.Millisecond); unjoined == nil {
			f.RunFor(5 * time.Second)
			unjoined = f.storeBurst(talker)
			f.RunFor(delay)
		}
		listener.Call(func() { require.NoError(f.t, listener.Core.Join(f.group.Name)) })
		f.RunFor(500 * time.Millisecond)
	}
	f.RunFor(10 * time.Second)
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(5 * time.Minute) // The servers limit the rate of the joins' receipts, which precede the count.
	events := f.listEvents(listener, handset.EventBurstMissed, unjoined.Token)
	require.Len(f.t, events, 1)
	return unjoined, events[0].Reason
}

func TestUnjoinedBurstWasInAnotherGroupAfterFurtherJoins(t *testing.T) {
	for name, test := range map[string]struct {
		delay     time.Duration
		joinCount int
	}{
		"many joins":                      {5 * time.Second, 20},
		"no replica states the burst age": {200 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			press, reason := f.reportUnjoinedBurst(test.delay, test.joinCount)
			assert.Equal(t, handset.Reason(recordingclient.ReasonOtherGroup), reason)
			f.requireOutcome(f.members[1], press, receipt.OutcomeOtherGroup)
		})
	}
}
