package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

// startCopy starts a second process with the name of original, on another host.
func (r *testRing) startCopy(original *testServer, configure func(*Config)) *testServer {
	copied := &testServer{host: r.network.AddHost(simnet.HostConfig{Name: "copy", Site: original.config.Site}), config: original.config}
	copied.config.Members = original.Members()
	copied.config.Address = copied.host.Address()
	configure(&copied.config)
	r.startOverlay(copied)
	return copied
}

func (r *testRing) requireKnownProcess(expected *testServer) {
	r.t.Helper()
	require.NoError(r.t, expected.conflict)
	for _, server := range r.servers[1:] {
		member, _ := server.GetMember(expected.SelfID())
		require.Equal(r.t, expected.Self(), member)
		require.True(r.t, server.IsAlive(member.ID))
		require.NoError(r.t, server.conflict)
	}
}

func TestCopyOfRunningServerIsRefused(t *testing.T) {
	for _, serverCount := range []int{2, 30} {
		ring := startRing(t, newTestNetwork(), serverCount, 4)
		original := ring.servers[0]
		before := original.Self()
		for _, configure := range []func(*Config){
			func(*Config) {},
			func(config *Config) {
				config.Members, config.Bootstrap = nil, []netip.AddrPort{ring.servers[serverCount-1].host.Address()}
			},
		} {
			copied := ring.startCopy(original, configure)
			ring.network.RunFor(2 * time.Second)
			require.ErrorIs(t, copied.conflict, ErrDuplicateServer)
			require.ErrorContains(t, copied.conflict, original.host.Address().String())
			require.False(t, copied.isJoined)
			require.Equal(t, before, original.Self())
			ring.requireKnownProcess(original)
			copied.host.Crash()
		}
	}
}

func TestCopyThatAnnouncesTheOriginalAddressIsRefused(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 3, 4)
	original := ring.servers[0]
	copied := ring.startCopy(original, func(config *Config) { config.Address = original.host.Address() })
	require.True(t, ring.network.RunUntil(func() bool { return copied.conflict != nil }, 2*time.Second))
	require.ErrorIs(t, copied.conflict, ErrDuplicateServer)
	copied.host.Crash()
	ring.network.RunFor(2 * time.Second)
	ring.requireKnownProcess(original)

	before := original.Self()
	ring.startOverlay(copied)
	ring.network.RunFor(2 * time.Second)
	require.ErrorIs(t, copied.conflict, ErrDuplicateServer)
	require.Equal(t, before, original.Self())
	copied.host.Crash()
	ring.bootServer(original)
	ring.network.RunFor(time.Second)
	ring.requireKnownProcess(original)
}

func TestServerThatWasReplacedWhilePausedIsRefused(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 3, 4)
	original := ring.servers[0]
	original.host.Pause()
	copied := ring.startCopy(original, func(*Config) {})
	ring.network.RunFor(2 * time.Second)
	require.True(t, copied.IsJoined())
	original.host.Resume()
	ring.network.RunFor(2 * time.Second)
	require.ErrorIs(t, original.conflict, ErrOutdatedProcess)
	ring.requireKnownProcess(copied)

	ring.bootServer(original)
	ring.network.RunFor(2 * time.Second)
	require.ErrorIs(t, original.conflict, ErrDuplicateServer)
	ring.requireKnownProcess(copied)
}

// Only the counters of the snapshot are restored. The sessions would repeat theirs too, but the
// detection must not depend on them, since they expire.
func TestProcessWhoseMemoryWasRevertedLearnsIt(t *testing.T) {
	for _, downtime := range []time.Duration{0, 2 * transport.IdleTimeout} {
		ring := startRing(t, newTestNetwork(), 3, 4)
		reverted := ring.servers[0]
		snapshotSequence := reverted.pingSequence
		ring.network.RunFor(20 * time.Second)
		reverted.host.Pause()
		ring.network.RunFor(downtime)
		reverted.pingSequence = snapshotSequence
		reverted.host.Resume()
		ring.network.RunFor(1500 * time.Millisecond)
		require.ErrorIs(t, reverted.conflict, ErrOutdatedProcess)
		require.False(t, reverted.IsJoined())
	}
}

func TestProcessRevertedToBeforeItsRestartIsRefused(t *testing.T) {
	ring := startRing(t, newTestNetwork(), 3, 4)
	server := ring.servers[0]
	snapshotBootID := server.Self().BootID
	ring.bootServer(server)
	ring.network.RunFor(3 * time.Second)
	ring.bootServer(server)
	server.self.BootID = snapshotBootID
	ring.network.RunFor(time.Second)
	require.ErrorIs(t, server.conflict, ErrOutdatedProcess)
}

func TestServersFindEachOtherAfterAllAddressesChange(t *testing.T) {
	// With a delay, the second pair first finds itself, and must not remain a ring of its own.
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		ring := startRing(t, newTestNetwork(), 4, 4)
		var addresses []netip.AddrPort
		for _, server := range ring.servers {
			server.config.Members = server.ListMembersToStore()
			server.host.Crash()
			server.host.ChangeAddress()
			addresses = append(addresses, server.host.Address())
		}
		for index, server := range ring.servers {
			if index == 2 {
				ring.network.RunFor(delay)
			}
			server.config.Bootstrap = addresses
			ring.bootServer(server)
		}
		ring.waitForAgreement(5 * time.Second)
		ring.network.RunFor(5 * time.Second)
		for _, server := range ring.servers {
			ring.requireKnownProcess(server)
			require.Equal(t, make([]*transport.Session, 3), server.bootstrapSessions)
		}
	}
}
