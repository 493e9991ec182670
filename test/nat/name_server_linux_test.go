package nat

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

// resolverScript makes the resolver ask 127.0.0.2 and then 127.0.0.3, with its default timeout of 5 s.
const resolverScript = publicScript + `
for index in 1 2 3; do ip address add 198.51.100.$index/32 dev lo; done
printf 'nameserver 127.0.0.2\nnameserver 127.0.0.3\n' > /run/resolv.conf
mount --bind /run/resolv.conf /etc/resolv.conf
`

// nameServers are the two name servers of resolverScript.
type nameServers struct {
	mutex sync.Mutex
	// records has the IPv4 addresses of each name. If it is nil, every answer is SERVFAIL.
	records       map[string][]string
	isFirstSilent bool
}

// startNameServers returns nil outside the test's namespaces, after it has run the test inside them.
func startNameServers(t *testing.T, records map[string][]string) *nameServers {
	if os.Getenv(isolatedVariable) == "" {
		t.Parallel()
		runIsolated(t, "mount --bind /dev/null /etc/resolv.conf\n")
		return nil
	}
	runScript(t, resolverScript)
	servers := &nameServers{records: records}
	for index, address := range []string{"127.0.0.2:53", "127.0.0.3:53"} {
		socket, err := net.ListenPacket("udp", address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		go servers.serveQueries(socket, index == 0)
	}
	return servers
}

func (s *nameServers) setState(records map[string][]string, isFirstSilent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records, s.isFirstSilent = records, isFirstSilent
}

func (s *nameServers) serveQueries(socket net.PacketConn, isFirst bool) {
	for buffer := make([]byte, 1500); ; {
		size, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		s.mutex.Lock()
		records, isSilent := s.records, isFirst && s.isFirstSilent
		s.mutex.Unlock()
		var query dnsmessage.Message
		if query.Unpack(buffer[:size]) == nil && len(query.Questions) == 1 && !isSilent {
			encoded, _ := buildAnswer(query, records).Pack()
			_, _ = socket.WriteTo(encoded, source)
		}
	}
}

func buildAnswer(query dnsmessage.Message, records map[string][]string) *dnsmessage.Message {
	question := query.Questions[0]
	answer := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: query.ID, Response: true, RecursionAvailable: true},
		Questions: query.Questions,
	}
	switch addresses, exists := records[strings.TrimSuffix(question.Name.String(), ".")]; {
	case records == nil:
		answer.RCode = dnsmessage.RCodeServerFailure
	case !exists:
		answer.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		for _, address := range addresses {
			answer.Answers = append(answer.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	return answer
}

var serverRecords = map[string][]string{"n1.test": {"198.51.100.1"}, "n2.test": {"198.51.100.2"}}

func requireReadiness(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilReady(ctx))
}

func runStatusCommand(t *testing.T, cluster *localcluster.Cluster) string {
	output, err := exec.Command(clustertest.BuildBinary(t), "status", "--url", cluster.ListURLs()[0],
		"--credentials", cluster.Deployment.GetOperatorPath(), "--tls-ca", cluster.Deployment.GetTLSAuthorityPath(),
	).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestServersAndCommandsWorkWhileTheFirstNameServerIsSilent(t *testing.T) {
	servers := startNameServers(t, serverRecords)
	if servers == nil {
		return
	}
	cluster := startServers(t, nil, "n1.test:7001")
	servers.setState(serverRecords, true)
	server := cluster.Servers()[0]
	server.Kill()
	require.NoError(t, server.Start())
	requireReadiness(t, cluster)
	require.Contains(t, runStatusCommand(t, cluster), "198.51.100.1:7001")
}

func TestRestartNeedsNoNameServerAndAFirstStartWaitsForOne(t *testing.T) {
	servers := startNameServers(t, serverRecords)
	if servers == nil {
		return
	}
	cluster := startServers(t, nil, "n1.test:7001", "n2.test:7002")
	spec := deployment.ServerSpec{Name: "server-3", Site: "site-3", Address: "n2.test:7003"}
	require.NoError(t, cluster.Deployment.EnrollServer(spec, nil))
	servers.setState(nil, false)
	first := cluster.Servers()[0]
	require.NoError(t, first.Stop(t.Context()))
	require.NoError(t, first.Start())
	requireReadiness(t, cluster)

	require.NoError(t, cluster.StartServers(spec.Name))
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(cluster.GetServer(spec.Name).LogPath)
		return strings.Contains(string(log), "waiting for the name servers")
	}, timeout, 50*time.Millisecond)
	servers.setState(serverRecords, false)
	requireReadiness(t, cluster)
}

func TestServerFollowsAChangeOfItsAddress(t *testing.T) {
	servers := startNameServers(t, serverRecords)
	if servers == nil {
		return
	}
	cluster := startServers(t, nil, "n1.test:7001", "n2.test:7002")
	servers.setState(map[string][]string{"n1.test": {"198.51.100.1"}, "n2.test": {"198.51.100.3"}}, false)
	runScript(t, "ip address delete 198.51.100.2/32 dev lo")
	require.Eventually(t, func() bool {
		peer, err := cluster.Servers()[0].Admin.GetServerStatus(t.Context(), "server-2")
		return err == nil && peer.IsReady && peer.Address == "198.51.100.3:7002"
	}, timeout, 200*time.Millisecond)
}

func TestEveryAddressOfANameIsUsed(t *testing.T) {
	records := map[string][]string{"n1.test": {"198.51.100.0", "198.51.100.1"}}
	if startNameServers(t, records) == nil {
		return
	}
	// The resolver keeps the first address first: it has a route, and IPv4 addresses are not sorted by prefix length.
	runScript(t, "ip link add name unused type veth; ip link set unused up; ip route add 198.51.100.0 dev unused")
	cluster := startServers(t, []string{"alice"}, "n1.test:7001")
	require.Contains(t, runStatusCommand(t, cluster), "198.51.100.1:7001")

	credentials, err := cluster.IssueHandset("alice", identity.RoleCrew)
	require.NoError(t, err)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: []string{"n1.test:7001"},
		AlarmStore: &client.MemoryAlarmStore{}, DisableFallback: true,
	})
	require.NoError(t, err)
	defer handset.Close()
	_, err = handset.RaiseAlarm("")
	require.NoError(t, err)
	isStored := func() bool { return handset.OwnAlarms()[0].State == client.AlarmStored }
	require.Eventually(t, isStored, timeout, 10*time.Millisecond)
}
