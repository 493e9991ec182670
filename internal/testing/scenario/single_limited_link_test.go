package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// countRefusalsBesideALimitedLink runs a surge for which all servers but one have ample room, after each of those has
// stalled stallCount times.
func countRefusalsBesideALimitedLink(t *testing.T, stallCount int) (refusalCount int) {
	f := startLimitedCluster(t, sim.Config{ServerCount: 6, RangeCount: 32, ServerPacketsPerSecond: 100_000})
	f.Servers[0].PacketLimit.PacketsPerSecond = 2500
	f.InjectServerFault(sim.ActionRestart, f.Servers[0]).EndAfter(time.Second)
	f.RunFor(30 * time.Second)
	for range stallCount {
		for _, server := range f.Servers[1:] {
			server.Pause()
			f.RunFor(100 * time.Millisecond)
			server.Resume()
		}
	}
	f.runSurge(3 * time.Second)
	for _, press := range f.presses {
		if press.Reason == handset.ReasonOverloaded {
			refusalCount++
		}
	}
	return refusalCount
}

func TestSingleLimitedLinkRefusesNoPress(t *testing.T) {
	require.Zero(t, countRefusalsBesideALimitedLink(t, 0))
}

// A talker prefers the replica that has not stalled, which is the one without room.
func TestSingleLimitedLinkRefusesNoPressAfterStallsOfTheOtherServers(t *testing.T) {
	assert.Zero(t, countRefusalsBesideALimitedLink(t, 20))
}
