package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/testing/sim"
)

func TestDrainEndsAfterAPowerLossDuringAnotherServersDeparture(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 5})
	f.storeBursts(6)
	departing, others := f.Servers[4], f.Servers[:4]
	first := f.DrainServer(departing)
	require.True(t, f.RunUntil(func() bool { return departing.Node.Overlay.Self().State == overlay.StateLeft }, time.Minute))
	outage := f.InjectServerFault(sim.ActionPowerLoss, others...)
	f.RunFor(3 * time.Second)
	assert.False(t, first.IsEnded(), "no peer has stored the departure")
	outage.End()
	f.requireWithin(time.Minute, first.IsEnded)
	f.requireWithin(time.Minute, f.DrainServer(others[0]).IsEnded)
}
