package nat

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
)

// requireConversation checks that each of the two members hears the other.
func requireConversation(t *testing.T, first, second *member) {
	t.Helper()
	for _, pair := range [][2]*member{{first, second}, {second, first}} {
		talker, listener := pair[0], pair[1]
		expectedCount := listener.directFrameCount.Load() + 25
		talker.talkUntil(t, func() bool { return listener.directFrameCount.Load() >= expectedCount })
	}
}

func TestServerWithSeveralAddressesAnswersThroughFilteringNAT(t *testing.T) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	// The route to each router has the source 203.0.113.1, which neither handset uses.
	runScript(t, publicScript+"ip address add 198.51.100.1/32 dev lo; ip address add 198.51.100.2/32 dev lo")
	runScript(t, routerScript, "advertised", "2", "")
	runScript(t, routerScript, "other", "3", "")
	cluster, loop := startServers(t, []string{"advertised", "other"}, "198.51.100.1:7000"), startLoop(t)
	requireConversation(t,
		startMember(t, cluster, loop, "advertised", "198.51.100.1:7000"), startMember(t, cluster, loop, "other", "198.51.100.2:7000"))
}

// namedServersScript gives three servers names with A and AAAA records. The third address of each stands
// for its translation by a NAT64 gateway. Namespace "public" is the current one.
const namedServersScript = publicScript + `
touch /run/hosts
for index in 1 2 3; do
	ip address add 198.51.100.$index/32 dev lo
	ip address add 2001:db8:1::$index/128 dev lo
	ip address add 2001:db8:64::198.51.100.$index/128 dev lo
	echo "198.51.100.$index server-$index.test" >> /run/hosts
	if [ "$1" = dual-stack ]; then echo "2001:db8:1::$index server-$index.test" >> /run/hosts; fi
done
if [ "$1" = nat64 ]; then echo "2001:db8:64::192.0.0.170 ipv4only.arpa" >> /run/hosts; fi
mount --bind /run/hosts /etc/hosts
ip netns attach public $$
`

// carrierScript creates namespace "carrier", which has only IPv6.
const carrierScript = `
ip netns add carrier
ip link add name to-carrier type veth peer name uplink netns carrier
ip address add 2001:db8:2::1/64 dev to-carrier nodad
ip link set to-carrier up
ip -n carrier address add 2001:db8:2::2/64 dev uplink nodad
ip -n carrier link set uplink up
ip -n carrier route add default via 2001:db8:2::1
`

// firewallScript drops the UDP datagrams from handsets to the servers' public addresses.
const firewallScript = `nft 'add table ip firewall
	add chain ip firewall input { type filter hook input priority 0; }
	add rule ip firewall input ip daddr 198.51.100.0/24 udp sport != 7001-7003 udp dport 7001-7003 drop'`

var namedServers = []string{"server-1.test:7001", "server-2.test:7002", "server-3.test:7003"}

// startPublicMember starts a handset in the servers' namespace, where its tunnels are opened too.
func startPublicMember(t *testing.T, cluster *localcluster.Cluster, loop *client.Loop, name, server string) *member {
	runScript(t, "touch /run/netns/$1; mount --bind /run/netns/public /run/netns/$1", name)
	return startMember(t, cluster, loop, name, server)
}

func (m *member) usesTunnel() (usesTunnel bool) {
	m.invoke(func() { usesTunnel = m.UsesTunnel() })
	return usesTunnel
}

// checkIPv6OnlyHandset ends the only server that the handsets were given, so they must reach the
// others, which they know only by their IPv4 addresses.
func checkIPv6OnlyHandset(t *testing.T, network string) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	runScript(t, namedServersScript+carrierScript, network)
	cluster, loop := startServers(t, []string{"carrier", "office"}, namedServers...), startLoop(t)
	// A tunnel would start in the servers' namespace, and hide a failure.
	runScript(t, `nft 'add table inet firewall
		add chain inet firewall input { type filter hook input priority 0; }
		add rule inet firewall input tcp dport 7001-7003 drop'`)
	carrier := startMember(t, cluster, loop, "carrier", namedServers[0])
	office := startPublicMember(t, cluster, loop, "office", namedServers[0])
	requireConversation(t, carrier, office)
	cluster.Servers()[0].Kill()
	requireConversation(t, carrier, office)
}

func TestIPv6OnlyHandsetUsesAAAARecords(t *testing.T) { checkIPv6OnlyHandset(t, "dual-stack") }

func TestIPv6OnlyHandsetUsesNAT64(t *testing.T) { checkIPv6OnlyHandset(t, "nat64") }

func TestHandsetsUseHTTPSOnlyWhileUDPIsBlocked(t *testing.T) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	runScript(t, namedServersScript, "ipv4")
	cluster, loop := startServers(t, []string{"first", "second"}, namedServers...), startLoop(t)
	runScript(t, firewallScript)
	first := startPublicMember(t, cluster, loop, "first", namedServers[0])
	second := startPublicMember(t, cluster, loop, "second", "198.51.100.2:7002")
	requireConversation(t, first, second)
	require.True(t, first.usesTunnel())

	runScript(t, "nft delete table ip firewall")
	first.talkUntil(t, func() bool { return !first.usesTunnel() && !second.usesTunnel() })
	requireConversation(t, first, second)

	runScript(t, firewallScript)
	requireConversation(t, first, second)
	cluster.Servers()[0].Kill()
	requireConversation(t, first, second)
}

func TestTunnelReachesIPv4LiteralThroughNAT64(t *testing.T) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	runScript(t, namedServersScript, "nat64")
	cluster, loop := startServers(t, []string{"first", "second"}, namedServers...), startLoop(t)
	runScript(t, firewallScript+`; nft 'add table inet carrier
		add chain inet carrier input { type filter hook input priority 0; }
		add rule inet carrier input ip6 daddr 2001:db8:64::/64 udp sport != 7001-7003 udp dport 7001-7003 drop
		add rule inet carrier input ip daddr 198.51.100.0/24 tcp dport 7001-7003 reject with tcp reset'`)
	first := startPublicMember(t, cluster, loop, "first", "198.51.100.1:7001")
	second := startPublicMember(t, cluster, loop, "second", "198.51.100.2:7002")
	requireConversation(t, first, second)
	require.True(t, first.usesTunnel())
}
