package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemovalIsRefusedIfTheRemainingMajorityCannotWrite(t *testing.T) {
	c, leader, first, second := startRange(t)
	second.memoryDisk.SetStalled(true)
	c.mustStore(leader, 0)
	c.network.RunFor(2 * time.Second)
	require.True(t, second.Stats().IsDiskStalled)
	require.ErrorIs(t, first.CheckRemoval(), ErrUnsafeRemoval)
	require.NoError(t, second.CheckRemoval(), "the server with the stalled disk may leave")
}
