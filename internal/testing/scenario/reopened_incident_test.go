package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestIncidentThatIsReopenedWithoutCoverageReportsItsEarlierBursts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	earlier := f.openIncidentWithBurst()
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(2 * time.Second)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeCreate, IsIncident: true, Members: directory.NewMembers(listener.Name())})
	outage.End()
	f.requireWithin(30*time.Second, func() bool { return len(listener.Core.Profile().Incidents) > 0 })
	listener.Call(func() { assert.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(30 * time.Second)
	events := f.listEvents(listener, handset.EventBurstMissed, earlier.Token)
	assert.Len(t, events, 1)
}

func TestIncidentThatClosesBeforeTheFirstProfileReportsTheBurstsOfThisRun(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	crash := f.InjectHandsetFault(workload.ActionKill, listener)
	earlier := f.openIncidentWithBurst()
	f.RunFor(10 * time.Second)
	listener.Uplink.Blocked = true
	crash.End()
	f.RunFor(3 * time.Second)
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(5 * time.Second)
	listener.Uplink.Blocked = false
	f.RunFor(30 * time.Second)
	assert.Len(t, f.listEvents(listener, handset.EventBurstMissed, press.Token), 1)
	assert.Empty(t, f.listEvents(listener, handset.EventBurstMissed, earlier.Token))
}

func TestUnseenIncidentWithTheNameOfAJoinedOneReportsItsBursts(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[0], f.members[1]
	earlier := f.openIncidentWithBurst()
	listener.Call(func() { assert.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(5 * time.Second)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(15 * time.Second)
	outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeCreate, IsIncident: true, Members: directory.NewMembers(talker.Name(), listener.Name())})
	f.RunFor(3 * time.Second)
	press := f.storeBurst(talker)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.RunFor(2 * time.Second)
	outage.End()
	f.RunFor(30 * time.Second)
	assert.Len(t, f.listEvents(listener, handset.EventBurstMissed, press.Token), 1)
	assert.Len(t, f.listEvents(listener, handset.EventBurstMissed, earlier.Token), 1)
}

func TestBurstThatStartsJustBeforeACloseIsReportedToAnUnansweredJoin(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.openIncidentWithBurst()
	listener.Uplink.Blocked = true
	listener.Call(func() { assert.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(time.Second)
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.requireWithin(time.Second, press.IsGranted)
	f.RunFor(40 * time.Millisecond)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete, IsIncident: true})
	f.requireWithin(time.Second, func() bool { return len(listener.Core.Profile().Incidents) == 0 })
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(3 * time.Second)
	listener.Uplink.Blocked = false
	f.requireEvent(listener, handset.EventBurstMissed, press.Token, 30*time.Second)
}
