package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startStormIncident opens the incident storm for the groups north (ann and bob) and south (cy).
func startStormIncident(t *testing.T) *simulation {
	s := startSimulation(t, 1, 0)
	for _, name := range []string{"ann", "bob", "cy"} {
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: name}))
	}
	s.putGroup("north", directory.NewMembers("ann", "bob")...)
	s.putGroup("south", directory.NewMembers("cy")...)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north", "south"}}))
	s.RunFor(time.Second)
	return s
}

func (s *simulation) addStormSources(groups ...string) {
	_, err := s.changeIncident((*directory.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Groups: groups})
	require.NoError(s.t, err)
}

func (s *simulation) removeGroupMember(group, name string) {
	s.changeGroups(directory.GroupChange{Name: group, RemovedMembers: []string{name}})
}

// fetchStormRestrictions returns ReceiveOnly for each member of storm, after the 5 s that a change may take.
func (s *simulation) fetchStormRestrictions() map[string]bool {
	s.RunFor(5 * time.Second)
	isReceiveOnly := map[string]bool{}
	for _, member := range s.fetchMembers("storm") {
		isReceiveOnly[member.Name] = member.ReceiveOnly
	}
	return isReceiveOnly
}

func TestIncidentRestrictionSurvivesAMoveBetweenSourceGroups(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	require.True(t, s.fetchStormRestrictions()["ann"])
	s.removeGroupMember("north", "ann")
	s.putGroup("south", directory.NewMembers("ann")...)
	isReceiveOnly := s.fetchStormRestrictions()
	require.Contains(t, isReceiveOnly, "ann")
	assert.True(t, isReceiveOnly["ann"])
}

func TestRepeatedRestrictionDoesNotMakeAnIncidentMemberPermanent(t *testing.T) {
	s := startStormIncident(t)
	for _, name := range []string{"ann", "ann", "bob"} {
		s.putGroup("storm", directory.MemberSpec{Name: name, ReceiveOnly: true})
	}
	s.removeGroupMember("north", "ann")
	s.removeGroupMember("north", "bob")
	members := s.fetchStormRestrictions()
	require.NotContains(t, members, "bob")
	assert.NotContains(t, members, "ann")
}

func TestMergingIncidentsKeepsRemovalsAndRestrictions(t *testing.T) {
	s := startStormIncident(t)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "flood", Handsets: []string{"ann", "bob"}}))
	s.removeGroupMember("storm", "ann")
	s.putGroup("storm", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
	expected := map[string]bool{"bob": true, "cy": false}
	require.Equal(t, expected, s.fetchStormRestrictions())
	s.addStormSources("flood")
	actual := s.fetchStormRestrictions()
	assert.Equal(t, expected, actual)
}

func TestEmptyGroupCountsAsAnIncidentSource(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("staging")
	s.addStormSources("north", "staging")
	s.putGroup("staging", directory.NewMembers("ann")...)
	require.Contains(t, s.fetchStormRestrictions(), "ann")
	s.removeGroupMember("north", "ann")
	members := s.fetchStormRestrictions()
	assert.Contains(t, members, "ann")
}

func TestExtendingAnIncidentKeepsARestrictionInTransit(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("north", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
	// putGroup would wait until the restriction has reached the incident.
	changes := []directory.GroupChange{{Name: "north", Members: []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}}}}
	outcomes := callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("dana", changes, done)
	})
	require.NoError(t, directory.FindError(outcomes))
	s.addStormSources("north")
	isReceiveOnly := s.fetchStormRestrictions()
	require.True(t, isReceiveOnly["bob"])
	assert.True(t, isReceiveOnly["ann"])
}

func TestOnlyAChangeByNameLiftsAnIncidentRestriction(t *testing.T) {
	s := startStormIncident(t)
	// The restriction has no effect while north gives the same.
	s.putGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.putGroup("north", directory.MemberSpec{Name: "ann"})
	require.True(t, s.fetchStormRestrictions()["ann"])
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: []string{"ann"}}))
	require.True(t, s.fetchStormRestrictions()["ann"])
	s.putGroup("storm", directory.MemberSpec{Name: "ann"})
	s.addStormSources("north")
	require.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false}, s.fetchStormRestrictions())
}

func TestIncidentInheritsTheRestrictionsOfASelectedIncident(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true}, directory.MemberSpec{Name: "cy", ReceiveOnly: true})
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm", "south"}}))
	s.RunFor(time.Second)
	s.putGroup("weather", directory.NewMembers("ann", "cy")...)
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{
		{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "bob", MaxPriority: 3}, {Name: "cy", MaxPriority: 3},
	}, s.fetchMembers("flood"))
}

func TestRelaxedRestrictionDoesNotMakeAnIncidentMemberPermanent(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.putGroup("storm", directory.MemberSpec{Name: "ann", MaxPriority: 1})
	s.RunFor(5 * time.Second)
	for _, name := range []string{"ann", "bob"} {
		s.putGroup("storm", directory.MemberSpec{Name: name, MaxPriority: 2})
		s.removeGroupMember("north", name)
	}
	// bob got more than his group gave, which counts as an addition by name.
	assert.Equal(t, map[string]bool{"bob": false, "cy": false}, s.fetchStormRestrictions())
}

func TestIncidentPermissionsFollowTheRoleOfATaggedHandset(t *testing.T) {
	s := startSimulation(t, 1, 0)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Role: "dispatcher", Tags: []string{"line"}}))
	s.putGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.RunFor(time.Second)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}))
	for _, role := range []string{"dispatcher", "crew", "dispatcher"} {
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Role: role}))
		assert.Equal(t, map[string]bool{"ann": role == "crew"}, s.fetchStormRestrictions(), role)
	}
	s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Role: "operator"}))
	assert.Equal(t, map[string]bool{"ann": true}, s.fetchStormRestrictions())
}

func TestDeletionExcludesNoLaterHandsetOfThatNameFromAnIncident(t *testing.T) {
	s := startStormIncident(t)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "ann"}))
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann"}))
	s.putGroup("north", directory.NewMembers("ann")...)
	require.NotContains(t, s.fetchStormRestrictions(), "ann")
	s.addStormSources("north")
	assert.Contains(t, s.fetchStormRestrictions(), "ann")
}

func TestRestoreKeepsASelectedMemberThatWasLaterAddedByName(t *testing.T) {
	s := startStormIncident(t)
	restoreIncident, restoreSource := s.backUpGroup("storm"), s.backUpGroup("north")
	restoreRange := s.backUpRanges()
	s.putGroup("storm", directory.NewMembers("bob")...)
	s.removeGroupMember("north", "bob")
	require.Contains(t, s.fetchStormRestrictions(), "bob")
	restoreIncident(true)
	restoreSource(true)
	restoreRange(wire.HandsetID("bob").Range(simulatedRangeCount))
	s.RunFor(30 * time.Second)
	assert.Contains(t, s.fetchStormRestrictions(), "bob")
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
			s := startStormIncident(t)
			for _, step := range steps {
				s.putGroup(step.group, step.member)
				s.RunFor(5 * time.Second)
				require.Contains(t, s.fetchMembers("storm"), step.member)
			}
			s.removeGroupMember("north", "ann")
			assert.Contains(t, s.fetchStormRestrictions(), "ann")
		})
	}
}

func TestRelaxedInheritedRestrictionIsComparedWithTheGroups(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("north", directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.putGroup("storm", directory.MemberSpec{Name: "ann", MaxPriority: 1}, directory.MemberSpec{Name: "bob", MaxPriority: 1})
	s.RunFor(5 * time.Second)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm"}}))
	s.RunFor(5 * time.Second)
	for _, name := range []string{"ann", "bob"} {
		s.putGroup("flood", directory.MemberSpec{Name: name, MaxPriority: 2})
		s.removeGroupMember("north", name)
	}
	s.RunFor(5 * time.Second)
	assert.Equal(t, []directory.MemberSpec{{Name: "bob", MaxPriority: 2}, {Name: "cy", MaxPriority: 3}}, s.fetchMembers("flood"))
}

func TestDeletionEndsTheRestrictionOfAFormerIncidentMember(t *testing.T) {
	s := startStormIncident(t)
	s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
	s.removeGroupMember("north", "ann")
	require.NotContains(t, s.fetchStormRestrictions(), "ann")
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "ann"}))
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann"}))
	s.putGroup("north", directory.NewMembers("ann")...)
	s.RunFor(5 * time.Second)
	s.addStormSources("north")
	assert.Equal(t, map[string]bool{"ann": false, "bob": false, "cy": false}, s.fetchStormRestrictions())
}

// A restore repeats lost permissions with a derived change.
func TestDerivedChangeReplacesThePermissionsOfACrewWithoutGroups(t *testing.T) {
	s := startSimulation(t, 1, 0)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Tags: []string{"line"}}))
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}))
	s.changeGroups(directory.GroupChange{
		Name: "storm", IsDerived: true, Members: []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}},
	})
	s.RunFor(time.Second)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: "ann", Tags: []string{"line", "other"}}))
	assert.Equal(t, map[string]bool{"ann": true}, s.fetchStormRestrictions())
}

func TestAdditionByNameFollowsAConfirmedChangeOfTheMembersGroups(t *testing.T) {
	for name, change := range map[string]directory.GroupChange{
		"lowered": {Name: "north", Members: []directory.MemberSpec{{Name: "ann", MaxPriority: 1}}},
		"removed": {Name: "north", RemovedMembers: []string{"ann"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, added := startStormIncident(t), directory.MemberSpec{Name: "ann", MaxPriority: 2}
			require.NoError(t, directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
				d.ChangeGroups("olivia", []directory.GroupChange{change}, done)
			})))
			s.putGroup("storm", added)
			s.RunFor(5 * time.Second)
			assert.Contains(t, s.fetchMembers("storm"), added)
		})
	}
}

// lowerMemberDuringOutage limits a member of storm to priority 1 in north, while its record has no majority.
func (s *simulation) lowerMemberDuringOutage() (name string, outage *sim.Fault) {
	name, stopped := s.findSeparateName("crew", wire.HandsetID)
	s.putGroup("north", directory.NewMembers(name)...)
	s.addStormSources("north")
	s.RunFor(time.Second)
	outage = s.InjectServerFault(workload.ActionKill, stopped...)
	s.putGroup("north", directory.MemberSpec{Name: name, MaxPriority: 1})
	return name, outage
}

func TestIncidentMemberCanBeRestrictedWhileItsRecordHasNoMajority(t *testing.T) {
	s := startStormIncident(t)
	name, _ := s.lowerMemberDuringOutage()
	s.putGroup("storm", directory.MemberSpec{Name: name, ReceiveOnly: true})
	assert.True(t, s.fetchStormRestrictions()[name])
}

func TestRestoreKeepsAMemberThatWasAddedByName(t *testing.T) {
	s := startStormIncident(t)
	restoreIncident, restoreSource := s.backUpGroup("storm"), s.backUpGroup("north")
	restoreRange := s.backUpRanges()
	s.putGroup("storm", directory.NewMembers("bob")...)
	s.removeGroupMember("north", "bob")
	s.removeGroupMember("north", "ann")
	restoreRange(wire.HandsetID("bob").Range(simulatedRangeCount))
	restoreIncident(true)
	restoreSource(true)
	s.RunFor(30 * time.Second)
	assert.Equal(t, map[string]bool{"bob": false, "cy": false}, s.fetchStormRestrictions())
}
