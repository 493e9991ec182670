package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// startWithSingleCopy stores a burst on two servers, and wipes one that then stays down past the hold-down.
func startWithSingleCopy(t *testing.T) (f *recordingFixture, press *sim.Press, wiped, survivor *sim.Server, restart func()) {
	f = startRecordedGroup(t, sim.Config{ServerCount: 3, HoldDown: 5 * time.Second})
	press = f.storeBurst(f.members[0])
	wiped, survivor = f.listStorageServers(press)[0], f.listStorageServers(press)[1]
	for _, server := range f.Servers {
		server.Recordings.SetFull(server != wiped && server != survivor)
	}
	outage := f.InjectServerFault(workload.ActionWipe, wiped)
	f.RunFor(time.Minute)
	require.False(t, f.isInTwoSites(press))
	return f, press, wiped, survivor, func() { outage.End() }
}

func TestServerThatReturnsAfterTheHoldDownIsReadyOnlyWithSecondCopies(t *testing.T) {
	f, press, wiped, _, restart := startWithSingleCopy(t)
	restart()
	f.waitUntilReady(wiped)
	require.True(t, f.isInTwoSites(press))
}

func TestStopWaitsForTheSecondCopyOfARecordWithoutAPartner(t *testing.T) {
	f, press, _, survivor, restart := startWithSingleCopy(t)
	restart()
	f.RunFor(300 * time.Millisecond)
	survivor.Call(survivor.Node.Drain.BeginStop)
	f.requireWithin(10*time.Second, survivor.Node.Drain.IsHandedOver)
	require.True(t, f.isInTwoSites(press))
}

func TestServerThatCannotTakeASecondCopyBecomesReady(t *testing.T) {
	f, press, wiped, _, restart := startWithSingleCopy(t)
	restart()
	wiped.Recordings.SetFull(true)
	f.waitUntilReady(wiped)
	require.False(t, f.isInTwoSites(press))
}
