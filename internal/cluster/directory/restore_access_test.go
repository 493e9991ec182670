package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/node"
)

// backUpForRestore returns a function that restores the range of group. If isCorrectedBeforeImport is false, the
// range's own repair makes the corrections, as after a forced recovery.
func (s *simulation) backUpForRestore(group string, isCorrectedBeforeImport bool) (restore func()) {
	restoreCorrected, restoreRange := s.backUpGroup(group), s.backUpRanges()
	return func() {
		if isCorrectedBeforeImport {
			restoreCorrected(true)
		} else {
			restoreRange(getGroupRange(group))
		}
		s.requireRepaired()
	}
}

func TestRestoreKeepsAnIncidentClosedWhoseNameWasUsedAgain(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann", "bob")})
		firstVersion, restore := s.fetchVersion("storm"), s.backUpForRestore("storm", isCorrectedBeforeImport)
		require.NoError(t, s.closeStorm("dana"))
		s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("bob", "cy")})
		secondVersion := s.fetchVersion("storm")
		for range 2 {
			restore()
			assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("storm", firstVersion))
			assert.NotContains(t, s.listEntitled("storm", secondVersion), "ann")
			assert.ErrorContains(t, s.closeStorm("dana"), "is not open")
		}
	}
}

func TestRestoredGroupOmitsHandsetsThatWereDeletedAfterIt(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		name := nameInRange("truck", s.findIndependentRange(getGroupRange("north")))
		s.enrollHandset(name, "")
		s.putGroup("north", directory.NewMembers("ann", name)...)
		restore := s.backUpForRestore("north", isCorrectedBeforeImport)
		s.changeGroups(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"})
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
		s.enrollHandset(name, "")
		s.RunFor(time.Second)
		restore()
		assert.Equal(t, []string{"ann"}, s.fetchMemberNames("north"))

		s.putGroup("north", directory.NewMembers(name)...)
		restore()
		assert.Equal(t, []string{"ann", name}, s.fetchMemberNames("north"))
	}
}

func TestRestoreSeparatesAnIncidentsRestrictionFromLaterLapses(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startStormIncident(t)
		restore := s.backUpForRestore("storm", isCorrectedBeforeImport)
		limited := []directory.MemberSpec{{Name: "ann", MaxPriority: 2}, {Name: "bob", MaxPriority: 2}}
		s.putGroup("storm", limited...)
		s.changeGroups(directory.GroupChange{
			Name: "north", RemovedMembers: []string{"ann"}, Members: []directory.MemberSpec{{Name: "bob", ReceiveOnly: true}},
		})
		for range 2 {
			restore()
			require.Equal(t, map[string]bool{"bob": true, "cy": false}, s.fetchStormRestrictions())
		}
		s.putGroup("north", directory.NewMembers("ann", "bob")...)
		s.RunFor(5 * time.Second)
		assert.Equal(t, append(limited, directory.MemberSpec{Name: "cy", MaxPriority: 3}), s.fetchMembers("storm"))
	}
}

func TestRestoreKeepsRestrictionsThatTheBackupsMembersDoNotShow(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startStormIncident(t)
		s.putGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
		s.putGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 2})
		restore := s.backUpForRestore("storm", isCorrectedBeforeImport)
		s.putGroup("east", directory.NewMembers("dee")...)
		s.addStormSources("east")
		s.putGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true}, directory.MemberSpec{Name: "dee", ReceiveOnly: true})
		restore()
		require.NotContains(t, s.fetchStormRestrictions(), "dee")
		s.putGroup("north", directory.NewMembers("ann")...)
		s.addStormSources("east")
		assert.Equal(t, map[string]bool{"ann": true, "bob": false, "cy": false, "dee": true}, s.fetchStormRestrictions())
	}
}

func TestSecondRestoreKeepsARestrictionAndARemovalThatChangedNothing(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		restricted := []directory.MemberSpec{{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "cy", MaxPriority: 1}}
		s.putGroup("north", restricted...)
		restoreRestricted := s.backUpForRestore("north", isCorrectedBeforeImport)
		s.putGroup("north", directory.MemberSpec{Name: "ann"}, directory.MemberSpec{Name: "bob"}, directory.MemberSpec{Name: "cy", MaxPriority: 3})
		restoreUnrestricted := s.backUpForRestore("north", isCorrectedBeforeImport)
		restoreRestricted()
		s.changeGroups(directory.GroupChange{Name: "north", Members: restricted, RemovedMembers: []string{"bob"}})
		restoreUnrestricted()
		assert.Equal(t, restricted, s.fetchMembers("north"))
	}
}

func TestRollbackKeepsRestrictionsThatOnlyTheRecordsKnow(t *testing.T) {
	for _, group := range []string{"north", "storm"} {
		s := startSimulation(t, 1, 0)
		otherRange := s.findIndependentRange(getGroupRange(group))
		limited, muted := nameInRange("limited", otherRange), nameInRange("muted", otherRange)
		s.putGroup("north", directory.NewMembers(limited, muted)...)
		require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
		restore := s.backUpForRestore(group, false)
		restricted := []directory.MemberSpec{{Name: limited, MaxPriority: 1}, {Name: muted, ReceiveOnly: true, MaxPriority: 3}}
		s.putGroup(group, restricted...)
		s.RunFor(time.Second)
		for _, server := range s.Servers {
			server.Node.Directory.SetAuditReader(func(_ audit.Filter, done func(audit.Page, error)) { done(audit.Page{}, nil) })
		}
		restore()
		assert.Equal(t, restricted, s.fetchMembers(group))
	}
}

func TestRestoreKeepsAnIncidentsMemberThatReturnedByName(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startStormIncident(t)
		restore := s.backUpForRestore("storm", isCorrectedBeforeImport)
		s.changeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann", "bob"}})
		s.RunFor(time.Second)
		s.putGroup("storm", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
		s.putGroup("east", directory.NewMembers("ann")...)
		s.addStormSources("east")
		for range 2 {
			restore()
			assert.Equal(t, map[string]bool{"bob": true, "cy": false}, s.fetchStormRestrictions())
		}
	}
}

func TestRestoreKeepsTheDisplayNameOfALaterHandsetsBursts(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north")
	name, restore := nameInRange("truck", getGroupRange("north")), s.backUpForRestore("north", true)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: name, DisplayName: new("Ann Lee")}))
	talkedAt := s.WallClock()
	for range 2 {
		restore()
		names, _ := callNode(s, func(n *node.Node, done func(directory.NameHistory, error)) {
			n.Directory.FetchNameHistory([]string{name}, func(names directory.NameHistory) { done(names, nil) })
		})
		assert.Equal(t, "Ann Lee", names.GetDisplayName(name, talkedAt))
		_, err := s.fetchHandset(name)
		assert.ErrorContains(t, err, "does not exist")
	}
}

func TestRestoreKeepsTheRestrictionOfAHandsetThatTheBackupExcludes(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startStormIncident(t)
		s.removeGroupMember("storm", "ann")
		restore, limited := s.backUpForRestore("storm", isCorrectedBeforeImport), directory.MemberSpec{Name: "ann", MaxPriority: 1}
		s.putGroup("storm", limited)
		restore()
		s.putGroup("storm", directory.NewMembers("ann")...)
		assert.Contains(t, s.fetchMembers("storm"), limited)
	}
}

func TestRestoreKeepsTheRemovalOfAHandsetThatHadLeftAnIncident(t *testing.T) {
	s := startStormIncident(t)
	restoreStorm, restoreNorth := s.backUpGroup("storm"), s.backUpForRestore("north", true)
	s.removeGroupMember("north", "ann")
	s.RunFor(time.Second)
	require.NotContains(t, s.fetchMemberNames("storm"), "ann")
	s.removeGroupMember("storm", "ann")
	s.RunFor(time.Second)
	restoreStorm(true)
	restoreNorth()
	s.putGroup("north", directory.NewMembers("ann")...)
	s.RunFor(time.Second)
	assert.NotContains(t, s.fetchMemberNames("storm"), "ann")
}

func TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedAgain(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		s.putGroup("south")
		loseGroup := s.backUpForRestore("north", true)
		s.putGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		restore := s.backUpForRestore("north", isCorrectedBeforeImport)
		loseGroup()
		s.putGroup("north", directory.NewMembers("ann", "cy")...)
		s.removeGroupMember("north", "cy")
		restore()
		assert.Equal(t, []directory.MemberSpec{{Name: "ann", MaxPriority: 3}, {Name: "bob", MaxPriority: 3}}, s.fetchMembers("north"))
	}
}
