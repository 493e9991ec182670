package overlay

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

const testHoldDown = 10 * time.Second

type testServer struct {
	*Overlay
	host   *simnet.Host
	config Config
	// protocolVersion applies from the next boot. Zero is the current version.
	protocolVersion wire.ProtocolVersion
}

type testRing struct {
	t          testing.TB
	network    *simnet.Network
	authority  *identity.Authority
	rangeCount int
	servers    []*testServer
}

func newTestNetwork() *simnet.Network {
	network := simnet.New(1)
	network.SiteDelay = 15 * time.Millisecond
	return network
}

// startRing starts serverCount founders in three sites, and waits until their tables agree.
func startRing(t testing.TB, network *simnet.Network, serverCount, rangeCount int) *testRing {
	return startRingWithVersion(t, network, serverCount, rangeCount, wire.CurrentProtocolVersion)
}

func startRingWithVersion(t testing.TB, network *simnet.Network, serverCount, rangeCount int, version wire.ProtocolVersion) *testRing {
	authority, err := identity.NewAuthority(network.NewEntropy())
	require.NoError(t, err)
	ring := &testRing{t: t, network: network, authority: authority, rangeCount: rangeCount}
	var founders []Member
	for range serverCount {
		config := ring.addHost().config
		founders = append(founders, Member{Name: config.Name, Site: config.Site, Address: config.Address})
	}
	for _, server := range ring.servers {
		server.config.Members, server.protocolVersion = founders, version
		ring.bootServer(server)
		network.RunFor(tickInterval / time.Duration(serverCount))
	}
	ring.waitForAgreement(5 * time.Second)
	return ring
}

func (r *testRing) addHost() *testServer {
	index := len(r.servers)
	host := r.network.AddHost(simnet.HostConfig{Name: fmt.Sprint("server-", index), Site: fmt.Sprint("site-", index%3)})
	server := &testServer{host: host, config: Config{
		Name: host.Name(), Site: host.Site(), Address: host.Address(), RangeCount: r.rangeCount, HoldDown: testHoldDown,
	}}
	r.servers = append(r.servers, server)
	return server
}

// joinServer boots server with no table and the address of the first server.
func (r *testRing) joinServer(server *testServer) *testServer {
	server.config.Members, server.config.Bootstrap = nil, []netip.AddrPort{r.servers[0].host.Address()}
	r.bootServer(server)
	return server
}

func (r *testRing) bootServer(server *testServer) {
	server.config.Address = server.host.Address()
	r.startOverlay(server)
}

func (r *testRing) startOverlay(server *testServer) {
	env := server.host.Boot()
	credentials, err := r.authority.Issue(env.Entropy, r.network.WallClock(), identity.Request{Name: server.config.Name, Kind: identity.KindServer})
	require.NoError(r.t, err)
	endpoint := transport.NewEndpoint(env, transport.Config{
		Credentials: credentials, AcceptInbound: true, ProtocolVersion: server.protocolVersion,
	})
	server.Overlay, err = New(env, endpoint, server.config)
	require.NoError(r.t, err)
	server.host.Attach(endpoint)
}

// waitForAll runs the network until condition holds on every running server, and returns how long that took.
func (r *testRing) waitForAll(timeout time.Duration, condition func(*testServer) bool) time.Duration {
	r.t.Helper()
	start := r.network.Now()
	for slices.ContainsFunc(r.servers, func(server *testServer) bool { return server.host.IsRunning() && !condition(server) }) {
		require.Less(r.t, r.network.Now()-start, timeout, "the condition does not hold on every server")
		r.network.RunFor(10 * time.Millisecond)
	}
	return r.network.Now() - start
}

func (r *testRing) waitForAgreement(timeout time.Duration) time.Duration {
	r.t.Helper()
	return r.waitForAll(timeout, func(server *testServer) bool {
		return server.IsJoined() && server.digest.root == r.servers[0].digest.root
	})
}

func (r *testRing) listHosts(isSelected func(*testServer) bool) (hosts []*simnet.Host) {
	for _, server := range r.servers {
		if isSelected(server) {
			hosts = append(hosts, server.host)
		}
	}
	return hosts
}

// publishRanges makes the preferred leader of every range publish it with term.
func (r *testRing) publishRanges(term uint64) {
	serverByID := map[wire.ID]*testServer{}
	for _, server := range r.servers {
		serverByID[server.SelfID()] = server
	}
	for index := range r.rangeCount {
		descriptor := r.servers[0].LocateRange(wire.RangeID(index))
		descriptor.Leader, descriptor.Term = descriptor.Replicas[0].Server, term
		serverByID[descriptor.Leader].PublishRange(descriptor)
	}
}

// measureMaxBytesSent returns the most bytes that one server sends while action runs.
func (r *testRing) measureMaxBytesSent(action func()) (maxBytes int64) {
	var before []int64
	for _, server := range r.servers {
		before = append(before, server.host.Counters().BytesSent)
	}
	action()
	for index, byteCount := range before {
		maxBytes = max(maxBytes, r.servers[index].host.Counters().BytesSent-byteCount)
	}
	return maxBytes
}

// measureIdleBytesPerSecond returns the rate of the busiest server.
func (r *testRing) measureIdleBytesPerSecond() int64 {
	r.network.RunFor(3 * time.Second)
	return r.measureMaxBytesSent(func() { r.network.RunFor(5 * time.Second) }) / 5
}

func (s *testServer) countFailedMembers() int {
	return len(slices.DeleteFunc(s.Members(), func(member Member) bool { return !member.IsFailed }))
}
