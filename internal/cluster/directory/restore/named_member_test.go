package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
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
