package nat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const (
	// isolatedVariable is set in the process that runs inside the test's namespaces.
	isolatedVariable = "RINGTALK_TEST_ISOLATED"
	serverAddress    = "203.0.113.1:7000"
	groupName        = "incident"
	// memberCount is enough for an incident group to use relays.
	memberCount = 100
	timeout     = time.Minute
)

// publicScript makes the current namespace the public network, which has the server.
const publicScript = `
mount -t tmpfs tmpfs /run
ip link set lo up
ip address add 203.0.113.1/32 dev lo
echo 1 > /proc/sys/net/ipv4/ip_forward
`

// routerScript puts namespace $1 behind a router with the public address 203.0.113.$2 and the
// masquerade flags $3. Like a home router, it drops what is addressed to itself.
const routerScript = `
ip netns add $1
ip netns add $1-router
ip link add name to-$1 type veth peer name wan netns $1-router
ip address add 203.0.113.1 peer 203.0.113.$2 dev to-$1
ip link set to-$1 up
ip netns exec $1-router sh -ec "
	ip address add 203.0.113.$2 peer 203.0.113.1 dev wan
	ip link set wan up
	ip route add default via 203.0.113.1
	ip link add name lan type veth peer name uplink netns $1
	ip address add 192.168.0.1/24 dev lan
	ip link set lan up
	echo 1 > /proc/sys/net/ipv4/ip_forward
	nft 'add table ip router
		add chain ip router input { type filter hook input priority 0; policy drop; }
		add chain ip router translate { type nat hook postrouting priority 100; }
		add rule ip router translate oifname wan masquerade $3'"
ip -n $1 address add 192.168.0.2/24 dev uplink
ip -n $1 link set uplink up
ip -n $1 route add default via 192.168.0.1
`

func newIsolatedCommand(arguments ...string) *exec.Cmd {
	return exec.Command("unshare", append([]string{"--user", "--map-root-user", "--net", "--mount"}, arguments...)...)
}

// runIsolated repeats the test in new namespaces, or skips it if they cannot have a NAT or run requiredScripts.
func runIsolated(t *testing.T, requiredScripts ...string) {
	script := publicScript + routerScript + strings.Join(requiredScripts, "")
	probe := newIsolatedCommand("sh", "-ec", script, "sh", "probe", "2", "")
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("the test requires user namespaces, veth, iproute2 and nftables: %v: %s", err, output)
	}
	command := newIsolatedCommand(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), isolatedVariable+"=1", "RINGTALK_BINARY="+clustertest.BuildBinary(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
}

func runScript(t *testing.T, script string, arguments ...string) {
	output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// callInNamespace runs operation with the calling thread in the named network namespace. A socket
// stays in the namespace in which it was opened.
func callInNamespace(name string, operation func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer original.Close()
	target, err := os.Open("/run/netns/" + name)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	return errors.Join(operation(), unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}

// startServers starts one server at each address.
func startServers(t *testing.T, members []string, addresses ...string) *localcluster.Cluster {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	config := localcluster.Config{Directory: t.TempDir(), Binary: clustertest.BuildBinary(t)}
	spec := deployment.Spec{RangeCount: 1}
	for index, address := range addresses {
		spec.Founders = append(spec.Founders, deployment.ServerSpec{
			Name: localcluster.FormatServerName(index), Site: localcluster.FormatSiteName(index), Address: address,
		})
	}
	_, err := deployment.Initialize(config.Directory, spec)
	require.NoError(t, err)
	cluster, err := localcluster.Open(config)
	require.NoError(t, err)
	clustertest.RegisterCleanup(t, cluster)
	for _, founder := range spec.Founders {
		require.NoError(t, cluster.StartServers(founder.Name))
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	adminClient, err := cluster.NewAdminClient()
	require.NoError(t, err)
	for len(members) < memberCount {
		members = append(members, fmt.Sprint("absent-", len(members)))
	}
	change := directory.GroupChange{Name: groupName, IsIncident: true, Members: directory.NewMembers(members...)}
	require.NoError(t, adminClient.PutGroups(ctx, []directory.GroupChange{change}))
	return cluster
}

// member is a handset behind its own router.
type member struct {
	*client.InlineHandset
	loop                                *client.Loop
	directFrameCount, relayedFrameCount atomic.Int32
}

func (m *member) countFrame(frame client.Frame) {
	if frame.Relayed {
		m.relayedFrameCount.Add(1)
	} else {
		m.directFrameCount.Add(1)
	}
}

func startMember(t *testing.T, cluster *localcluster.Cluster, loop *client.Loop, name, server string) *member {
	credentials, err := cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(t, err)
	started := &member{loop: loop}
	config := client.Config{
		Credentials: credentials, Servers: []string{server}, OnFrame: started.countFrame, AlarmStore: &client.MemoryAlarmStore{},
	}
	config.Logger = slog.Default().With("handset", name)
	if name == "relay" {
		config.Relay.UplinkBitsPerSecond = 500_000
	}
	require.NoError(t, loop.Call(func() error {
		return callInNamespace(name, func() (err error) {
			if started.InlineHandset, err = loop.AddHandset(config, client.Link{}); err == nil {
				started.Invoke(func() { err = started.Join(groupName) })
			}
			return err
		})
	}))
	return started
}

func TestRelayServesAChildThroughTwoNATs(t *testing.T) {
	if os.Getenv(isolatedVariable) == "" {
		runIsolated(t)
		return
	}
	runScript(t, publicScript)
	names := []string{"talker", "relay", "filtering", "symmetric"}
	cluster := startServers(t, names, serverAddress)
	loop := startLoop(t)
	members := map[string]*member{}
	for index, name := range names {
		runScript(t, routerScript, name, fmt.Sprint(2+index), map[string]string{"symmetric": "fully-random"}[name])
		members[name] = startMember(t, cluster, loop, name, serverAddress)
	}

	const minFrameCount = 150
	talker, filtering, symmetric := members["talker"], members["filtering"], members["symmetric"]
	talker.talkUntil(t, func() bool {
		return filtering.relayedFrameCount.Load() >= minFrameCount && symmetric.directFrameCount.Load() >= minFrameCount
	})
	require.Zero(t, symmetric.relayedFrameCount.Load())
}

// talkUntil takes the floor and sends frames until isDone returns true.
func (m *member) talkUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		m.invoke(func() {
			if m.SendFrame(groupName, []byte("frame")) != nil {
				_, _ = m.Press(groupName, client.PriorityNormal) // It fails while a press is open.
			}
		})
		return isDone()
	}, timeout, client.FrameDuration)
	m.invoke(func() { m.Release(groupName) })
}

func (m *member) invoke(operation func()) {
	_ = m.loop.Call(func() error {
		m.Invoke(operation)
		return nil
	})
}

func startLoop(t *testing.T) *client.Loop {
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	return loop
}
