package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestDisplayedAccessIsEnforced(t *testing.T) {
	operator := identity.Identity{ID: wire.HandsetID("operator"), Role: identity.RoleOperator}
	for name, scenario := range map[string]func(*simulation, *directory.Service){
		"deletion without a record": func(s *simulation, _ *directory.Service) {
			s.putGroup("north", directory.NewMembers("bob")...)
			require.NoError(s.t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "bob"}))
			s.requireRevoked("bob", 5*time.Second)
		},
		"first record of the first operator": func(s *simulation, d *directory.Service) {
			code := s.issueCode("operator", "crew")
			s.RunFor(time.Second)
			require.Equal(s.t, identity.RoleCrew, d.GetRole(operator))
			_, err := s.redeemCode(code, "key")
			require.NoError(s.t, err)
			s.requireRevoked("operator", 5*time.Second)
		},
		"first operator keeps its role": func(s *simulation, _ *directory.Service) {
			require.Equal(s.t, identity.RoleOperator, s.enrollHandset("operator", "").Role)
		},
		"new code after a revocation": func(s *simulation, _ *directory.Service) {
			require.NoError(s.t, s.changeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "bob"}))
			s.issueCode("bob", "")
			info, _ := s.fetchHandset("bob")
			require.Equal(s.t, directory.StatePending, info.State)
		},
		"handset that the backup lacks": func(s *simulation, d *directory.Service) {
			restoreRange := s.backUpRanges()
			bob := s.enrollHandset("bob", "operator")
			restoreRange(bob.ID.Range(simulatedRangeCount))
			info, _ := s.fetchHandset("bob")
			require.Equal(s.t, "operator", info.Role)
			s.issueCode("bob", "crew")
			s.RunFor(time.Second)
			require.Equal(s.t, identity.RoleCrew, d.GetRole(bob))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, 1, 0)
			scenario(s, s.Servers[0].Node.Directory)
		})
	}
}
