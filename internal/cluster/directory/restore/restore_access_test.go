package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/directorytest"
)

// backUpForRestore returns a function that restores the range of group. If isCorrectedBeforeImport is false, the
// range's own repair makes the corrections, as after a forced recovery.
func backUpForRestore(s *directorytest.Simulation, group string, isCorrectedBeforeImport bool) (restore func()) {
	restoreCorrected, restoreRange := s.BackUpGroup(group), s.BackUpRanges()
	return func() {
		if isCorrectedBeforeImport {
			restoreCorrected(true)
		} else {
			restoreRange(directorytest.GetGroupRange(group))
		}
		requireRepaired(s)
	}
}

func TestRestoreKeepsAnIncidentClosedWhoseNameWasUsedAgain(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		s.ChangeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann", "bob")})
		firstVersion, restore := s.FetchVersion("storm"), backUpForRestore(s, "storm", isCorrectedBeforeImport)
		require.NoError(t, s.CloseStorm("dana"))
		s.ChangeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("bob", "cy")})
		secondVersion := s.FetchVersion("storm")
		for range 2 {
			restore()
			assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("storm", firstVersion))
			assert.NotContains(t, s.ListEntitled("storm", secondVersion), "ann")
			assert.ErrorContains(t, s.CloseStorm("dana"), "is not open")
		}
	}
}

func TestRestoredGroupOmitsHandsetsThatWereDeletedAfterIt(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		name := directorytest.NameInRange("truck", findIndependentRange(s, directorytest.GetGroupRange("north")))
		s.EnrollHandset(name, "")
		s.PutGroup("north", directory.NewMembers("ann", name)...)
		restore := backUpForRestore(s, "north", isCorrectedBeforeImport)
		s.ChangeGroups(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"})
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
		s.EnrollHandset(name, "")
		s.RunFor(time.Second)
		restore()
		assert.Equal(t, []string{"ann"}, fetchMemberNames(s, "north"))

		s.PutGroup("north", directory.NewMembers(name)...)
		restore()
		assert.Equal(t, []string{"ann", name}, fetchMemberNames(s, "north"))
	}
}

func TestRestoreSeparatesAnIncidentsRestrictionFromLaterLapses(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		restore := backUpForRestore(s, "storm", isCorrectedBeforeImport)
		limited := []directory.MemberSpec{{Name: "ann", MaxPriority: 2}, {Name: "bob", MaxPriority: 2}}
		s.PutGroup("storm", limited...)
		s.ChangeGroups(directory.GroupChange{
			Name: "north", RemovedMembers: []string{"ann"}, Members: []directory.MemberSpec{{Name: "bob", ReceiveOnly: true}},
		})
		for range 2 {
			restore()
			require.Equal(t, map[string]bool{"bob": true, "cy": false}, s.FetchStormRestrictions())
		}
		s.PutGroup("north", directory.NewMembers("ann", "bob")...)
		s.RunFor(5 * time.Second)
		assert.Equal(t, append(limited, directory.MemberSpec{Name: "cy", MaxPriority: 3}), s.FetchMembers("storm"))
	}
}

func TestRestoreKeepsRestrictionsThatTheBackupsMembersDoNotShow(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
		s.PutGroup("storm", directory.MemberSpec{Name: "ann", KeepsReceiveOnly: true, MaxPriority: 2})
		restore := backUpForRestore(s, "storm", isCorrectedBeforeImport)
		s.PutGroup("east", directory.NewMembers("dee")...)
		s.AddStormSources("east")
		s.PutGroup("storm", directory.MemberSpec{Name: "ann", ReceiveOnly: true}, directory.MemberSpec{Name: "dee", ReceiveOnly: true})
		restore()
		require.NotContains(t, s.FetchStormRestrictions(), "dee")
		s.PutGroup("north", directory.NewMembers("ann")...)
		s.AddStormSources("east")
		assert.Equal(t, map[string]bool{"ann": true, "bob": false, "cy": false, "dee": true}, s.FetchStormRestrictions())
	}
}

func TestSecondRestoreKeepsARestrictionAndARemovalThatChangedNothing(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		restricted := []directory.MemberSpec{{Name: "ann", ReceiveOnly: true, MaxPriority: 3}, {Name: "cy", MaxPriority: 1}}
		s.PutGroup("north", restricted...)
		restoreRestricted := backUpForRestore(s, "north", isCorrectedBeforeImport)
		s.PutGroup("north", directory.MemberSpec{Name: "ann"}, directory.MemberSpec{Name: "bob"}, directory.MemberSpec{Name: "cy", MaxPriority: 3})
		restoreUnrestricted := backUpForRestore(s, "north", isCorrectedBeforeImport)
		restoreRestricted()
		s.ChangeGroups(directory.GroupChange{Name: "north", Members: restricted, RemovedMembers: []string{"bob"}})
		restoreUnrestricted()
		assert.Equal(t, restricted, s.FetchMembers("north"))
	}
}

func TestRollbackKeepsRestrictionsThatOnlyTheRecordsKnow(t *testing.T) {
	for _, group := range []string{"north", "storm"} {
		s := directorytest.StartSimulation(t, 1, 0)
		otherRange := findIndependentRange(s, directorytest.GetGroupRange(group))
		limited, muted := directorytest.NameInRange("limited", otherRange), directorytest.NameInRange("muted", otherRange)
		s.PutGroup("north", directory.NewMembers(limited, muted)...)
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
		restore := backUpForRestore(s, group, false)
		restricted := []directory.MemberSpec{{Name: limited, MaxPriority: 1}, {Name: muted, ReceiveOnly: true, MaxPriority: 3}}
		s.PutGroup(group, restricted...)
		s.RunFor(time.Second)
		for _, server := range s.Servers {
			server.Node.Directory.SetAuditReader(func(_ audit.Filter, done func(audit.Page, error)) { done(audit.Page{}, nil) })
		}
		restore()
		assert.Equal(t, restricted, s.FetchMembers(group))
	}
}

func TestRestoreKeepsAnIncidentsMemberThatReturnedByName(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		restore := backUpForRestore(s, "storm", isCorrectedBeforeImport)
		s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"ann", "bob"}})
		s.RunFor(time.Second)
		s.PutGroup("storm", directory.MemberSpec{Name: "bob", ReceiveOnly: true})
		s.PutGroup("east", directory.NewMembers("ann")...)
		s.AddStormSources("east")
		for range 2 {
			restore()
			assert.Equal(t, map[string]bool{"bob": true, "cy": false}, s.FetchStormRestrictions())
		}
	}
}

func TestRestoreKeepsTheDisplayNameOfALaterHandsetsBursts(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("north")
	name, restore := directorytest.NameInRange("truck", directorytest.GetGroupRange("north")), backUpForRestore(s, "north", true)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: name, DisplayName: new("Ann Lee")}))
	talkedAt := s.WallClock()
	for range 2 {
		restore()
		names, _ := directorytest.CallNode(s, func(n *node.Node, done func(directoryservice.NameHistory, error)) {
			n.Directory.FetchNameHistory([]string{name}, func(names directoryservice.NameHistory) { done(names, nil) })
		})
		assert.Equal(t, "Ann Lee", names.GetDisplayName(name, talkedAt))
		_, err := s.FetchHandset(name)
		assert.ErrorContains(t, err, "does not exist")
	}
}

func TestRestoreKeepsTheRestrictionOfAHandsetThatTheBackupExcludes(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartStormIncident(t)
		s.RemoveGroupMember("storm", "ann")
		restore, limited := backUpForRestore(s, "storm", isCorrectedBeforeImport), directory.MemberSpec{Name: "ann", MaxPriority: 1}
		s.PutGroup("storm", limited)
		restore()
		s.PutGroup("storm", directory.NewMembers("ann")...)
		assert.Contains(t, s.FetchMembers("storm"), limited)
	}
}

func TestRestoreKeepsTheRemovalOfAHandsetThatHadLeftAnIncident(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	restoreStorm, restoreNorth := s.BackUpGroup("storm"), backUpForRestore(s, "north", true)
	s.RemoveGroupMember("north", "ann")
	s.RunFor(time.Second)
	require.NotContains(t, fetchMemberNames(s, "storm"), "ann")
	s.RemoveGroupMember("storm", "ann")
	s.RunFor(time.Second)
	restoreStorm(true)
	restoreNorth()
	s.PutGroup("north", directory.NewMembers("ann")...)
	s.RunFor(time.Second)
	assert.NotContains(t, fetchMemberNames(s, "storm"), "ann")
}

func TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedAgain(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		s.PutGroup("south")
		loseGroup := backUpForRestore(s, "north", true)
		s.PutGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		restore := backUpForRestore(s, "north", isCorrectedBeforeImport)
		loseGroup()
		s.PutGroup("north", directory.NewMembers("ann", "cy")...)
		s.RemoveGroupMember("north", "cy")
		restore()
		assert.Equal(t, []directory.MemberSpec{{Name: "ann", MaxPriority: 3}, {Name: "bob", MaxPriority: 3}}, s.FetchMembers("north"))
	}
}
