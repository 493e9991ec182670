package sessionpool

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

// The list of unused addresses grows while a dial of the last is unanswered.
func TestSearchDialsEveryAddressAfterItsSessionsHaveClosed(t *testing.T) {
	for runningIndex := range 2 {
		network := simnet.New(1)
		authority, err := identity.NewAuthority(network.NewEntropy())
		require.NoError(t, err)
		bootEndpoint := func(name string, kind identity.Kind) (*simnet.Host, machine.Environment, *transport.Endpoint) {
			credentials, err := authority.Issue(network.NewEntropy(), network.WallClock(), identity.Request{Name: name, Kind: kind})
			require.NoError(t, err)
			host := network.AddHost(simnet.HostConfig{Name: name})
			env := host.Boot()
			endpoint := transport.NewEndpoint(env, transport.Config{Credentials: credentials, AcceptInbound: credentials.IsServer()})
			host.Attach(endpoint)
			return host, env, endpoint
		}
		var servers []*simnet.Host
		config := Config{OnRediscovered: func(wire.ID, netip.AddrPort) {}}
		for _, name := range []string{"east", "west", "north"} {
			server, _, _ := bootEndpoint(name, identity.KindServer)
			servers, config.Bootstrap = append(servers, server), append(config.Bootstrap, server.Address())
		}
		host, env, endpoint := bootEndpoint("bo", identity.KindHandset)
		pool := New(env, endpoint, config)
		servers[2].Crash()
		for _, server := range servers[:2] {
			host.Call(func() { pool.Release(pool.Acquire(wire.ServerID(server.Name()), server.Address())) })
		}
		network.RunFor(time.Second)
		host.Call(func() { pool.PickEntry(1) })
		network.RunFor(SilenceLimit + retention) // The last live session stays open until then.
		require.Empty(t, pool.ListLiveSessions())

		servers[1-runningIndex].Crash()
		host.Call(func() { pool.PickEntry(0) })
		network.RunFor(time.Second)
		require.NotNil(t, pool.GetSession(wire.ServerID(servers[runningIndex].Name())), "runningIndex %d", runningIndex)
	}
}
