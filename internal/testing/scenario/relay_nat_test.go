package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

const natTimeout = 30 * time.Second

func startNATCluster(t *testing.T, profile netem.NATProfile) *fixture {
	profile.Timeout = natTimeout
	return startConfiguredCluster(t, sim.Config{
		ServerCount: 3, HandsetAccess: netem.AccessProfile{NAT: profile}, Acceleration: sim.Acceleration{StubsCryptography: true},
	})
}

// createIncidentWithRelays is createRelayGroup for a group in which no relay may work.
func (f *fixture) createIncidentWithRelays() {
	f.AddHandsets(90, handset.RelayConfig{})
	f.AddHandsets(15, handset.RelayConfig{UplinkBitsPerSecond: 500_000})
	f.createGroup(true, f.Handsets)
}

// measureRelayShare talks for 3 s, requires every frame of the run, and returns the relay share.
func (f *fixture) measureRelayShare() float64 {
	f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	return f.requireEveryFrame().RelayShare
}

// countPeerDatagramsDuring returns how many datagrams handsets send to other handsets.
func (f *fixture) countPeerDatagramsDuring(duration time.Duration) (count int) {
	f.Filter = func(packet simnet.Packet) bool {
		if !f.isServer(packet.Source) && !f.isServer(packet.Destination) {
			count++
		}
		return true
	}
	f.RunFor(duration)
	f.Filter = nil
	return count
}

func (f *fixture) isServer(host *simnet.Host) bool {
	return slices.ContainsFunc(f.Servers, func(server *sim.Server) bool { return server.Host == host })
}

func TestRelaysTraverseFilteringNATsAndKeepThemOpen(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{FilteringFraction: 1})
	f.createIncidentWithRelays()
	const silence = 4 * natTimeout
	keepaliveCount := f.countPeerDatagramsDuring(silence)
	require.Less(t, keepaliveCount, 90*2*int(silence/(10*time.Second)), "a child costs at most one exchange per 10 s")
	require.Greater(t, f.measureRelayShare(), 0.7)
}

func TestListenersFindTheReachableRelays(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{FilteringFraction: 0.7, SymmetricFraction: 0.2})
	f.createIncidentWithRelays()
	f.RunFor(15 * time.Second)
	require.Greater(t, f.measureRelayShare(), 0.5)
}

// Members first subscribe at a replica, and then move to their own fan-out server.
func TestRelayThatIsAboutToMoveIsNotOffered(t *testing.T) {
	f := startCluster(t, 12)
	const relayCount, openingType = 40, 9
	f.AddHandsets(relayCount, handset.RelayConfig{UplinkBitsPerSecond: 500_000})
	f.AddHandsets(9*relayCount, handset.RelayConfig{})
	openingCount := 0
	f.Filter = func(packet simnet.Packet) bool {
		// The trains that measure a server's link consist of openings too.
		isFromServer := slices.ContainsFunc(f.Servers, func(server *sim.Server) bool { return server.Host == packet.Source })
		if packet.Datagram[0] == openingType && !isFromServer {
			openingCount++
		}
		return true
	}
	f.createGroup(true, f.Handsets)
	require.LessOrEqual(t, openingCount, relayCount*wire.MaxRelayChildren)
	require.Greater(t, f.measureRelayShare(), 0.5)
}

func TestOffersEndBehindSymmetricNATs(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{SymmetricFraction: 1})
	f.createIncidentWithRelays()
	require.Positive(t, f.countPeerDatagramsDuring(30*time.Second))
	require.Zero(t, f.countPeerDatagramsDuring(3*time.Minute))
	require.Zero(t, f.measureRelayShare())
}

func TestOffersResumeAtANewAddress(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{SymmetricFraction: 1})
	f.createIncidentWithRelays()
	f.RunFor(30 * time.Second)
	for _, member := range f.members {
		member.Access.NAT = netem.NewNAT(netem.FilteringNAT, natTimeout)
	}
	f.InjectHandsetFault(workload.ActionRoam, f.members...).End()
	f.RunFor(10 * time.Second)
	require.Greater(t, f.measureRelayShare(), 0.7)
}

func TestLongBatchesAreNotLate(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{})
	f.createIncidentWithRelays()
	f.members[0].SetLink(netem.Profile{}) // A talker on a fast link sends the longest batches.
	f.RunFor(time.Minute)
	require.Greater(t, f.measureRelayShare(), 0.7)
}

func TestLateFramesOfTheTalkerBypassRelays(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{})
	f.createIncidentWithRelays()
	talker := f.members[0]
	f.startTalking(talker)
	f.RunFor(time.Second)
	talker.Uplink.Profile.Delay += 240 * time.Millisecond
	f.RunFor(300 * time.Millisecond)
	talker.Uplink.Profile = wideAreaLink
	f.RunFor(time.Second)
	report := f.requirePromises()
	require.Zero(t, report.LostFrames)
	for _, member := range f.members {
		require.Zero(t, member.Core.Stats().RelaysBypassed, "the relays are not at fault")
	}
}

func TestRelaysOutlastALongDelayOfTheTalker(t *testing.T) {
	f := startNATCluster(t, netem.NATProfile{})
	f.createIncidentWithRelays()
	talker := f.members[0]
	f.startTalking(talker)
	f.RunFor(time.Second)
	talker.Uplink.Profile.Delay += 80 * time.Millisecond
	f.RunFor(2 * time.Second)
	f.requireEveryFrame()
	for _, member := range f.members {
		require.Zero(t, member.Core.Stats().RelaysBypassed)
	}
}
