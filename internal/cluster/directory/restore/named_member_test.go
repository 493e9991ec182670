package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/testing/directorytest"
)

func TestMemberThatARestoreCorrectsKeepsFollowingItsGroup(t *testing.T) {
	for _, isNamedInBackup := range []bool{false, true} {
		s := directorytest.StartStormIncident(t)
		selectByName := func() {
			spec := directory.IncidentSpec{Name: "storm", Handsets: []string{"ann"}}
			_, err := s.ChangeIncident((*directoryservice.Service).ExtendIncident, "dana", spec)
			require.NoError(t, err)
		}
		if isNamedInBackup {
			selectByName()
		}
		restoreRange := s.BackUpRanges()
		s.RunFor(2 * time.Second)
		selectByName()
		limited := directory.MemberSpec{Name: "ann", MaxPriority: 2, KeepsReceiveOnly: true}
		s.ChangeGroups(directory.GroupChange{Name: "storm", Mode: directory.ModeUpdate, Members: []directory.MemberSpec{limited}})
		s.RunFor(2 * time.Second)
		restoreRange(directorytest.GetGroupRange("storm"))
		requireRepaired(s)
		require.Equal(t, 2, s.FetchMembers("storm")[0].MaxPriority)
		s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: true})
		require.True(t, s.FetchStormRestrictions()["ann"], "isNamedInBackup: %t", isNamedInBackup)
	}
}

func TestMemberByNameFollowsItsGroupAfterEachKindOfCorrection(t *testing.T) {
	for _, isImportCorrected := range []bool{false, true} {
		t.Run(fmt.Sprint("isImportCorrected=", isImportCorrected), func(t *testing.T) {
			s := directorytest.StartStormIncident(t)
			require.NoError(t, s.ChangeHandsets(
				directory.HandsetChange{Name: "dee"}, directory.HandsetChange{Name: "eve"},
				directory.HandsetChange{Name: "fay"}, directory.HandsetChange{Name: "gus"}))
			names := []string{"dee", "eve", "fay", "gus"}
			s.PutGroup("west", directory.NewMembers(names...)...)
			s.RunFor(time.Second)
			selectByName := func(handsets ...string) {
				_, err := s.ChangeIncident((*directoryservice.Service).ExtendIncident, "dana", directory.IncidentSpec{Name: "storm", Handsets: handsets})
				require.NoError(t, err)
				s.RunFor(2 * time.Second)
			}
			selectByName(names...)
			rangeID := directorytest.GetGroupRange("storm")
			exported := s.ExportRange(rangeID)
			s.RunFor(2 * time.Second)

			selectByName("ann")
			s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true}, directory.MemberSpec{Name: "eve", MaxPriority: 2})
			s.ChangeGroups(directory.GroupChange{Name: "storm", Mode: directory.ModeUpdate, Members: []directory.MemberSpec{
				{Name: "fay", MaxPriority: 2, KeepsReceiveOnly: true}, {Name: "gus", ReceiveOnly: true},
			}})
			s.RunFor(2 * time.Second)
			if isImportCorrected {
				require.NoError(t, importCorrected(s, rangeID, exported, restore.Import{IsHistoryComplete: true}))
			} else {
				s.ImportRange(rangeID, exported)
			}
			requireRepaired(s)
			expected := map[string]bool{"ann": false, "bob": false, "cy": false, "dee": true, "eve": false, "fay": false, "gus": true}
			require.Equal(t, expected, s.FetchStormRestrictions())

			for _, isReceiveOnly := range []bool{false, true, false} {
				s.PutGroup("north", directory.MemberSpec{Name: "ann", ReceiveOnly: isReceiveOnly})
				expected["ann"] = isReceiveOnly
				for _, name := range names {
					s.PutGroup("west", directory.MemberSpec{Name: name, ReceiveOnly: isReceiveOnly, MaxPriority: 3})
					expected[name] = isReceiveOnly || name == "gus"
				}
				require.Equal(t, expected, s.FetchStormRestrictions())
			}
			for name, expectedPriority := range map[string]int{"eve": 3, "fay": 2} {
				require.Contains(t, s.FetchMembers("storm"), directory.MemberSpec{Name: name, MaxPriority: expectedPriority})
			}
		})
	}
}

func TestMemberThatACommandAddedFollowsItsGroupAfterARestore(t *testing.T) {
	s := directorytest.StartStormIncident(t)
	s.PutGroup("west", directory.NewMembers("dee")...)
	s.PutGroup("storm", directory.MemberSpec{Name: "dee", KeepsReceiveOnly: true})
	restoreRange := s.BackUpRanges()
	s.RunFor(2 * time.Second)
	s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: true})
	restoreRange(directorytest.GetGroupRange("storm"))
	requireRepaired(s)
	require.True(t, s.FetchStormRestrictions()["dee"])
	for _, isReceiveOnly := range []bool{false, true} {
		s.PutGroup("west", directory.MemberSpec{Name: "dee", ReceiveOnly: isReceiveOnly})
		require.Equal(t, isReceiveOnly, s.FetchStormRestrictions()["dee"])
	}
}
