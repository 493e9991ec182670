package directory_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
)

func TestRestoreReturnsTheMembersOfALostGroupWhoseNameWasUsedTwice(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		s.putGroup("south")
		loseGroup := s.backUpForRestore("north", true)
		s.putGroup("north", directory.NewMembers("ann", "bob", "cy")...)
		restore := s.backUpForRestore("north", isCorrectedBeforeImport)
		recreateGroup := func() {
			s.changeGroups(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"})
			s.putGroup("north", directory.NewMembers("ann")...)
		}
		loseGroup()
		s.putGroup("north", directory.NewMembers("ann", "cy")...)
		recreateGroup()
		restore()
		assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("north", s.fetchVersion("north")), "the deletion has removed only cy")
		assert.Len(t, s.fetchMembers("north"), 2)

		recreateGroup()
		restore()
		assert.Equal(t, []string{"ann"}, s.listEntitled("north", s.fetchVersion("north")), "the restored group was deleted")
		assert.Len(t, s.fetchMembers("north"), 1)
	}
}
