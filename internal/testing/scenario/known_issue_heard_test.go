package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestBurstThatAnEarlierRunHadNotJoinedStaysInAnotherGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(10 * time.Second)
	f.storeBurst(f.members[0])
	press := f.storeBurst(f.members[0])
	f.requireOutcome(listener, press, recording.OutcomeOtherGroup)
	f.InjectHandsetFault(workload.ActionKill, listener).End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(30 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	knownissue.ExpectFailure(t, "heard-1", func(t knownissue.T) { assert.Equal(t, recording.OutcomeOtherGroup, outcome) })
}

func TestMemberThatIsRemovedWithoutCoverageWasOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{listener.Name()}})
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.RunFor(time.Minute)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	knownissue.ExpectFailure(t, "heard-2", func(t knownissue.T) { assert.Equal(t, recording.OutcomeOffline, outcome) })
}

func TestBurstThatACrashedRunPlayedInPartIsUnknown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	press := f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(time.Second)
	press.ReleaseButton()
	f.RunFor(10 * time.Second)
	crash.End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(30 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	knownissue.ExpectFailure(t, "use-6", func(t knownissue.T) { assert.Equal(t, recording.OutcomeUnknown, outcome) })
}

func TestMemberThatIsRemovedDuringABurstReportsWhatItPlayed(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	press := f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{listener.Name()}})
	f.RunFor(6 * time.Second)
	press.ReleaseButton()
	f.RunFor(time.Minute)
	playedCount := f.fetchDelivery(press.Token, listener.Name()).PlayedFrameCount
	knownissue.ExpectFailure(t, "fix-203", func(t knownissue.T) { assert.Positive(t, playedCount) })
}
