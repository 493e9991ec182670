package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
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
	knownissue.ExpectFailure(t, "clients-80", func(t knownissue.T) { assert.Len(t, events, 1) })
}
