//go:build mutation

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/mutation"
)

func removeMechanism(t *testing.T, mechanism mutation.Mechanism) {
	mutation.Remove(mechanism)
	t.Cleanup(func() { mutation.Remove("") })
}

func TestMutationOfRecoveryRuleLosesACommand(t *testing.T) {
	removeMechanism(t, mutation.RecoveryRule)
	c, restored, _, lagging := commitWithoutOneVoter(t)
	c.bootServers(restored, lagging)
	require.Zero(t, c.mustFetch(restored, 0))
}

func TestMutationOfFsyncLosesACommand(t *testing.T) {
	removeMechanism(t, mutation.Fsync)
	c, leader, _, _ := startRange(t)
	c.mustStore(leader, 0)
	c.powerOffServers(c.servers...)
	c.bootServers(c.servers...)
	require.Zero(t, c.mustFetch(leader, 0))
}
