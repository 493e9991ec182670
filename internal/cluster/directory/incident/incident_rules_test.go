package incident_test

import (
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

func TestIncidentRestrictionSurvivesAMoveBetweenSourceGroups(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	require.True(t, s.FetchStormRestrictions()["ann"])
	s.RemoveGroupMember("north", "ann")
	s.PutGroup("south", directory.NewMembers("ann")...)
	isReceiveOnly := s.FetchStormRestrictions()
	require.Contains(t, isReceiveOnly, "ann")
	assert.True(t, isReceiveOnly["ann"])
}

func TestRepeatedRestrictionDoesNotMakeAnIncidentMemberPermanent(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	for _, name := range []string{"ann", "ann", "bob"} {
		s.PutGroup("storm", directory.MemberSpec{Name: name, ReceiveOnly: true})
	}
	s.RemoveGroupMember("north", "ann")
	s.RemoveGroupMember("north", "bob")
	members := s.FetchStormRestrictions()
	require.NotContains(t, members, "bob")
	assert.NotContains(t, members, "ann")
}

func TestMergingIncidentsKeepsRemovalsAndRestrictions(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "flood", Handsets: []string{"ann", "bob"}}))
	s.RemoveGroupMember("storm", "ann")
	s.PutGroup("storm", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
	expected := map[string]bool{"bob": true, "cy": false}
	require.Equal(t, expected, s.FetchStormRestrictions())
	s.AddStormSources("flood")
	actual := s.FetchStormRestrictions()
	assert.Equal(t, expected, actual)
}

func TestEmptyGroupCountsAsAnIncidentSource(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("staging")
	s.AddStormSources("north", "staging")
	s.PutGroup("staging", directory.NewMembers("ann")...)
	require.Contains(t, s.FetchStormRestrictions(), "ann")
	s.RemoveGroupMember("north", "ann")
	members := s.FetchStormRestrictions()
	assert.Contains(t, members, "ann")
}

func TestExtendingAnIncidentKeepsARestrictionInTransit(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
	// PutGroup would wait until the restriction has reached the incident.
	changes := []directory.GroupChange{{Name: "north", Members: []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}}}}
	outcomes := directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("dana", changes, done)
	})
	require.NoError(t, directory.FindError(outcomes))
	s.AddStormSources("north")
	isReceiveOnly := s.FetchStormRestrictions()
	require.True(t, isReceiveOnly["bob"])
	assert.True(t, isReceiveOnly["ann"])
}

func TestOnlyAChangeByNameLiftsAnIncidentRestriction(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	// The restriction has no effect while north gives the same.
	s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.PutGroup("north", directory.MemberSpec{Name: "ann"})
	require.True(t, s.FetchStormRestrictions()["ann"])
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: []string{"ann"}}))
	require.True(t, s.FetchStormRestrictions()["ann"])
	s.PutGroup("storm", directory.MemberSpec{Name: "ann"})
	s.AddStormSources("north")
	require.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false}, s.FetchStormRestrictions())
}

func TestIncidentInheritsTheRestrictionsOfASelectedIncident(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true}, directory.MemberSpec{Name: "cy", ReceiveOnly: true})
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm", "south"}}))
	s.RunFor(time.Second)
	s.PutGroup("weather", directory.NewMembers("ann", "cy")...)
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{
		{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "bob", MaxPriority: 3}, {Name: "cy", MaxPriority: 3},
	}, s.FetchMembers("flood"))
}

func TestRelaxedRestrictionDoesNotMakeAnIncidentMemberPermanent(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", MaxPriority: 1})
	s.RunFor(5 * time.Second)
	for _, name := range []string{"ann", "bob"} {
		s.PutGroup("storm", directory.MemberSpec{Name: name, MaxPriority: 2})
		s.RemoveGroupMember("north", name)
	}
	// bob got more than his group gave, which counts as an addition by name.
	assert.Equal(t, map[string]bool{"bob": false, "cy": false}, s.FetchStormRestrictions())
}

func TestIncidentPermissionsFollowTheRoleOfATaggedHandset(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Role: "dispatcher", Tags: []string{"line"}}))
	s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.RunFor(time.Second)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}))
	for _, role := range []string{"dispatcher", "crew", "dispatcher"} {
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Role: role}))
		assert.Equal(t, map[string]bool{"ann": role == "crew"}, s.FetchStormRestrictions(), role)
	}
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Role: "operator"}))
	assert.Equal(t, map[string]bool{"ann": true}, s.FetchStormRestrictions())
}

func TestDeletionExcludesNoLaterHandsetOfThatNameFromAnIncident(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "ann"}))
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann"}))
	s.PutGroup("north", directory.NewMembers("ann")...)
	require.NotContains(t, s.FetchStormRestrictions(), "ann")
	s.AddStormSources("north")
	assert.Contains(t, s.FetchStormRestrictions(), "ann")
}

func TestRestoreKeepsASelectedMemberThatWasLaterAddedByName(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	restoreIncident, restoreSource := s.BackUpGroup("storm"), s.BackUpGroup("north")
	restoreRange := s.BackUpRanges()
	s.PutGroup("storm", directory.NewMembers("bob")...)
	s.RemoveGroupMember("north", "bob")
	require.Contains(t, s.FetchStormRestrictions(), "bob")
	restoreIncident(true)
	restoreSource(true)
	restoreRange(wire.HandsetID("bob").Range(directorytest.SimulatedRangeCount))
	s.RunFor(30 * time.Second)
	assert.Contains(t, s.FetchStormRestrictions(), "bob")
}

func TestIncidentKeepsANamedPermissionThatExceedsTheGroups(t *testing.T) {
	newTalker := func(priority int) directory.MemberSpec {
		return directory.MemberSpec{Name: "ann", MaxPriority: priority}
	}
	newListener := func(priority int) directory.MemberSpec {
		return directory.MemberSpec{Name: "ann", ReceiveOnly: true, MaxPriority: priority}
	}
	type step struct {
		group  string
		member directory.MemberSpec
	}
	for name, steps := range map[string][]step{
		"equal priority":     {{"north", newTalker(1)}, {"storm", newTalker(1)}, {"storm", newTalker(2)}},
		"group lowered last": {{"storm", newTalker(1)}, {"north", newTalker(1)}, {"storm", newTalker(2)}},
		"lower priority":     {{"north", newListener(2)}, {"storm", newListener(1)}, {"storm", newListener(3)}},
		"both receive-only":  {{"north", newListener(3)}, {"storm", newListener(1)}, {"storm", newTalker(1)}},
		"raised and lowered": {{"north", newListener(3)}, {"storm", newTalker(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := directorytest.StartStormIncident(t)
			for _, step := range steps {
				s.PutGroup(step.group, step.member)
				s.RunFor(5 * time.Second)
				require.Contains(t, s.FetchMembers("storm"), step.member)
			}
			s.RemoveGroupMember("north", "ann")
			assert.Contains(t, s.FetchStormRestrictions(), "ann")
		})
	}
}

func TestRelaxedInheritedRestrictionIsComparedWithTheGroups(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", MaxPriority: 1}, directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.RunFor(5 * time.Second)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm"}}))
	s.RunFor(5 * time.Second)
	for _, name := range []string{"ann", "bob"} {
		s.PutGroup("flood", directory.MemberSpec{Name: name, MaxPriority: 2})
		s.RemoveGroupMember("north", name)
	}
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{{Name: "bob", MaxPriority: 2}, {Name: "cy", MaxPriority: 3}}, s.FetchMembers("flood"))
}

func TestDeletionEndsTheRestrictionOfAFormerIncidentMember(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.RemoveGroupMember("north", "ann")
	require.NotContains(t, s.FetchStormRestrictions(), "ann")
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "ann"}))
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann"}))
	s.PutGroup("north", directory.NewMembers("ann")...)
	s.RunFor(5 * time.Second)
	s.AddStormSources("north")
	assert.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false}, s.FetchStormRestrictions())
}

// A restore repeats lost permissions with a derived change.
func TestDerivedChangeReplacesThePermissionsOfACrewWithoutGroups(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Tags: []string{"line"}}))
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}))
	s.ChangeGroups(directory.GroupChange{
		Name: "storm", IsDerived: true, Members: []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}},
	})
	s.RunFor(time.Second)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: "ann", Tags: []string{"line", "other"}}))
	assert.Equal(t, map[string]bool{"ann": true}, s.FetchStormRestrictions())
}

func TestAdditionByNameFollowsAConfirmedChangeOfTheMembersGroups(t *testing.T) {
	for name, change := range map[string]directory.GroupChange{
		"lowered": {Name: "north", Members: []directory.MemberSpec{{Name: "ann", MaxPriority: 1}}},
		"removed": {Name: "north", RemovedMembers: []string{"ann"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, added := directorytest.StartStormIncident(t), directory.MemberSpec{Name: "ann", MaxPriority: 2}
			require.NoError(t, directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
				d.ChangeGroups("olivia", []directory.GroupChange{change}, done)
			})))
			s.PutGroup("storm", added)
			s.RunFor(5 * time.Second)
			assert.Contains(t, s.FetchMembers("storm"), added)
		})
	}
}

// lowerMemberDuringOutage limits a member of storm to priority 1 in north, while its record has no majority.
func lowerMemberDuringOutage(s *directorytest.Simulation) (name string, outage *sim.Fault) {
	name, stopped := findSeparateName(s, "crew", wire.HandsetID)
	s.PutGroup("north", directory.NewMembers(name)...)
	s.AddStormSources("north")
	s.RunFor(time.Second)
	outage = s.InjectServerFault(workload.ActionKill, stopped...)
	s.PutGroup("north", directory.MemberSpec{Name: name, MaxPriority: 1})
	return name, outage
}

func TestIncidentMemberCanBeRestrictedWhileItsRecordHasNoMajority(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	name, _ := lowerMemberDuringOutage(s)
	s.PutGroup("storm", directory.MemberSpec{Name: name, ReceiveOnly: true})
	assert.True(t, s.FetchStormRestrictions()[name])
}

func TestRestoreKeepsAMemberThatWasAddedByName(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	restoreIncident, restoreSource := s.BackUpGroup("storm"), s.BackUpGroup("north")
	restoreRange := s.BackUpRanges()
	s.PutGroup("storm", directory.NewMembers("bob")...)
	s.RemoveGroupMember("north", "bob")
	s.RemoveGroupMember("north", "ann")
	restoreRange(wire.HandsetID("bob").Range(directorytest.SimulatedRangeCount))
	restoreIncident(true)
	restoreSource(true)
	s.RunFor(30 * time.Second)
	assert.Equal(t, map[string]bool{"bob": false, "cy": false}, s.FetchStormRestrictions())
}
