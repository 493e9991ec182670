package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// openIncidentWithBurst makes f.group a new incident of f.members, which only its talker joins.
func (f *recordingFixture) openIncidentWithBurst() *sim.Press {
	talker := f.members[0]
	var err error
	f.group, err = f.CreateGroup("storm", true, f.members[:1])
	require.NoError(f.t, err)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, IsIncident: true, Members: directory.MemberChanges{{Name: f.members[1].Name()}}})
	f.RunFor(3 * time.Second)
	return f.storeBurst(talker)
}

func TestIncidentThatOpensAndClosesWithoutCoverageReportsItsBursts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.openIncidentWithBurst()
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(2 * time.Second)
	outage.End()
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)

	f.InjectHandsetFault(workload.ActionKill, listener).End()
	f.RunFor(30 * time.Second)
	require.Len(t, f.listEvents(listener, handset.EventBurstMissed, press.Token), 1)
}

func TestIncidentBeforeTheFirstProfileReportsTheBurstsOfThisRun(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	earlier := f.openIncidentWithBurst()
	f.RunFor(10 * time.Second)
	listener.Uplink.Blocked = true
	crash.End()
	f.RunFor(3 * time.Second)
	press := f.storeBurst(f.members[0])
	f.RunFor(5 * time.Second)
	listener.Uplink.Blocked = false
	f.requireWithin(30*time.Second, func() bool { return len(listener.Core.Profile().Incidents) > 0 })
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)
	require.Empty(t, f.listEvents(listener, handset.EventBurstMissed, earlier.Token))
}
