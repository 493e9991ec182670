package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

func TestReusedNameIsEnrolledAfterAnOlderAndTheLatestRestore(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	name := directorytest.NameInRange("unit", directorytest.GetGroupRange("north"))
	s.EnrollHandset(name, "crew")
	restoreOlder := backUpForRestore(s, "north", true)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
	s.EnrollHandset(name, "crew")
	restoreLatest := backUpForRestore(s, "north", true)
	restoreOlder()
	restoreLatest()
	info, err := s.FetchHandset(name)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "fix-124", func(t knownissue.T) { assert.Equal(t, directory.StateEnrolled, info.State) })
}

func TestMembersOfALostGroupKeepItsBurstsAfterItsNameWasUsedAgain(t *testing.T) {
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
	knownissue.ExpectFailure(t, "substitute-1", func(t knownissue.T) { assert.Equal(t, []string{"ann", "bob"}, entitled) })
}
