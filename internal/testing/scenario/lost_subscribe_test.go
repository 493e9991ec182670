package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
)

// startRestartOfTalkersReplica returns while the replica in the site of f.members[0] is down.
func startRestartOfTalkersReplica(t *testing.T) (*fixture, *sim.Server, *sim.Fault) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	restart := f.InjectServerFault(sim.ActionRestart, f.Servers[0])
	f.RunFor(4 * time.Second)
	require.False(t, f.Servers[0].IsRunning())
	return f, f.Servers[0], restart
}

func TestLostSubscribesToARestartedReplicaAreRepeatedWithinItsWarmUp(t *testing.T) {
	f, replica, restart := startRestartOfTalkersReplica(t)
	f.startTalking(f.members[0])
	lostCount := 0
	f.Filter = func(packet simnet.Packet) bool {
		isLost := false
		if packet.Source == f.members[1].Host && packet.Destination == replica.Host && lostCount < 4 {
			transport.VisitMessages(packet.Datagram, func(kind wire.Kind, _ []byte) { isLost = isLost || kind == wire.KindSubscribe })
		}
		if isLost {
			lostCount++
		}
		return !isLost
	}
	restart.End()
	f.RunFor(2500 * time.Millisecond) // From now on the replica may be a talker's only one.
	require.Equal(t, 4, lostCount)
	require.Equal(t, len(f.members), f.describeGroup(replica).ListenerCount)
	f.requireEveryFrame()
}

func TestBurstHintEndsTheBackoffOfASubscribe(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		f, replica, restart := startRestartOfTalkersReplica(t)
		listener := f.members[1]
		// The listener learns of the restart, but neither reaches the replica nor gets a bridge.
		f.Block(listener.Host, replica.Host)
		restart.End()
		f.RunFor(500 * time.Millisecond)
		listener.Uplink.Blocked = true
		f.RunFor(3*time.Second + time.Duration(seed)*170*time.Millisecond)
		f.startTalking(f.members[0])
		f.RunFor(100 * time.Millisecond)
		listener.Uplink.Blocked = false
		f.RunFor(2 * time.Second)
		require.LessOrEqual(t, f.requirePromises().MaxGap.Planned, 200.0)
	})
}
