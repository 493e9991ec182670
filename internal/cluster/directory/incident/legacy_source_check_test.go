package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

// setLowestVersion restarts one server with a protocol version.
func setLowestVersion(s *directorytest.Simulation, version wire.ProtocolVersion) {
	server := s.Servers[len(s.Servers)-1]
	server.ProtocolVersion = version
	s.InjectServerFault(workload.ActionKill, server).End()
	s.RunFor(10 * time.Second)
	require.Equal(s.T, version, s.Servers[0].Node.Overlay.ClusterVersion())
}

func startPartlyUpgradedIncident(t *testing.T) *directorytest.Simulation {
	s := directorytest.StartStormIncident(t)
	setLowestVersion(s, wire.ProtocolVersion3)
	return s
}

func TestUpgradeKeepsThePermissionsOfAnOpenIncident(t *testing.T) {
	s := startPartlyUpgradedIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	expected := []directory.MemberSpec{
		{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "bob", MaxPriority: 2}, {Name: "cy", MaxPriority: 2},
	}
	s.PutGroup("storm", expected...)
	setLowestVersion(s, wire.ProtocolVersion4)
	s.PutGroup("weather", directory.NewMembers("ann", "bob", "cy")...)
	s.RemoveGroupMember("north", "bob")
	s.RunFor(5 * time.Second)
	require.Equal(t, expected, s.FetchMembers("storm"))

	s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 1})
	s.RemoveGroupMember("south", "cy")
	s.RunFor(5 * time.Second)
	expected[0].MaxPriority = 1
	assert.Equal(t, expected[:2], s.FetchMembers("storm"))
}

func TestAdditionByNameIsUnconfirmedWhileTheMembersGroupHasNoMajority(t *testing.T) {
	s := startPartlyUpgradedIncident(t)
	group, majority := findSeparateName(s, "west", wire.GroupID)
	s.PutGroup(group, directory.NewMembers("dee")...)
	s.AddStormSources(group)
	s.RunFor(time.Second)
	require.NoError(t, directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", []directory.GroupChange{{Name: group, Members: []directory.MemberSpec{{Name: "dee", ReceiveOnly: true}}}}, done)
	})))
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	dee := directory.MemberSpec{Name: "dee", KeepsReceiveOnly: true}
	require.ErrorContains(t, addStormMember(s, "first", dee), "repeat the change")
	require.NoError(t, addStormMember(s, "", directory.MemberSpec{Name: "eve", KeepsReceiveOnly: true}), "eve follows no group")

	outage.End()
	s.RunFor(10 * time.Second)
	require.NoError(t, addStormMember(s, "second", dee))
	s.RemoveGroupMember(group, "dee")
	assert.True(t, s.FetchStormRestrictions()["dee"])
}

func TestRestrictionAppliesUnconfirmedWhileTheMembersGroupHasNoMajority(t *testing.T) {
	s := startPartlyUpgradedIncident(t)
	group, majority := findSeparateName(s, "west", wire.GroupID)
	s.PutGroup(group, directory.NewMembers("ann", "dee")...)
	s.AddStormSources(group)
	s.RunFor(time.Second)
	require.NoError(t, directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", []directory.GroupChange{{Name: group, RemovedMembers: []string{"ann", "dee"}}}, done)
	})))
	outage := s.InjectServerFault(workload.ActionKill, majority...)
	ann, dee := directory.MemberSpec{Name: "ann", MaxPriority: 2}, directory.MemberSpec{Name: "dee", MaxPriority: 2}
	require.NoError(t, addStormMember(s, "", ann), "north still permits priority 3")
	err := addStormMember(s, "first", dee)
	require.ErrorContains(t, err, "is in effect")
	assert.Equal(t, &directory.SourceCheckError{Incident: "storm", Handsets: []string{"dee"}}, err)
	assert.Contains(t, s.FetchMembers("storm"), dee)

	outage.End()
	s.RunFor(10 * time.Second)
	require.NotContains(t, s.FetchMembers("storm"), dee)
	require.Error(t, addStormMember(s, "first", dee), "a further attempt is not applied, so it must not confirm the change")
	require.NoError(t, addStormMember(s, "second", dee))
	s.RunFor(5 * time.Second)
	assert.Subset(t, s.FetchMembers("storm"), []directory.MemberSpec{ann, dee})
}

func TestRestrictionOfATaggedMemberNeedsItsRecord(t *testing.T) {
	s := startPartlyUpgradedIncident(t)
	name, majority := findSeparateName(s, "crew", wire.HandsetID)
	readable := directorytest.NameInRange("unit", directorytest.GetGroupRange("north"))
	for _, tagged := range []string{name, readable} {
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: tagged, Role: "dispatcher", Tags: []string{"line"}}))
	}
	_, err := s.ChangeIncident((*directoryservice.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Tags: []string{"line"}})
	require.NoError(t, err)
	s.RunFor(time.Second)
	s.InjectServerFault(workload.ActionKill, majority...)
	require.ErrorContains(t, addStormMember(s, "", directory.MemberSpec{Name: name, ReceiveOnly: true}), "is in effect")
	require.NoError(t, addStormMember(s, "", directory.MemberSpec{Name: readable, ReceiveOnly: true}))
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: readable, Tags: []string{}}))
	assert.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false, name: true}, s.FetchStormRestrictions())
}

func TestPartlyUpgradedOverlayRefusesAnImportWithMemberInputs(t *testing.T) {
	s, rangeID := directorytest.StartStormIncident(t), directorytest.GetGroupRange("storm")
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	exported, err := restore.SetExportVersion(s.ExportRange(rangeID))
	require.NoError(t, err)
	s.ImportRange(rangeID, exported)

	s = startPartlyUpgradedIncident(t)
	_, err = directorytest.CallNode(s, func(n *node.Node, done func(bool, error)) {
		n.Host.ImportRange(rangeID, exported, func(err error) { done(true, err) })
	})
	require.ErrorContains(t, err, "needs protocol version 4")
}
