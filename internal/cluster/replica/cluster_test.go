package replica

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

const (
	testHoldDown    = 20 * time.Second
	testSiteDelay   = 15 * time.Millisecond
	testDiskLatency = 2 * time.Millisecond
	pollInterval    = 5 * time.Millisecond
)

type testServer struct {
	*Host
	id          wire.ID
	computer    *simnet.Host
	credentials *identity.Credentials
	memoryDisk  *storage.MemoryDisk
	diskLatency time.Duration
	// hasDurableMarker and protocolVersion apply from the next start on.
	hasDurableMarker bool
	protocolVersion  wire.ProtocolVersion
}

// testCluster is a set of servers in three sites on a simulated network.
type testCluster struct {
	t          testing.TB
	network    *simnet.Network
	authority  *identity.Authority
	rangeCount int
	founders   []overlay.Member
	servers    []*testServer
	history    *commandHistory
}

// startCluster founds an overlay and waits until every range has its preferred leader.
func startCluster(t testing.TB, seed uint64, serverCount, rangeCount int) *testCluster {
	c := &testCluster{t: t, network: simnet.New(seed), rangeCount: rangeCount, history: newCommandHistory()}
	c.network.SiteDelay = testSiteDelay
	var err error
	c.authority, err = identity.NewAuthority(c.network.NewEntropy())
	require.NoError(t, err)
	for range serverCount {
		computer := c.addComputer().computer
		c.founders = append(c.founders, overlay.Member{Name: computer.Name(), Site: computer.Site(), Address: computer.Address()})
	}
	placement := overlay.PlaceRanges(c.founders, rangeCount)
	for _, server := range c.servers {
		require.NoError(t, InitializeDisk(server.memoryDisk, server.id, wire.CurrentProtocolVersion, rangeCount, func(rangeID wire.RangeID) []wire.ID { return placement[rangeID] }))
	}
	c.bootServers(c.servers...)
	c.waitForConvergence(10 * time.Second)
	t.Cleanup(func() { require.Empty(t, c.history.violations) })
	return c
}

// startRange starts three servers with a single range, and returns them by role.
func startRange(t testing.TB) (c *testCluster, leader, first, second *testServer) {
	c = startCluster(t, 1, 3, 1)
	placement := c.servers[0].overlay.PlaceRange(0)
	return c, c.findServer(placement[0]), c.findServer(placement[1]), c.findServer(placement[2])
}

func (c *testCluster) addComputer() *testServer {
	name, site := fmt.Sprint("server-", len(c.servers)), fmt.Sprint("site-", len(c.servers)%3)
	credentials, err := c.authority.Issue(c.network.NewEntropy(), c.network.WallClock(), identity.Request{Name: name, Kind: identity.KindServer})
	require.NoError(c.t, err)
	server := &testServer{
		id: wire.ServerID(name), computer: c.network.AddHost(simnet.HostConfig{Name: name, Site: site}),
		credentials: credentials, memoryDisk: storage.NewMemoryDisk(), diskLatency: testDiskLatency,
	}
	c.servers = append(c.servers, server)
	return server
}

func (c *testCluster) addServer() *testServer {
	server := c.addComputer()
	c.bootServers(server)
	return server
}

func (c *testCluster) bootServers(servers ...*testServer) {
	for _, server := range servers {
		require.NoError(c.t, c.startServer(server))
	}
}

func (c *testCluster) startServer(server *testServer) error {
	var addresses []netip.AddrPort
	for _, other := range c.servers {
		addresses = append(addresses, other.computer.Address())
	}
	env := server.computer.Boot()
	endpoint := transport.NewEndpoint(env, transport.Config{
		Credentials: server.credentials, AcceptInbound: true, ProtocolVersion: server.protocolVersion,
	})
	ring, err := overlay.New(env, endpoint, overlay.Config{
		Name: server.computer.Name(), Site: server.computer.Site(), Address: server.computer.Address(),
		RangeCount: c.rangeCount, Members: c.founders, Bootstrap: addresses, HoldDown: testHoldDown,
		HasDurableMarker: server.hasDurableMarker,
	})
	require.NoError(c.t, err)
	server.memoryDisk.Attach(env.Scheduler, func() time.Duration { return env.AddJitter(server.diskLatency) })
	server.Host = NewHost(env, endpoint, ring, Config{Disk: server.memoryDisk})
	server.Register(testModule, func(r *Range) StateMachine { return &counter{replica: r, history: c.history} })
	if err := server.Start(); err != nil {
		return err
	}
	server.computer.Attach(endpoint)
	return nil
}

// killServers ends the processes. Their disks keep their lineage.
func (c *testCluster) killServers(servers ...*testServer) {
	for _, server := range servers {
		server.computer.Crash()
		server.memoryDisk.Crash()
	}
}

// powerOffServers ends the processes. Without a durable marker, their disks can no longer be told from old copies.
func (c *testCluster) powerOffServers(servers ...*testServer) {
	c.killServers(servers...)
	for _, server := range servers {
		if !server.hasDurableMarker {
			server.memoryDisk.ResetLineage()
		}
	}
}

func (c *testCluster) restartOnDisk(server *testServer, disk *storage.MemoryDisk) {
	c.killServers(server)
	server.memoryDisk = disk
	c.bootServers(server)
}

func (c *testCluster) partitionServer(server *testServer, others ...*testServer) {
	for _, other := range others {
		c.network.Partition([]*simnet.Host{server.computer}, []*simnet.Host{other.computer})
	}
}

func (c *testCluster) findServer(id wire.ID) *testServer {
	return c.servers[slices.IndexFunc(c.servers, func(server *testServer) bool { return server.id == id })]
}

func (c *testCluster) listRunning() []*testServer {
	return slices.DeleteFunc(slices.Clone(c.servers), func(server *testServer) bool { return !server.computer.IsRunning() })
}

// findLeader returns the running leader with the highest term, or nil.
func (c *testCluster) findLeader(rangeID wire.RangeID) (leader *Range) {
	for _, server := range c.listRunning() {
		if r := server.GetRange(rangeID); r != nil && r.IsLeader() && (leader == nil || r.Term() > leader.Term()) {
			leader = r
		}
	}
	return leader
}

func (c *testCluster) hasAllLeaders() bool {
	for rangeID := range wire.RangeID(c.rangeCount) {
		if c.findLeader(rangeID) == nil {
			return false
		}
	}
	return true
}

// isConverged reports whether every range has exactly its placed voters, current, under its preferred leader.
func (c *testCluster) isConverged() bool {
	for _, server := range c.listRunning() {
		if !server.IsReady() {
			return false
		}
		for rangeID := range wire.RangeID(c.rangeCount) {
			r, placement := server.GetRange(rangeID), server.overlay.PlaceRange(rangeID)
			if (r != nil) != slices.Contains(placement, server.id) {
				return false
			}
			if r != nil && (r.Leader() != placement[0] || len(r.configuration.members) != len(placement) || r.HandoffPhase() != PhaseStable) {
				return false
			}
			if r != nil && slices.ContainsFunc(r.configuration.members, func(m member) bool { return !r.isPlaced(m, placement) }) {
				return false
			}
		}
	}
	return c.hasAllLeaders()
}

// waitUntil runs the network until condition holds, and returns the simulated time that this took.
func (c *testCluster) waitUntil(timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.network.Now()
	for !condition() {
		if c.network.Now()-start >= timeout {
			c.t.Fatalf("timeout after %v at %v:\n%s", timeout, c.network.Now(), c.describeReplicas())
		}
		c.network.RunFor(pollInterval)
	}
	return c.network.Now() - start
}

func (c *testCluster) waitForConvergence(timeout time.Duration) time.Duration {
	c.t.Helper()
	return c.waitUntil(timeout, c.isConverged)
}

func (c *testCluster) describeReplicas() string {
	var text strings.Builder
	for rangeID := range wire.RangeID(c.rangeCount) {
		for _, server := range c.listRunning() {
			if r := server.GetRange(rangeID); r != nil {
				fmt.Fprintf(&text, "range=%d %s rank=%d replica=%d term=%d leader=%d last=%v applied=%d floor=%v recovering=%t current=%t %v\n",
					rangeID, server.computer.Name(), slices.Index(server.overlay.PlaceRange(rangeID), server.id), r.replicaID, r.Term(), r.leaderID,
					r.log.getLast(), r.applied.index, r.voteFloor, r.recovery != nil, r.IsCurrent(), r.configuration.buildConfState())
			}
		}
	}
	return text.String()
}

func (c *testCluster) sumCounter(selectCounter func(Stats) uint64) (total uint64) {
	for _, server := range c.servers {
		total += selectCounter(server.Stats())
	}
	return total
}

func (c *testCluster) countMessages() uint64 {
	return c.sumCounter(func(stats Stats) uint64 { return stats.MessagesSent })
}

// outcome receives the callback of an asynchronous call.
type outcome struct {
	result []byte
	err    error
	isDone bool
}

func (o *outcome) setResult(result []byte, err error) { *o = outcome{result, err, true} }

func (o *outcome) setError(err error) { o.setResult(nil, err) }

// runCall starts an asynchronous call on server and waits for its outcome.
func (c *testCluster) runCall(server *testServer, start func(*outcome)) ([]byte, error) {
	c.t.Helper()
	var received outcome
	server.computer.Call(func() { start(&received) })
	c.waitUntil(time.Minute, func() bool { return received.isDone })
	return received.result, received.err
}

func (c *testCluster) storeCommand(server *testServer, rangeID wire.RangeID) (count uint64, err error) {
	c.t.Helper()
	result, err := c.runCall(server, func(o *outcome) { server.Store(rangeID, testModule, c.history.createCommand(), o.setResult) })
	return decodeCount(result), err
}

func (c *testCluster) mustStore(server *testServer, rangeID wire.RangeID) uint64 {
	c.t.Helper()
	count, err := c.storeCommand(server, rangeID)
	require.NoError(c.t, err)
	return count
}

func (c *testCluster) mustFetch(server *testServer, rangeID wire.RangeID) uint64 {
	c.t.Helper()
	result, err := c.runCall(server, func(o *outcome) { server.Fetch(rangeID, testModule, nil, o.setResult) })
	require.NoError(c.t, err)
	return decodeCount(result)
}

func (c *testCluster) forceRecovery(server *testServer, rangeID wire.RangeID, isDryRun bool) (report RecoveryReport, err error) {
	c.t.Helper()
	_, err = c.runCall(server, func(o *outcome) {
		server.ForceRecovery(rangeID, isDryRun, func(received RecoveryReport, err error) {
			report = received
			o.setError(err)
		})
	})
	return report, err
}

func (s *testServer) setState(state overlay.State) {
	s.computer.Call(func() { s.overlay.SetState(state) })
}
