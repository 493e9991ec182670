package directory_test

import (
	"fmt"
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

func TestNewCrewsOfAReplacementOverlayShareAnEntryOfTheRevocationList(t *testing.T) {
	const crewCount = 500
	s := startSimulation(t, 1, 0)
	getEarlierRole := s.markOverlayReplaced()
	var changes []directory.HandsetChange
	for index := range crewCount {
		changes = append(changes, directory.HandsetChange{Name: fmt.Sprint("crew-", index), Role: "crew"})
	}
	require.NoError(t, s.changeHandsets(append(changes, directory.HandsetChange{Name: "crew-0", Role: "dispatcher"})...))
	s.RunFor(2 * time.Second)
	assert.Less(t, len(s.Servers[0].Node.Directory.ExportRevocations()), 10*crewCount)
	assert.Equal(t, identity.RoleDispatcher, getEarlierRole("crew-0"))
	for _, change := range changes[1:] {
		require.Equal(t, identity.RoleCrew, getEarlierRole(change.Name), change.Name)
	}
	assert.Equal(t, identity.RoleOperator, getEarlierRole("olga"), "the import does not name olga")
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
			options := directory.Import{Time: s.WallClock(), ClusterVersion: wire.ProtocolVersion3}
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
