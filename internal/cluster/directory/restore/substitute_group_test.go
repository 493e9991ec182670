package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

func TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedTwice(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := directorytest.StartSimulation(t, 1, 0)
		s.PutGroup("south")
		loseGroup := backUpForRestore(s, "north", true)
		s.PutGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		restore := backUpForRestore(s, "north", isCorrectedBeforeImport)
		recreateGroup := func() {
			s.ChangeGroups(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"})
			s.PutGroup("north", directory.NewMembers("ann")...)
		}
		loseGroup()
		s.PutGroup("north", directory.NewMembers("ann", "cy")...)
		recreateGroup()
		restore()
		assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("north", s.FetchVersion("north")), "the deletion has removed only cy")
		assert.Len(t, s.FetchMembers("north"), 2)

		recreateGroup()
		restore()
		assert.Equal(t, []string{"ann"}, s.ListEntitled("north", s.FetchVersion("north")), "the restored group was deleted")
		assert.Len(t, s.FetchMembers("north"), 1)
	}
}
