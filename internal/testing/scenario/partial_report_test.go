package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) addToGroup(member *sim.Handset) {
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: member.Name()}}})
}

func (f *recordingFixture) removeFromGroup(member *sim.Handset) {
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{member.Name()}})
}

// requirePlayedCount expects that listener has played frames of no other burst than that of press.
func (f *recordingFixture) requirePlayedCount(listener *sim.Handset, press *sim.Press, expected receipt.Outcome) {
	f.t.Helper()
	f.requireOutcome(listener, press, expected)
	require.Positive(f.t, listener.PlayedFrames)
	require.EqualValues(f.t, listener.PlayedFrames, f.fetchDelivery(press.Token, listener.Name()).PlayedFrameCount)
}

// addMemberDuringBurst returns once members[1] plays a burst that was granted before its membership.
func (f *recordingFixture) addMemberDuringBurst() *sim.Press {
	added := f.members[1]
	f.removeFromGroup(added)
	f.RunFor(10 * time.Second)
	press := f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.addToGroup(added)
	f.requireWithin(25*time.Second, func() bool { return added.PlayedFrames > 50 })
	return press
}

func TestAddedMemberThatLosesCoverageReportsWhatItPlayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener, press := f.members[1], f.addMemberDuringBurst()
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.RunFor(2 * time.Second)
	press.ReleaseButton()
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.RunFor(20 * time.Second)
	f.requirePlayedCount(listener, press, receipt.OutcomeFramesLost)
}

func TestAddedMemberThatLeavesReportsWhatItPlayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener, press := f.members[1], f.addMemberDuringBurst()
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(2 * time.Second)
	press.ReleaseButton()
	f.requirePlayedCount(listener, press, receipt.OutcomeOtherGroup)
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.requirePlayedCount(listener, press, receipt.OutcomeOtherGroup)
}

func TestMemberThatIsRemovedDuringABurstReportsWhatItPlayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener, press := f.members[1], f.removeMemberDuringBurst()
	press.ReleaseButton()
	f.requirePlayedCount(listener, press, receipt.OutcomeFramesLost)
}

func TestMemberThatIsRemovedAndAddedDuringABurstReportsBothParts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener, press := f.members[1], f.removeMemberDuringBurst()
	firstCount := listener.PlayedFrames
	f.addToGroup(listener)
	f.requireWithin(25*time.Second, func() bool { return listener.PlayedFrames > 2*firstCount })
	press.ReleaseButton()
	f.requirePlayedCount(listener, press, receipt.OutcomeFramesLost)
}

// removeMemberDuringBurst returns a burst that continues after the removal of members[1].
func (f *recordingFixture) removeMemberDuringBurst() *sim.Press {
	press := f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.removeFromGroup(f.members[1])
	f.RunFor(6 * time.Second)
	return press
}

// restartAfterUnjoinedBursts returns the outcome of the last of burstCount bursts that an earlier run had not joined.
func (f *recordingFixture) restartAfterUnjoinedBursts(burstCount int) receipt.Outcome {
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(10 * time.Second)
	var press *sim.Press
	for range burstCount {
		press = f.storeBurst(f.members[0])
	}
	f.requireOutcome(listener, press, receipt.OutcomeOtherGroup)
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(30 * time.Second)
	return f.fetchDelivery(press.Token, listener.Name()).Outcome
}

func TestFirstBurstThatAnEarlierRunHadNotJoinedStaysInAnotherGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	require.Equal(t, receipt.OutcomeOtherGroup, f.restartAfterUnjoinedBursts(1))
}

// crashDuringBurst returns the outcome of a burst during which members[1] crashes. Its next run names heard.
func (f *recordingFixture) crashDuringBurst(heard *sim.Press) receipt.Outcome {
	listener := f.members[1]
	press := f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(time.Second)
	press.ReleaseButton()
	f.RunFor(10 * time.Second)
	crash.End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(30 * time.Second)
	return f.fetchDelivery(press.Token, listener.Name()).Outcome
}

func TestBurstThatACrashedRunPlayedInPartIsUnknown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	require.Equal(t, receipt.OutcomeUnknown, f.crashDuringBurst(f.storeBurst(f.members[0])))
}
