package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/testing/directorytest"
)

func TestPromotionOfANewCrewValidatesNoEarlierAcknowledgement(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	getEarlierRole := s.MarkOverlayReplaced()
	dana := identity.Identity{
		ID: wire.HandsetID("dana"), Kind: identity.KindHandset, Name: "dana", Role: identity.RoleDispatcher, IssuedAt: s.WallClock().Add(-time.Hour),
	}
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: dana.Name, Role: "crew"}))
	s.RunFor(10 * time.Second)
	require.Equal(t, identity.RoleCrew, getEarlierRole(dana.Name))
	acknowledgedAt := s.WallClock()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: dana.Name, Role: "dispatcher"}))
	s.RunFor(2 * time.Second)
	assert.True(t, s.Servers[1].Node.Directory.WasRefusedAsDispatcher(dana, acknowledgedAt.UnixMilli(), 0))
}

func TestRestoreKeepsOnlyTheNamedRoleOfANewCrew(t *testing.T) {
	for requestedRole, expectedRole := range map[string]identity.Role{"": identity.RoleDispatcher, "crew": identity.RoleCrew} {
		s := directorytest.StartSimulation(t, 1, 0)
		name := directorytest.NameInRange("dana", 1)
		s.IssueCode(name, "operator")
		s.IssueCode(name, "dispatcher")
		s.RunFor(2 * time.Second)
		var backups [2][]byte
		for rangeID := range backups {
			backups[rangeID] = s.ExportRange(wire.RangeID(rangeID))
		}

		s = directorytest.StartSimulation(t, 1, 0)
		s.RunFor(time.Minute)
		getEarlierRole := s.MarkOverlayReplaced()
		restoreRange := func(rangeID wire.RangeID) {
			options := restore.Import{Time: s.WallClock()}
			corrected, _, err := new(restore.AccessHistory).CorrectSnapshot(backups[rangeID], options)
			require.NoError(t, err)
			s.ImportRange(rangeID, corrected)
		}
		s.IssueCode(name, requestedRole)
		restoreRange(0)
		s.RunFor(5 * time.Second)
		assert.Equal(t, identity.RoleCrew, getEarlierRole(name), "the backup's list is older than the new crew")
		restoreRange(1)
		s.RunFor(5 * time.Second)
		assert.Equal(t, expectedRole, getEarlierRole(name))
	}
}
