package scenario

import (
	"slices"
	"testing"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestIncidentReachesItsMembersAfterAnUnannouncedAddressChange(t *testing.T) {
	f := startCluster(t, 12)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	f.RunFor(time.Minute)
	incident := directory.GroupChange{Name: "storm", Mode: directory.ModeCreate, IsIncident: true}
	for _, member := range f.members {
		member.ChangeAddress()
		incident.Members = append(incident.Members, directory.MemberSpec{Name: member.Name()})
	}
	f.Servers[0].Call(func() {
		f.Servers[0].Node.Directory.ChangeGroups("dana", []directory.GroupChange{incident}, func([]directory.Outcome) {})
	})
	f.requireWithin(7*time.Second, func() bool {
		return !slices.ContainsFunc(f.members, func(member *sim.Handset) bool { return len(member.Core.Profile().Incidents) == 0 })
	})
}
