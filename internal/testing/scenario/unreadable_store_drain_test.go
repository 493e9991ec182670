package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestDrainOfAnUnreadableStoreWaitsForItsPartner(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press := f.storeBurst(f.members[0])
	stores := f.listStorageServers(press)
	f.flushCaches()
	outage := f.InjectServerFault(workload.ActionKill, stores...)
	for _, server := range stores {
		server.Recordings.SetFailure(errors.New("input/output error"))
	}
	outage.End()
	f.RunFor(20 * time.Second)
	drain := f.DrainServer(stores[0])
	f.RunFor(time.Minute)
	require.False(t, drain.IsEnded(), "no server can read the burst")
	stores[1].Recordings.SetFailure(nil)
	f.requireWithin(30*time.Second, drain.IsEnded)
	f.InjectServerFault(workload.ActionKill, stores[0])
	require.True(t, f.isInTwoSites(press))
}
