package drain_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The model is the latest request that the operator has made. Any earlier one may arrive again, or for the first time.
func TestLateAndRepeatedRequestsUndoNoLaterOne(t *testing.T) {
	for seed := range uint64(6) {
		cluster, err := sim.NewCluster(sim.Config{Seed: seed, ServerCount: 4, RangeCount: 1})
		require.NoError(t, err)
		f, random, target := fixture{cluster, t}, rand.New(rand.NewPCG(seed, 0)), cluster.Servers[3]
		prepareRequest := func() (request drain.Request) {
			f.callServer(func(server *sim.Server, finish func()) {
				server.Node.Status.FetchServer(target.Name(), func(current status.Server, _ error) {
					request = drain.Request{IsDraining: random.IntN(2) == 0, BaseVersion: current.DrainVersion}
					finish()
				})
			})
			require.NotZero(t, request.BaseVersion)
			return request
		}
		sendRequest := func(request drain.Request) (result error) {
			f.callServer(func(server *sim.Server, finish func()) {
				server.Node.Drain.SetDraining(target.Name(), request, func(_ status.Server, err error) {
					result = err
					finish()
				})
			})
			return result
		}
		var earlier []drain.Request
		isDraining, oldMembers := false, target.Node.Overlay.ListMembersToStore()
		for step := range 30 {
			switch action := random.IntN(8); {
			case action < 3 || len(earlier) == 0:
				delayed, request := prepareRequest(), prepareRequest()
				require.NoError(t, sendRequest(request))
				isDraining, earlier = request.IsDraining, append(earlier, delayed, request)
			case action < 7:
				request := earlier[random.IntN(len(earlier))]
				require.Equal(t, request.IsDraining == isDraining, sendRequest(request) == nil)
			default:
				outage := f.InjectServerFault(workload.ActionKill, target)
				target.SetStoredMembers(oldMembers)
				outage.End()
			}
			f.RunFor(3 * time.Second)
			require.Equal(t, isDraining, target.Node.Overlay.Self().State.IsLeaving(), "seed %d, step %d", seed, step)
		}
	}
}
