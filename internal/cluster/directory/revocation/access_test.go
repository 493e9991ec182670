package revocation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
)

func TestDisplayedAccessIsEnforced(t *testing.T) {
	operator := identity.Identity{ID: wire.HandsetID("operator"), Role: identity.RoleOperator}
	for name, scenario := range map[string]func(*directorytest.Simulation, *directoryservice.Service){
		"deletion without a record": func(s *directorytest.Simulation, _ *directoryservice.Service) {
			s.PutGroup("north", directory.NewMembers("bob")...)
			require.NoError(s.T, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeDelete, Name: "bob"}))
			s.RequireRevoked("bob", 5*time.Second)
		},
		"first record of the first operator": func(s *directorytest.Simulation, d *directoryservice.Service) {
			code := s.IssueCode("operator", "crew")
			s.RunFor(time.Second)
			require.Equal(s.T, identity.RoleCrew, d.GetRole(operator))
			_, err := s.RedeemCode(code, "key")
			require.NoError(s.T, err)
			s.RequireRevoked("operator", 5*time.Second)
		},
		"first operator keeps its role": func(s *directorytest.Simulation, _ *directoryservice.Service) {
			require.Equal(s.T, identity.RoleOperator, s.EnrollHandset("operator", "").Role)
		},
		"new code after a revocation": func(s *directorytest.Simulation, _ *directoryservice.Service) {
			require.NoError(s.T, s.ChangeHandsets(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "bob"}))
			s.IssueCode("bob", "")
			info, _ := s.FetchHandset("bob")
			require.Equal(s.T, directory.StatePending, info.State)
		},
		"handset that the backup lacks": func(s *directorytest.Simulation, d *directoryservice.Service) {
			restoreRange := s.BackUpRanges()
			bob := s.EnrollHandset("bob", "operator")
			restoreRange(bob.ID.Range(directorytest.SimulatedRangeCount))
			info, _ := s.FetchHandset("bob")
			require.Equal(s.T, "operator", info.Role)
			s.IssueCode("bob", "crew")
			s.RunFor(time.Second)
			require.Equal(s.T, identity.RoleCrew, d.GetRole(bob))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := directorytest.StartSimulation(t, 1, 0)
			scenario(s, s.Servers[0].Node.Directory)
		})
	}
}
