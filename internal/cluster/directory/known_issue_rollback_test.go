package directory_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestSecondRestoreKeepsARestrictionThatChangedNothing(t *testing.T) {
	s := startSimulation(t, 1, 0)
	restricted := directory.MemberSpec{Name: "ann", ReceiveOnly: true, MaxPriority: 3}
	s.putGroup("north", restricted)
	restoreRestricted := s.backUpGroup("north")
	s.putGroup("north", directory.NewMembers("ann")...)
	restoreUnrestricted := s.backUpGroup("north")
	restoreRestricted(true)
	s.putGroup("north", restricted)
	restoreUnrestricted(true)
	members := s.fetchMembers("north")
	knownissue.ExpectFailure(t, "restore-1", func(t knownissue.T) { assert.Equal(t, []directory.MemberSpec{restricted}, members) })
}
