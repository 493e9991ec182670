package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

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
	assert.Equal(t, receipt.OutcomeOffline, outcome)
}

func TestFirstBurstAfterACrashWasMissedOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	heard := f.storeBurst(f.members[0])
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	f.RunFor(time.Minute)
	press := f.storeBurst(f.members[0])
	f.RunFor(10 * time.Second)
	crash.End()
	listener.Call(func() { listener.Core.Recordings().ReportMissedAfter(f.group.Name, heard.Token) })
	f.RunFor(30 * time.Second)
	outcome := f.fetchDelivery(press.Token, listener.Name()).Outcome
	assert.Equal(t, receipt.OutcomeOffline, outcome)
}

func TestBurstThatAnEarlierRunHadNotJoinedStaysInAnotherGroup(t *testing.T) {
	outcome := startRecordedGroup(t, sim.Config{ServerCount: 3}).restartAfterUnjoinedBursts(2)
	assert.Equal(t, receipt.OutcomeOtherGroup, outcome)
}

func TestBurstOfACrashThatFollowsAMissedBurstIsUnknown(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	heard := f.storeBurst(f.members[0])
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, f.members[1])
	f.storeBurst(f.members[0])
	deadZone.End()
	f.RunFor(15 * time.Second)
	outcome := f.crashDuringBurst(heard)
	assert.Equal(t, receipt.OutcomeUnknown, outcome)
}

func TestNextRunAnswersForTheBurstsAfterACrashWithoutReportMissedAfter(t *testing.T) {
	for name, expected := range map[string]receipt.Outcome{"saved": receipt.OutcomeOffline, "lost": receipt.OutcomeUnknown} {
		t.Run("the receipts are "+name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			listener, heard := f.members[1], f.storeBurst(f.members[0])
			f.RunFor(3 * time.Second) // The receipt waits for the next refresh.
			crash := f.InjectHandsetFault(workload.ActionKill, listener)
			missed := f.storeBurst(f.members[0])
			if f.RunFor(10 * time.Second); name == "lost" {
				listener.SavedReceipts = nil
			}
			crash.End()
			f.requireOutcome(listener, missed, expected)
			if name == "saved" {
				f.requireOutcome(listener, heard, receipt.OutcomeLive)
			}
		})
	}
}

func TestMemberThatNeverEnrolledWasOffline(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeHandsetAt(f.Servers[0], directory.HandsetChange{Name: "spare", IssueCode: true})
	f.changeGroup(directory.GroupChange{Members: directory.NewMembers("spare")})
	delivery := f.fetchDelivery(f.storeBurst(f.members[0]).Token, "spare")
	assert.Equal(t, receipt.OutcomeOffline, delivery.Outcome)
	assert.Contains(t, delivery.Explanation, "had not enrolled")
}
