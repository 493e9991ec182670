package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// A handset without a group or a registrar uses no session. If it closed all, its next join or alarm would have to
// search the bootstrap addresses.
func TestHandsetWithoutARegistrarKeepsItsLastLiveSession(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	handsets, survivor := f.AddHandsets(6, handset.RelayConfig{}), f.Servers[0]
	f.RunFor(2 * time.Second)
	f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
	countSessions := func() int { return survivor.Node.Endpoint.Stats().SessionCount }
	f.RunFor(15 * time.Second)
	var counts []int
	for range 60 {
		f.RunFor(250 * time.Millisecond)
		counts = append(counts, countSessions())
	}
	require.GreaterOrEqual(t, slices.Min(counts), len(handsets))
	require.True(t, slices.IsSorted(counts), "the survivor's session counts were %v", counts)
}
