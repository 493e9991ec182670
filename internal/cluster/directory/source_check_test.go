package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// findSeparateName returns a name, and a majority of its range's replicas on servers that hold neither storm nor north.
func (s *simulation) findSeparateName(prefix string, computeID func(string) wire.ID) (name string, majority []*sim.Server) {
	incidentReplicas, _ := s.listReplicas(getGroupRange("storm"))
	sourceReplicas, _ := s.listReplicas(getGroupRange("north"))
	for index := 0; len(majority) < 2; index++ {
		name = fmt.Sprint(prefix, "-", index)
		majority, _ = s.listReplicas(computeID(name).Range(simulatedRangeCount))
		majority = slices.DeleteFunc(majority, func(server *sim.Server) bool {
			return slices.Contains(incidentReplicas, server) || slices.Contains(sourceReplicas, server)
		})
		require.Less(s.t, index, 1000)
	}
	return name, majority
}

func (s *simulation) addStormMember(operationID string, member directory.MemberSpec) error {
	return directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		change := directory.GroupChange{Name: "storm", Members: []directory.MemberSpec{member}}
		d.WithOrigin(directory.Origin{OperationID: operationID}).ChangeGroups("olivia", []directory.GroupChange{change}, done)
	}))
}

func TestAdditionByNameFollowsAChangeThatAnOutageDelays(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := startStormIncident(t)
		name, outage := s.lowerMemberDuringOutage()
		if isRemoved {
			s.removeGroupMember("north", name)
		}
		added := directory.MemberSpec{Name: name, MaxPriority: 2}
		s.putGroup("storm", added)
		outage.End()
		s.RunFor(30 * time.Second)
		assert.Contains(t, s.fetchMembers("storm"), added, "isRemoved: %t", isRemoved)
	}
}

func TestRestrictionDuringAnOutageMakesNoMemberPermanent(t *testing.T) {
	s := startStormIncident(t)
	name, majority := s.findSeparateName("crew", wire.HandsetID)
	s.putGroup("north", directory.MemberSpec{Name: name, MaxPriority: 1})
	s.addStormSources("north")
	s.RunFor(time.Second)
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	s.putGroup("north", directory.MemberSpec{Name: name, MaxPriority: 3})
	s.putGroup("storm", directory.MemberSpec{Name: name, MaxPriority: 2})
	outage.End()
	s.RunFor(30 * time.Second)
	s.removeGroupMember("north", name)
	assert.NotContains(t, s.fetchStormRestrictions(), name)
}

func TestRestrictionAppliesUnconfirmedWhileTheMembersGroupHasNoMajority(t *testing.T) {
	s := startStormIncident(t)
	group, majority := s.findSeparateName("west", wire.GroupID)
	s.putGroup(group, directory.NewMembers("ann", "dee")...)
	s.addStormSources(group)
	s.RunFor(time.Second)
	require.NoError(t, directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", []directory.GroupChange{{Name: group, RemovedMembers: []string{"ann", "dee"}}}, done)
	})))
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	ann, dee := directory.MemberSpec{Name: "ann", MaxPriority: 2}, directory.MemberSpec{Name: "dee", MaxPriority: 2}
	require.NoError(t, s.addStormMember("", ann), "north still permits priority 3")
	err := s.addStormMember("first", dee)
	require.ErrorContains(t, err, "is in effect")
	assert.Equal(t, &directory.SourceCheckError{Incident: "storm", Handsets: []string{"dee"}}, err)
	assert.Contains(t, s.fetchMembers("storm"), dee)

	outage.End()
	s.RunFor(10 * time.Second)
	require.NotContains(t, s.fetchMembers("storm"), dee)
	require.Error(t, s.addStormMember("first", dee), "a further attempt is not applied, so it must not confirm the change")
	require.NoError(t, s.addStormMember("second", dee))
	s.RunFor(5 * time.Second)
	assert.Subset(t, s.fetchMembers("storm"), []directory.MemberSpec{ann, dee})
}

func TestRestrictionOfATaggedMemberNeedsItsRecord(t *testing.T) {
	s := startStormIncident(t)
	name, majority := s.findSeparateName("crew", wire.HandsetID)
	readable := nameInRange("unit", getGroupRange("north"))
	for _, tagged := range []string{name, readable} {
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: tagged, Role: "dispatcher", Tags: []string{"line"}}))
	}
	_, err := s.changeIncident((*directory.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Tags: []string{"line"}})
	require.NoError(t, err)
	s.RunFor(time.Second)
	s.InjectServerFault(workload.ActionKill, majority...)
	require.ErrorContains(t, s.addStormMember("", directory.MemberSpec{Name: name, ReceiveOnly: true}), "is in effect")
	require.NoError(t, s.addStormMember("", directory.MemberSpec{Name: readable, ReceiveOnly: true}))
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: readable, Tags: []string{}}))
	assert.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false, name: true}, s.fetchStormRestrictions())
}
