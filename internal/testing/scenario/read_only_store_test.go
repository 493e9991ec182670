package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

const shortRetention = 100 * time.Second

// startWithReadOnlyStores stores a burst with shortRetention, and restarts both of its stores on full volumes.
func startWithReadOnlyStores(t *testing.T) (f *recordingFixture, press *sim.Press, stores []*sim.Server) {
	f = startRecordedGroup(t, sim.Config{ServerCount: 6, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(shortRetention))})
	press = f.storeBurst(f.members[0])
	f.flushCaches()
	stores = f.listStorageServers(press)
	for _, store := range stores {
		store.Recordings.SetReadOnly(true)
	}
	f.restartInTurn(stores)
	return f, press, stores
}

func (f *recordingFixture) restartInTurn(servers []*sim.Server) {
	for _, server := range servers {
		f.InjectServerFault(workload.ActionKill, server).End()
		f.waitUntilReady(server)
	}
}

func (f *recordingFixture) drainInTurn(servers []*sim.Server) {
	for _, server := range servers {
		f.requireWithin(time.Minute, f.DrainServer(server).IsEnded)
	}
}

func TestDrainOfReadOnlyStoresKeepsABurstWhoseRetentionWasRaised(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted after the earlier expiry": true} {
		t.Run(name, func(t *testing.T) {
			f, press, stores := startWithReadOnlyStores(t)
			f.raiseRetention()
			f.RunFor(5 * time.Minute)
			if isRestarted {
				f.restartInTurn(stores)
			}
			f.drainInTurn(stores)
			require.True(t, f.isInTwoSites(press))
			f.requireRaisedRetention(1)
			require.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, f.members[1].Name()).Outcome)
		})
	}
}

func TestReadOnlyStoresServeABurstWhoseRetentionWasRaised(t *testing.T) {
	f, press, stores := startWithReadOnlyStores(t)
	f.raiseRetention()
	for range 60 {
		f.RunFor(5 * time.Second)
		f.requireRaisedRetention(1)
	}
	f.requireFetchThroughEveryServer(press)
	for _, store := range stores {
		store.Recordings.SetReadOnly(false)
	}
	f.RunFor(3 * time.Minute)
	f.requireRaisedRetention(1)
}

func TestDrainOfReadOnlyStoresCopiesNoExpiredBurst(t *testing.T) {
	f, press, stores := startWithReadOnlyStores(t)
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(2 * shortRetention))})
	f.RunFor(5 * time.Minute)
	f.drainInTurn(stores)
	require.Subset(t, stores, f.listStorageServers(press))
}
