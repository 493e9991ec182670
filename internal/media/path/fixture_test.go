package path

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

const testRoundTrip = 60 * time.Millisecond

// fixture is a handset's link with an established session to each of three servers. The tests report
// requests and answers themselves, so no further datagram is sent.
type fixture struct {
	*simnet.Network
	host                *simnet.Host
	link                *Link
	east, north, south  *Estimator
	sessions            map[wire.ID]*transport.Session
	latestRequestNumber uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: simnet.New(1), sessions: map[wire.ID]*transport.Session{}}
	f.BaseDelay = testRoundTrip / 2
	authority, err := identity.NewAuthority(f.NewEntropy())
	require.NoError(t, err)
	bootNode := func(name string, kind identity.Kind) (*simnet.Host, machine.Environment, *transport.Endpoint) {
		credentials, err := authority.Issue(f.NewEntropy(), f.WallClock(), identity.Request{Name: name, Kind: kind})
		require.NoError(t, err)
		host := f.AddHost(simnet.HostConfig{Name: name})
		env := host.Boot()
		config := transport.Config{Credentials: credentials, AcceptInbound: credentials.IsServer()}
		endpoint := transport.NewEndpoint(env, config)
		host.Attach(endpoint)
		return host, env, endpoint
	}
	host, env, endpoint := bootNode("bo", identity.KindHandset)
	f.host = host
	f.link = NewLink(env.Scheduler, endpoint, func(peer wire.ID) *transport.Session { return f.sessions[peer] })
	connect := func(name string) *Estimator {
		server, _, _ := bootNode(name, identity.KindServer)
		f.sessions[wire.ServerID(name)] = endpoint.Dial(server.Address(), wire.ServerID(name))
		return f.link.Acquire(wire.ServerID(name))
	}
	f.east, f.north, f.south = connect("east"), connect("north"), connect("south")
	f.RunFor(time.Second)
	require.Equal(t, Healthy, f.east.State())
	return f
}

// sendRequest records a new request to each of peers.
func (f *fixture) sendRequest(peers ...*Estimator) RequestKey {
	f.latestRequestNumber++
	key := RequestKey{Kind: wire.KindSubscribe, Number: f.latestRequestNumber}
	for _, peer := range peers {
		peer.Expect(key, 0)
	}
	return key
}

// completeRequest records a request to peer, and its answer one round trip later.
func (f *fixture) completeRequest(peer *Estimator) {
	key := f.sendRequest(peer)
	f.RunFor(testRoundTrip)
	peer.Confirm(key)
}

// failPeer leaves failedRequestCount requests to peer unanswered while working answers.
func (f *fixture) failPeer(peer, working *Estimator) {
	for range failedRequestCount {
		f.sendRequest(peer)
	}
	f.completeRequest(working)
	f.RunFor(2 * overtakeMargin)
}
