package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
)

func addToStormByName(s *directorytest.Simulation, handset string) {
	_, err := s.ChangeIncident((*directoryservice.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Handsets: []string{handset}})
	require.NoError(s.T, err)
	s.RunFor(time.Second)
}

func TestMemberThatIsSelectedAgainByNameStaysAndFollowsItsGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	addToStormByName(s, "ann")
	for _, isReceiveOnly := range []bool{true, false, true} {
		s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: isReceiveOnly})
		assert.Equal(t, map[string]bool{"ann": isReceiveOnly, "bob": false, "cy": false}, s.FetchStormRestrictions())
		addToStormByName(s, "ann")
	}
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann", "bob"}})
	assert.Contains(t, s.FetchStormRestrictions(), "ann")
	assert.NotContains(t, s.FetchStormRestrictions(), "bob")
}

func TestMemberThatOnlyItsNameSelectsFollowsItsGroups(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}))
	s.PutGroup("west", directory.NewMembers("dee")...)
	s.RunFor(time.Second)
	addToStormByName(s, "dee")
	for _, isReceiveOnly := range []bool{true, false, true} {
		s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: isReceiveOnly})
		assert.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false, "dee": isReceiveOnly}, s.FetchStormRestrictions())
	}
	s.RemoveGroupMember("west", "dee")
	assert.True(t, s.FetchStormRestrictions()["dee"], "it stays, with its last permissions")
}

func TestMemberByNameFollowsAGroupThatTheIncidentSelectsLater(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}, directory.HandsetChange{Name: "cy"}))
	s.PutGroup("west", directory.NewMembers("dee")...)
	s.PutGroup("south", directory.NewMembers("cy")...)
	s.RunFor(time.Second)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: []string{"dee"}}))
	s.AddStormSources("south")
	s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true})
	require.Equal(t, map[string]bool{"cy": false, "dee": true}, s.FetchStormRestrictions())
	s.PutGroup("east", directory.NewMembers("dee")...)
	require.False(t, s.FetchStormRestrictions()["dee"], "each of its groups counts")
	s.AddStormSources("west")
	require.True(t, s.FetchStormRestrictions()["dee"], "only the selected group counts")
}

func TestSelectionByNameLiftsNoRestrictionOfASelectedGroup(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("west", directory.NewMembers("ann")...)
	s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	require.True(t, s.FetchStormRestrictions()["ann"])
	addToStormByName(s, "ann")
	require.True(t, s.FetchStormRestrictions()["ann"])
	s.PutGroup("north", directory.MemberSpec{Name: "ann"})
	require.False(t, s.FetchStormRestrictions()["ann"])
}

func TestHandsetThatJoinsByNameGetsThePermissionsOfItsSelectedGroup(t *testing.T) {
	for _, selectedIsReceiveOnly := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}))
		s.PutGroup("west", directory.NewMembers("ann", "dee")...)
		s.RemoveGroupMember("storm", "ann")
		s.PutGroup("north",
			directory.MemberSpec{Name: "ann", ReceiveOnly: selectedIsReceiveOnly},
			directory.MemberSpec{Name: "dee", ReceiveOnly: selectedIsReceiveOnly})
		require.Equal(t, map[string]bool{"bob": false, "cy": false}, s.FetchStormRestrictions())
		addToStormByName(s, "ann")
		addToStormByName(s, "dee")
		expected := map[string]bool{"ann": selectedIsReceiveOnly, "bob": false, "cy": false, "dee": selectedIsReceiveOnly}
		assert.Equal(t, expected, s.FetchStormRestrictions())
	}
}

func TestMemberByNameFollowsItsGroupsInAnIncidentThatInheritsIt(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}, directory.HandsetChange{Name: "eve"}))
	s.PutGroup("west", directory.MemberSpec{Name: "dee"}, directory.MemberSpec{Name: "eve", ReceiveOnly: true})
	s.RunFor(time.Second)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "flood", Handsets: []string{"dee", "eve"}}))
	s.ChangeGroups(directory.GroupChange{Name: "flood", Mode: directory.ModeUpdate, Members: directory.NewMembers("eve")})
	s.AddStormSources("flood")
	s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true})
	isReceiveOnly := s.FetchStormRestrictions()
	assert.True(t, isReceiveOnly["dee"])
	assert.False(t, isReceiveOnly["eve"], "a command has named its permission")
}

func TestMemberThatACommandAddsFollowsItsGroups(t *testing.T) {
	for name, selectMember := range map[string]func(*directorytest.Simulation){
		"no selection": func(*directorytest.Simulation) {},
		"group":        func(s *directorytest.Simulation) { s.AddStormSources("west") },
		"name":         func(s *directorytest.Simulation) { addToStormByName(s, "dee") },
	} {
		t.Run(name, func(t *testing.T) {
			s := directorytest.StartStormIncident(t)
			require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "dee"}))
			s.PutGroup("west", directory.MemberSpec{Name: "dee", MaxPriority: 2})
			s.PutGroup("storm", directory.MemberSpec{Name: "dee", KeepsReceiveOnly: true})
			selectMember(s)
			assert.Contains(t, s.FetchMembers("storm"), directory.MemberSpec{Name: "dee", MaxPriority: 2})
			granted := []directory.MemberSpec{{Name: "dee", ReceiveOnly: true, MaxPriority: 3}, {Name: "dee", MaxPriority: 1}}
			for _, member := range granted {
				s.PutGroup("west", member)
				assert.Contains(t, s.FetchMembers("storm"), member)
			}
			s.RemoveGroupMember("west", "dee")
			assert.Contains(t, s.FetchMembers("storm"), granted[1], "it stays, with its last permissions")
		})
	}
}

func TestMemberThatACommandAddsKeepsOnlyItsNamedPermissions(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("west", directory.NewMembers("dee", "eve")...)
	s.PutGroup("storm", directory.MemberSpec{Name: "dee"}, directory.MemberSpec{Name: "eve", KeepsReceiveOnly: true, MaxPriority: 2})
	s.AddStormSources("west")
	s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true, MaxPriority: 1}, directory.MemberSpec{Name: "eve", ReceiveOnly: true, MaxPriority: 1})
	assert.Subset(t, s.FetchMembers("storm"), []directory.MemberSpec{{Name: "dee", MaxPriority: 1}, {Name: "eve", ReceiveOnly: true, MaxPriority: 2}})
}

func TestMemberThatACommandKeepsFollowsItsOtherGroupsAfterLeavingTheSelectedOne(t *testing.T) {
	for _, hasLeftFirst := range []bool{false, true} {
		s := directorytest.StartStormIncident(t)
		s.PutGroup("west", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
		if hasLeftFirst {
			s.RemoveGroupMember("north", "ann")
		}
		s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true})
		s.RemoveGroupMember("north", "ann")
		assert.Contains(t, s.FetchMembers("storm"), directory.MemberSpec{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, "hasLeftFirst: %t", hasLeftFirst)
		s.PutGroup("west", directory.MemberSpec{Name: "ann"})
		assert.Contains(t, s.FetchMembers("storm"), directory.MemberSpec{Name: "ann", MaxPriority: 3}, "hasLeftFirst: %t", hasLeftFirst)
	}
}
