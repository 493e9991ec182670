package incident_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// findSeparateName returns a name, and a majority of its range's replicas on servers that hold neither storm nor north.
func findSeparateName(s *directorytest.Simulation, prefix string, computeID func(string) wire.ID) (name string, majority []*sim.Server) {
	incidentReplicas, _ := s.ListVoters(directorytest.GetGroupRange("storm"))
	sourceReplicas, _ := s.ListVoters(directorytest.GetGroupRange("north"))
	for index := 0; len(majority) < 2; index++ {
		name = fmt.Sprint(prefix, "-", index)
		majority, _ = s.ListVoters(computeID(name).Range(directorytest.SimulatedRangeCount))
		majority = slices.DeleteFunc(majority, func(server *sim.Server) bool {
			return slices.Contains(incidentReplicas, server) || slices.Contains(sourceReplicas, server)
		})
		require.Less(s.T, index, 1000)
	}
	return name, majority
}

func addStormMember(s *directorytest.Simulation, operationID string, member directory.MemberSpec) error {
	return directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		change := directory.GroupChange{Name: "storm", Members: []directory.MemberSpec{member}}
		d.WithOrigin(directoryservice.Origin{OperationID: operationID}).ChangeGroups("olivia", []directory.GroupChange{change}, done)
	}))
}

func TestAdditionByNameFollowsAChangeThatAnOutageDelays(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := directorytest.StartStormIncident(t)
		name, outage := lowerMemberDuringOutage(s)
		if isRemoved {
			s.RemoveGroupMember("north", name)
		}
		added := directory.MemberSpec{Name: name, MaxPriority: 2}
		s.PutGroup("storm", added)
		outage.End()
		s.RunFor(30 * time.Second)
		assert.Contains(t, s.FetchMembers("storm"), added, "isRemoved: %t", isRemoved)
	}
}

func TestRestrictionDuringAnOutageMakesNoMemberPermanent(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	name, majority := findSeparateName(s, "crew", wire.HandsetID)
	s.PutGroup("north", directory.MemberSpec{Name: name, MaxPriority: 1})
	s.AddStormSources("north")
	s.RunFor(time.Second)
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	s.PutGroup("north", directory.MemberSpec{Name: name, MaxPriority: 3})
	s.PutGroup("storm", directory.MemberSpec{Name: name, MaxPriority: 2})
	outage.End()
	s.RunFor(30 * time.Second)
	s.RemoveGroupMember("north", name)
	assert.NotContains(t, s.FetchStormRestrictions(), name)
}

func TestAdditionByNameIsConfirmedWhileTheMembersGroupHasNoMajority(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	group, majority := findSeparateName(s, "west", wire.GroupID)
	s.PutGroup(group, directory.NewMembers("dee")...)
	s.AddStormSources(group)
	s.RunFor(time.Second)
	s.ChangeGroups(directory.GroupChange{Name: group, Members: []directory.MemberSpec{{Name: "dee", ReceiveOnly: true}}})
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	startedAt := s.Now()
	require.NoError(t, addStormMember(s, "", directory.MemberSpec{Name: "dee", KeepsReceiveOnly: true}))
	assert.Less(t, s.Now()-startedAt, time.Second)

	outage.End()
	s.RunFor(10 * time.Second)
	s.RemoveGroupMember(group, "dee")
	assert.True(t, s.FetchStormRestrictions()["dee"])
}
