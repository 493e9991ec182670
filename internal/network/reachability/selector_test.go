package reachability

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/transport"
)

const requestInterval = 100 * time.Millisecond

var (
	firstServer  = netip.MustParseAddrPort("192.0.2.1:7400")
	secondServer = netip.MustParseAddrPort("192.0.2.2:7400")
	ipv6Address  = netip.MustParseAddrPort("[2001:db8::1]:7400")
	request      = []byte("request")
)

// fixture is a selector on a network in which every reachable server answers after 1 ms.
type fixture struct {
	*Selector
	// reachable has the addresses that answer by UDP.
	reachable map[netip.AddrPort]bool
	// ignoresRequests makes them answer only probes, like a server whose handshake queue is full.
	ignoresRequests bool
	// receivesUDP means that only the answers are blocked, so the copy in a tunnel is dropped as a replay.
	receivesUDP bool
	// connectDelay is the time until a new tunnel answers.
	connectDelay time.Duration
	tunnels      []*testTunnel
	// answerCount counts the answers that the protocol gets.
	answerCount, locateCount int
}

type testTunnel struct {
	fixture            *fixture
	address            netip.AddrPort
	isClosed, isBroken bool
	connectedAt        clock.Time
}

func (t *testTunnel) Close() { t.isClosed = true }

func (t *testTunnel) Send(datagram []byte) {
	f, isProbe := t.fixture, len(datagram) > len(request)
	isReplay := f.receivesUDP && !isProbe && !f.UsesTunnel()
	if !t.isBroken && !isReplay {
		f.scheduler.AfterFunc(max(t.connectedAt.Sub(f.scheduler.Now()), time.Millisecond), func() {
			if f.HandleTunnelDatagram(t.address, t); !isProbe {
				f.answerCount++
			}
		})
	}
}

func newFixture(reachable ...netip.AddrPort) *fixture {
	f := &fixture{reachable: map[netip.AddrPort]bool{}}
	for _, address := range reachable {
		f.reachable[address] = true
	}
	env := machine.Environment{
		Scheduler: clock.NewScheduler(clock.Time(time.Hour)), Sender: testSocket{f},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}
	f.Selector = New(env, Config{
		OnPathChange: func() {},
		Locate: func(address netip.AddrPort) {
			f.locateCount++
			f.scheduler.AfterFunc(time.Millisecond, func() { f.AddLocation(address, []netip.AddrPort{ipv6Address}, "url") })
		},
		OpenTunnel: func(address netip.AddrPort, _ string) Tunnel {
			f.tunnels = append(f.tunnels, &testTunnel{fixture: f, address: address, connectedAt: f.scheduler.Now().Add(f.connectDelay)})
			return f.tunnels[len(f.tunnels)-1]
		},
	})
	return f
}

type testSocket struct{ *fixture }

func (f testSocket) SendDatagram(address netip.AddrPort, datagram []byte) {
	const unknownSessionType = 6
	answer, isProbe := request, len(datagram) > len(request)
	if isProbe {
		answer = append([]byte{unknownSessionType}, datagram[1:5]...)
	}
	if f.reachable[address] && (isProbe || !f.ignoresRequests) {
		f.scheduler.AfterFunc(time.Millisecond, func() {
			if f.HandleUDPDatagram(f.scheduler.Now(), address, answer) {
				f.answerCount++
			}
		})
	}
}

// sendRequests sends to each server once per requestInterval, and returns the number of answers.
func (f *fixture) sendRequests(duration time.Duration, servers ...netip.AddrPort) (answerCount int) {
	f.answerCount = 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for _, server := range servers {
			if elapsed%requestInterval == 0 {
				f.SendDatagram(server, request)
			}
		}
		f.scheduler.Advance(f.scheduler.Now().Add(time.Millisecond))
	}
	return f.answerCount
}

func TestFailedServerStartsNoSearchWhileAnotherAnswers(t *testing.T) {
	f := newFixture(firstServer)
	f.sendRequests(time.Minute, firstServer, secondServer)
	require.Zero(t, f.locateCount)
	require.Empty(t, f.tunnels)
}

func TestBusyServerGetsNoTunnel(t *testing.T) {
	f := newFixture(firstServer)
	f.ignoresRequests = true
	f.sendRequests(time.Minute, firstServer)
	require.Empty(t, f.tunnels)
}

func TestPathFollowsWorkingAddressFamily(t *testing.T) {
	f := newFixture(ipv6Address)
	require.Positive(t, f.sendRequests(500*time.Millisecond, firstServer))
	f.reachable = map[netip.AddrPort]bool{firstServer: true}
	require.Positive(t, f.sendRequests(2*time.Second, firstServer))
	require.Empty(t, f.tunnels)
}

func TestTunnelIsUsedOnlyWhileUDPIsBlocked(t *testing.T) {
	f := newFixture()
	require.Positive(t, f.sendRequests(2*time.Second, firstServer))
	require.Positive(t, f.sendRequests(requestInterval, secondServer), "a further server must not wait for UDP")

	f.reachable[firstServer] = true
	require.Equal(t, 60, f.sendRequests(6*time.Second, firstServer), "the return to UDP must lose nothing")
	require.True(t, f.tunnels[0].isClosed)
	f.sendRequests(idleTimeout, firstServer)
	require.False(t, f.UsesTunnel())
	require.True(t, f.tunnels[1].isClosed)

	clear(f.reachable)
	require.Positive(t, f.sendRequests(3500*time.Millisecond, firstServer))
}

func TestSlowTunnelIsNotAbandonedBeforeItConnects(t *testing.T) {
	for _, connectDelay := range []time.Duration{6 * time.Second, 12 * time.Second, 25 * time.Second} {
		f := newFixture()
		f.connectDelay = connectDelay
		f.sendRequests(connectDelay+3*time.Second, firstServer)
		require.True(t, f.UsesTunnel(), connectDelay)
		require.Len(t, slices.DeleteFunc(f.tunnels, func(opened *testTunnel) bool { return opened.isClosed }), 1)
	}
}

func TestSilentTunnelIsReplaced(t *testing.T) {
	f := newFixture()
	f.sendRequests(2*time.Second, firstServer)
	f.tunnels[0].isBroken = true
	require.Positive(t, f.sendRequests(tunnelTimeout+time.Second, firstServer))
	require.True(t, f.tunnels[0].isClosed)
}

func TestClosedTunnelOfAnIdleHandsetIsReopened(t *testing.T) {
	f := newFixture()
	f.sendRequests(5*time.Second, firstServer)
	f.sendRequests(6 * time.Second)
	f.HandleTunnelEnd(firstServer, f.tunnels[0])
	f.sendRequests(10 * time.Millisecond)
	require.True(t, f.UsesTunnel())

	// The next attempts fail, as while a proxy restarts.
	openTunnel := f.config.OpenTunnel
	f.config.OpenTunnel = func(address netip.AddrPort, _ string) Tunnel {
		failed := &testTunnel{fixture: f, isBroken: true}
		f.scheduler.AfterFunc(time.Millisecond, func() { f.HandleTunnelEnd(address, failed) })
		return failed
	}
	f.HandleTunnelEnd(firstServer, f.tunnels[1])
	f.sendRequests(3 * time.Second)
	require.False(t, f.UsesTunnel())
	f.config.OpenTunnel = openTunnel
	f.sendRequests(1500 * time.Millisecond)
	require.True(t, f.UsesTunnel())
}

func TestTunnelStartsIfOnlyInboundUDPIsBlocked(t *testing.T) {
	f := newFixture(firstServer)
	f.sendRequests(time.Second, firstServer)
	clear(f.reachable)
	f.receivesUDP = true
	require.Positive(t, f.sendRequests(3500*time.Millisecond, firstServer))
}

func TestBrokenTunnelIsReplacedWithinTheLease(t *testing.T) {
	f := newFixture()
	f.sendRequests(5*time.Second, firstServer)
	f.tunnels[0].isBroken = true
	require.Positive(t, f.sendRequests(1500*time.Millisecond, firstServer))
	require.Len(t, f.tunnels, 2)
}

func TestNetworkChangeReplacesTunnelWithoutLoss(t *testing.T) {
	for _, isBroken := range []bool{true, false} {
		f := newFixture()
		f.sendRequests(5*time.Second, firstServer)
		f.tunnels[0].isBroken = isBroken
		f.HandleNetworkChange()
		require.GreaterOrEqual(t, f.sendRequests(3*time.Second, firstServer), map[bool]int{true: 29, false: 30}[isBroken])
		require.True(t, f.tunnels[0].isClosed)
	}
}

func TestUnansweredDatagramReplacesNoWorkingTunnel(t *testing.T) {
	f := newFixture()
	f.sendRequests(5*time.Second, firstServer)
	f.findDestination(firstServer).recordSend(f.scheduler.Now(), request)
	f.sendRequests(10 * time.Second)
	require.Len(t, f.tunnels, 1)
}

func TestOwnAddressReplacesAlternativeThatAnsweredFirst(t *testing.T) {
	f := newFixture(ipv6Address)
	f.sendRequests(time.Second, firstServer)
	f.reachable[firstServer] = true
	testSocket{f}.SendDatagram(firstServer, transport.BuildProbe(f.probeIndex))
	f.sendRequests(requestInterval)
	require.Equal(t, firstServer, f.findDestination(firstServer).path)
}

func TestLocationsOfAnotherServerAreNotUsed(t *testing.T) {
	f := newFixture(ipv6Address)
	require.Positive(t, f.sendRequests(time.Second, firstServer))
	f.HandleWrongPeer(firstServer)
	f.sendRequests(5*time.Second, firstServer)
	require.True(t, f.UsesTunnel())
	f.HandleWrongPeer(firstServer)
	require.Zero(t, f.sendRequests(5*time.Second, firstServer))
	require.Positive(t, f.sendRequests(idleTimeout, firstServer))
}

func TestNAT64AddressForEachPrefixLength(t *testing.T) {
	for discovered, expected := range map[string]string{
		"64:ff9b::c000:aa":             "64:ff9b::c000:221",
		"2001:db8:c000:ab::":           "2001:db8:c000:221::",
		"2001:db8:1c0:0:aa::":          "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:aa00::":   "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:aa::":      "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0": "2001:db8:122:344:c0:2:2100:0",
		"192.0.0.170":                  "invalid IP",
		"2001:db8::1":                  "invalid IP",
	} {
		synthesized, _ := SynthesizeNAT64Address(netip.MustParseAddr(discovered), netip.MustParseAddr("192.0.2.33"))
		require.Equal(t, expected, synthesized.String())
	}
}
