package alarmclient

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

const testHandsetName = "bo"

// fixture has one server, whose handlers each test supplies, and the layers of a handset below this package.
type fixture struct {
	*simnet.Network
	t         *testing.T
	authority *identity.Authority

	serverHost *simnet.Host
	server     *transport.Endpoint

	handsetHost *simnet.Host
	env         machine.Environment
	endpoint    *transport.Endpoint
	pool        *sessionpool.Pool
	exchanges   *exchange.Table
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: simnet.New(1), t: t}
	var err error
	f.authority, err = identity.NewAuthority(f.NewEntropy())
	require.NoError(t, err)
	f.serverHost = f.AddHost(simnet.HostConfig{Name: "east"})
	f.handsetHost = f.AddHost(simnet.HostConfig{Name: testHandsetName})
	_, f.server = f.bootEndpoint(f.serverHost, identity.KindServer)
	f.bootHandset()
	return f
}

func (f *fixture) bootEndpoint(host *simnet.Host, kind identity.Kind) (machine.Environment, *transport.Endpoint) {
	request := identity.Request{Name: host.Name(), Kind: kind}
	credentials, err := f.authority.Issue(f.NewEntropy(), f.WallClock(), request)
	require.NoError(f.t, err)
	env := host.Boot()
	config := transport.Config{Credentials: credentials, AcceptInbound: credentials.IsServer()}
	endpoint := transport.NewEndpoint(env, config)
	host.Attach(endpoint)
	return env, endpoint
}

// bootHandset starts or restarts the handset.
func (f *fixture) bootHandset() {
	f.env, f.endpoint = f.bootEndpoint(f.handsetHost, identity.KindHandset)
	f.pool = sessionpool.New(f.env, f.endpoint, sessionpool.Config{
		Bootstrap: []netip.AddrPort{f.serverHost.Address()}, OnRediscovered: func(wire.ID, netip.AddrPort) {},
	})
	f.exchanges = exchange.NewTable(f.env, f.endpoint, path.NewLink(f.env.Scheduler, f.endpoint, f.pool.GetSession))
}
