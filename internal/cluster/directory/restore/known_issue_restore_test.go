package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func TestMembersKeepTheirBurstsIfTheGroupsNameWasUsedBetweenTwoRestores(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	s.PutGroup("south")
	loseGroup := backUpForRestore(s, "north", true)
	s.PutGroup("north", directory.NewMembers("ann", "bob")...)
	firstVersion, restore := s.FetchVersion("north"), backUpForRestore(s, "north", true)
	loseGroup()
	s.PutGroup("north", directory.NewMembers("ann")...)
	restore()
	require.Len(t, s.FetchMembers("north"), 2)
	entitled := s.ListEntitled("north", firstVersion)
	knownissue.ExpectFailure(t, "substitute-2", func(t knownissue.T) { assert.Equal(t, []string{"ann", "bob"}, entitled) })
}
