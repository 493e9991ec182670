package directory_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestSecondRestoreGivesNoAccessToBurstsOfAnAbsence(t *testing.T) {
	s := startSimulation(t, 1, 0)
	s.putGroup("north", directory.NewMembers("ann")...)
	restoreWithoutBob := s.backUpGroup("north")
	s.putGroup("north", directory.NewMembers("bob")...)
	restoreWithBob := s.backUpGroup("north")
	restoreWithoutBob(true)
	s.putGroup("north", directory.NewMembers("cy")...)
	absenceVersion := s.fetchVersion("north")
	require.Equal(t, []string{"ann"}, s.listEntitled("north", absenceVersion))
	restoreWithBob(true)
	entitled := s.listEntitled("north", absenceVersion)
	knownissue.ExpectFailure(t, "operator-10", func(t knownissue.T) { assert.NotContains(t, entitled, "bob") })
}
