package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

func TestRestoredNameHasAtMostThePrivilegesOfItsLastDeletedHolder(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		s := startSimulation(t, 1, 0)
		name, expiresAt := nameInRange("unit", getGroupRange("north")), s.WallClock().Add(time.Hour)
		deletion := directory.HandsetChange{Mode: directory.ModeDelete, Name: name}
		restoreEmpty := s.backUpForRestore("north", true)
		s.enrollHandset(name, "operator")
		restore := s.backUpForRestore("north", true)
		if isReused {
			require.NoError(t, s.changeHandsets(deletion))
		}
		require.NoError(t, s.changeHandsets(directory.HandsetChange{Name: name, Role: "crew", ExpiresAt: &expiresAt}))
		require.NoError(t, s.changeHandsets(deletion))
		if isReused {
			restoreEmpty()
		}
		restore()
		info, err := s.fetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, expiresAt.UnixMilli(), info.ExpiresAt.UnixMilli())
		assert.Equal(t, identity.RoleCrew, s.enrollHandset(name, "").Role)

		require.NoError(t, s.changeHandsets(deletion))
		restoreEmpty()
		assert.Equal(t, identity.RoleDispatcher, s.enrollHandset(name, "dispatcher").Role)
		info, err = s.fetchHandset(name)
		require.NoError(t, err)
		assert.Zero(t, info.ExpiresAt, "a new holder inherits nothing")
	}
}
