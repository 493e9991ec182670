package directory_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

// backUpForRestore returns a function that restores the range of group. If isCorrectedBeforeImport is false, the
// range's own repair makes the corrections, as after a forced recovery.
func (s *simulation) backUpForRestore(group string, isCorrectedBeforeImport bool) (restore func()) {
	restoreCorrected, restoreRange := s.backUpGroup(group), s.backUpRanges()
	return func() {
		if isCorrectedBeforeImport {
			restoreCorrected(true)
		} else {
			restoreRange(getGroupRange(group))
		}
		s.requireRepaired()
	}
}

func TestRestoreKeepsAnIncidentClosedWhoseNameWasUsedAgain(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("ann", "bob")})
		firstVersion, restore := s.fetchVersion("storm"), s.backUpForRestore("storm", isCorrectedBeforeImport)
		require.NoError(t, s.closeStorm("dana"))
		s.changeGroups(directory.GroupChange{Name: "storm", IsIncident: true, Members: directory.NewMembers("bob", "cy")})
		secondVersion := s.fetchVersion("storm")
		for range 2 {
			restore()
			assert.Equal(t, []string{"ann", "bob"}, s.listEntitled("storm", firstVersion))
			assert.NotContains(t, s.listEntitled("storm", secondVersion), "ann")
			assert.ErrorContains(t, s.closeStorm("dana"), "is not open")
		}
	}
}
