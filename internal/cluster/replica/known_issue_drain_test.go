package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/testing/knownissue"
)

func TestDrainEndsAlthoughTheLeaderCannotReachTheSuccessor(t *testing.T) {
	isDrained := func(isLinkCut bool) bool {
		c := startCluster(t, 1, 4, 1)
		placement := c.findLeader(0).host.overlay.PlaceRange(0)
		successor := c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return !slices.Contains(placement, s.id) })]
		if isLinkCut {
			c.partitionServer(c.findServer(placement[0]), successor)
		}
		draining := c.findServer(placement[2])
		draining.setState(overlay.StateDraining)
		return c.network.RunUntil(draining.IsDrained, time.Minute)
	}
	require.True(t, isDrained(false))
	isDrainedDespiteCut := isDrained(true)
	knownissue.ExpectFailure(t, "core-61", func(t knownissue.T) { assert.True(t, isDrainedDespiteCut) })
}
