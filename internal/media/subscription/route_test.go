package subscription

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

// routeFixture is a subscription without sessions, whose replies the test supplies.
type routeFixture struct {
	*simnet.Network
	*Subscription
	host *simnet.Host
}

func (*routeFixture) Connect(wire.ID, netip.AddrPort) {}
func (*routeFixture) Disconnect(wire.ID)              {}

func newRouteFixture(t *testing.T, first *wire.Route) *routeFixture {
	f := &routeFixture{Network: simnet.New(1)}
	authority, err := identity.NewAuthority(f.NewEntropy())
	require.NoError(t, err)
	credentials, err := authority.Issue(f.NewEntropy(), f.WallClock(), identity.Request{Name: "bo", Kind: identity.KindHandset})
	require.NoError(t, err)
	f.host = f.AddHost(simnet.HostConfig{Name: "bo"})
	env := f.host.Boot()
	endpoint := transport.NewEndpoint(env, transport.Config{Credentials: credentials})
	f.host.Attach(endpoint)
	f.host.Call(func() {
		f.Subscription = NewSubscription(env, Config{
			Connector: f, Link: path.NewLink(env.Scheduler, endpoint, func(wire.ID) *transport.Session { return nil }),
			Discover: func(int) {}, OnChange: func() {},
		})
		f.OfferRoute(first)
	})
	f.RunFor(time.Millisecond)
	return f
}

func buildTestRoute(isDelegated bool, servers ...string) *wire.Route {
	route := &wire.Route{Delegated: isDelegated}
	for _, server := range servers {
		route.Parents = append(route.Parents, &wire.Parent{Id: wire.ServerID(server).Bytes(), Address: "192.0.2.1:7400"})
	}
	return route
}

func (f *routeFixture) receiveRoute(server string, route *wire.Route) {
	f.host.Call(func() {
		f.HandleReply(wire.ServerID(server), &wire.SubscribeReply{Nonce: int64(f.env.Scheduler.Now()), Mode: ModeSource, Route: route})
	})
	f.RunFor(time.Millisecond)
}

// A draining entry server names only the replicas that it knows, and the talker of a large group may use none of them.
func TestFirstCorrectionOfARouteIsImmediateAndTheSecondWaits(t *testing.T) {
	f := newRouteFixture(t, buildTestRoute(false, "east", "north"))
	corrected := buildTestRoute(true, "south", "west")
	f.receiveRoute("east", corrected)
	assert.Same(t, corrected, f.Route())
	f.receiveRoute("south", buildTestRoute(true, "east", "west"))
	assert.Same(t, corrected, f.Route())
}

func TestReturnedReplicaIsAddedWhileAReassignmentWaits(t *testing.T) {
	f := newRouteFixture(t, buildTestRoute(false, "east", "north", "south"))
	f.receiveRoute("east", buildTestRoute(false, "east", "north"))
	f.receiveRoute("east", buildTestRoute(false, "east", "north", "west"))
	assert.True(t, f.HasParent(wire.ServerID("west")))
}
