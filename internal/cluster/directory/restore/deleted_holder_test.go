package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

func TestRestoredNameHasAtMostThePrivilegesOfItsLastDeletedHolder(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		s := directorytest.StartSimulation(t, 1, 0)
		name, expiresAt := directorytest.NameInRange("unit", directorytest.GetGroupRange("north")), s.WallClock().Add(time.Hour)
		deletion := directory.HandsetChange{Mode: directory.ModeDelete, Name: name}
		restoreEmpty := backUpForRestore(s, "north", true)
		s.EnrollHandset(name, "operator")
		restore := backUpForRestore(s, "north", true)
		if isReused {
			require.NoError(t, s.ChangeHandsets(deletion))
		}
		require.NoError(t, s.ChangeHandsets(directory.HandsetChange{Name: name, Role: "crew", ExpiresAt: &expiresAt}))
		require.NoError(t, s.ChangeHandsets(deletion))
		if isReused {
			restoreEmpty()
		}
		restore()
		info, err := s.FetchHandset(name)
		require.NoError(t, err)
		assert.Equal(t, expiresAt.UnixMilli(), info.ExpiresAt.UnixMilli())
		assert.Equal(t, identity.RoleCrew, s.EnrollHandset(name, "").Role)

		require.NoError(t, s.ChangeHandsets(deletion))
		restoreEmpty()
		assert.Equal(t, identity.RoleDispatcher, s.EnrollHandset(name, "dispatcher").Role)
		info, err = s.FetchHandset(name)
		require.NoError(t, err)
		assert.Zero(t, info.ExpiresAt, "a new holder inherits nothing")
	}
}
