package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestStateOfPrivateCallsLevelsOffBeforeTheRetention(t *testing.T) {
	f := startCallFixture(t, sim.Config{ServerCount: 3, RangeCount: 1, Acceleration: sim.Acceleration{StubsCryptography: true}})
	states := runCallsOfNewPairs(f)
	knownissue.ExpectFailure(t, "call-memory", func(t knownissue.T) {
		assert.Less(t, states[1].floorCount, states[0].floorCount*3/2)
	})
}

func TestTwoRebootedVotersRecoverBesideAServerThatHasLostItsReplica(t *testing.T) {
	f := startCluster(t, 3)
	outages := []*sim.Fault{
		f.InjectServerFault(sim.ActionPowerLoss, f.Servers[1:]...), f.InjectServerFault(workload.ActionWipe, f.Servers[0]),
	}
	for _, outage := range outages {
		outage.End()
	}
	isReady := f.WaitUntil(f.AreServersReady, time.Minute)
	require.True(t, f.Servers[0].IsRunning())
	knownissue.ExpectFailure(t, "old-disk-wait", func(t knownissue.T) { assert.True(t, isReady) })
}
