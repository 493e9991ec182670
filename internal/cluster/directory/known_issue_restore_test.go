package directory_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestReusedNameIsEnrolledAfterAnOlderAndTheLatestRestore(t *testing.T) {
	s := startSimulation(t, 1, 0)
	name := nameInRange("unit", getGroupRange("north"))
	s.enrollHandset(name, "crew")
	restoreOlder := s.backUpForRestore("north", true)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
	s.enrollHandset(name, "crew")
	restoreLatest := s.backUpForRestore("north", true)
	restoreOlder()
	restoreLatest()
	info, err := s.fetchHandset(name)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "fix-124", func(t knownissue.T) { assert.Equal(t, directory.StateEnrolled, info.State) })
}

func TestMembersOfALostGroupKeepItsBurstsAfterItsNameWasUsedAgain(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("south")
	loseGroup := s.backUpForRestore("north", true)
	s.putGroup("north", directory.NewMembers("ann", "bob")...)
	firstVersion, restore := s.fetchVersion("north"), s.backUpForRestore("north", true)
	loseGroup()
	s.putGroup("north", directory.NewMembers("ann")...)
	restore()
	require.Len(t, s.fetchMembers("north"), 2)
	entitled := s.listEntitled("north", firstVersion)
	knownissue.ExpectFailure(t, "substitute-1", func(t knownissue.T) { assert.Equal(t, []string{"ann", "bob"}, entitled) })
}
