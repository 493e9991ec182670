package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/overlay"
)

// startWithSpareServer returns the replicas of range 0 in the order of its placement, and the only other server.
func startWithSpareServer(t *testing.T, seed uint64) (c *testCluster, placed []*testServer, spare *testServer) {
	c = startCluster(t, seed, 4, 1)
	for _, server := range c.findLeader(0).host.overlay.PlaceRange(0) {
		placed = append(placed, c.findServer(server))
	}
	return c, placed, c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return !slices.Contains(placed, s) })]
}

func TestDrainEndsAlthoughTheLeaderCannotReachTheSuccessor(t *testing.T) {
	for seed := range uint64(10) {
		c, placed, successor := startWithSpareServer(t, seed)
		placed[2].setState(overlay.StateDraining)
		if seed%2 == 0 {
			c.waitUntil(5*time.Second, func() bool { return c.findLeader(0).HandoffPhase() == PhaseLearner })
		}
		c.partitionServer(placed[0], successor)
		c.waitUntil(20*time.Second, placed[2].IsDrained)
		c.network.RunFor(5 * time.Second)
		term := c.findLeader(0).Term()
		c.network.RunFor(20 * time.Second)
		assert.Equal(t, term, c.findLeader(0).Term(), "seed %d", seed)
	}
}

func TestLeadershipStaysWhileTheSuccessorIsDown(t *testing.T) {
	c, placed, successor := startWithSpareServer(t, 1)
	c.partitionServer(successor, placed...)
	term := c.findLeader(0).Term()
	placed[2].setState(overlay.StateDraining)
	c.network.RunFor(20 * time.Second)
	assert.Equal(t, term, c.findLeader(0).Term())
}
