package directory_test

import (
	"testing"
	"time"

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

func TestRestoredGroupOmitsHandsetsThatWereDeletedAfterIt(t *testing.T) {
	for _, isCorrectedBeforeImport := range []bool{true, false} {
		s := startSimulation(t, 1, 0)
		name := nameInRange("truck", s.findIndependentRange(getGroupRange("north")))
		s.enrollHandset(name, "")
		s.putGroup("north", directory.NewMembers("ann", name)...)
		restore := s.backUpForRestore("north", isCorrectedBeforeImport)
		s.changeGroups(directory.GroupChange{Mode: directory.ModeDelete, Name: "north"})
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: name}))
		s.enrollHandset(name, "")
		s.RunFor(time.Second)
		restore()
		assert.Equal(t, []string{"ann"}, s.fetchMemberNames("north"))

		s.putGroup("north", directory.NewMembers(name)...)
		restore()
		assert.Equal(t, []string{"ann", name}, s.fetchMemberNames("north"))
	}
}
