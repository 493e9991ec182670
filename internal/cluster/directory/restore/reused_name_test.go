package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

func TestMembersKeepTheirBurstsIfTheGroupsNameWasUsedBetweenTwoRestores(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("south")
	loseGroup := backUpForRestore(s, "north", true)
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	firstVersion, restore := s.FetchVersion("north"), backUpForRestore(s, "north", true)
	loseGroup()
	s.PutGroup("north", directory.NewMembers("ann")...)
	secondVersion := s.FetchVersion("north")
	restore()
	require.Len(t, s.FetchMembers("north"), 2)
	assert.Equal(t, []string{"ann", "bob"}, s.ListEntitled("north", firstVersion))
	assert.NotContains(t, s.ListEntitled("north", secondVersion), "bob")
	s.ChangeGroups(directory.GroupChange{Name: "north", RemovedMembers: []string{"bob"}})
	s.PutGroup("north", directory.NewMembers("bob")...)
	assert.Equal(t, []string{"ann"}, s.ListEntitled("north", firstVersion), "a new membership has no earlier bursts")
}
