package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// markOverlayReplaced returns a function that gives the role of an operator's certificate from the replaced overlay.
func (s *simulation) markOverlayReplaced() (getEarlierRole func(name string) identity.Role) {
	replacedAt := s.Servers[0].Node.Endpoint.Credentials().IssuedAt.Add(-time.Millisecond)
	for _, server := range s.Servers {
		server.Node.Directory.RevokeServersBefore(replacedAt)
	}
	return func(name string) identity.Role {
		return s.Servers[1].Node.Directory.GetRole(identity.Identity{
			ID: wire.HandsetID(name), Kind: identity.KindHandset, Name: name, Role: identity.RoleOperator, IssuedAt: replacedAt.Add(-time.Minute),
		})
	}
}

func TestPromotionOfANewCrewValidatesNoEarlierAcknowledgement(t *testing.T) {
	s := startSimulation(t, 1, 0)
	getEarlierRole := s.markOverlayReplaced()
	dana := identity.Identity{
		ID: wire.HandsetID("dana"), Kind: identity.KindHandset, Name: "dana", Role: identity.RoleDispatcher, IssuedAt: s.WallClock().Add(-time.Hour),
	}
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: dana.Name, Role: "crew"}))
	s.RunFor(10 * time.Second)
	require.Equal(t, identity.RoleCrew, getEarlierRole(dana.Name))
	acknowledgedAt := s.WallClock()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: dana.Name, Role: "dispatcher"}))
	s.RunFor(2 * time.Second)
	assert.True(t, s.Servers[1].Node.Directory.WasRefusedAsDispatcher(dana, acknowledgedAt.UnixMilli(), 0))
}

func TestRestoreKeepsOnlyTheNamedRoleOfANewCrew(t *testing.T) {
	for requestedRole, expectedRole := range map[string]identity.Role{"": identity.RoleDispatcher, "crew": identity.RoleCrew} {
		s := startSimulation(t, 1, 0)
		name := nameInRange("dana", 1)
		s.issueCode(name, "operator")
		s.issueCode(name, "dispatcher")
		s.RunFor(2 * time.Second)
		var backups [2][]byte
		for rangeID := range backups {
			backups[rangeID] = s.exportRange(wire.RangeID(rangeID))
		}

		s = startSimulation(t, 1, 0)
		s.RunFor(time.Minute)
		getEarlierRole := s.markOverlayReplaced()
		restoreRange := func(rangeID wire.RangeID) {
			options := directory.Import{Time: s.WallClock()}
			corrected, _, err := new(directory.AccessHistory).CorrectSnapshot(backups[rangeID], options)
			require.NoError(t, err)
			s.importRange(rangeID, corrected)
		}
		s.issueCode(name, requestedRole)
		restoreRange(0)
		s.RunFor(5 * time.Second)
		assert.Equal(t, identity.RoleCrew, getEarlierRole(name), "the backup's list is older than the new crew")
		restoreRange(1)
		s.RunFor(5 * time.Second)
		assert.Equal(t, expectedRole, getEarlierRole(name))
	}
}
