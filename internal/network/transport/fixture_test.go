package transport

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/simnet"
)

const (
	kindText wire.Kind = 250 + iota
	kindCustom
)

var lossyLink = netem.Profile{
	Delay: 20 * time.Millisecond, Jitter: 30 * time.Millisecond, LossPercent: 10, LossBurst: 3, DuplicatePercent: 10,
}

// fixture is a simulated network with one server and one handset.
type fixture struct {
	*simnet.Network
	t               testing.TB
	authority       *identity.Authority
	server, handset *testNode
}

// testNode is an endpoint that records its callbacks.
type testNode struct {
	*Endpoint
	host *simnet.Host
	// session is the argument of the latest OnEstablished call.
	session     *Session
	texts       []string
	rejections  []error
	closedCount int
}

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{Network: simnet.New(seed), t: t}
	f.authority = mustSucceed(identity.NewAuthority(f.NewEntropy()))
	f.server = f.addNode(simnet.HostConfig{Name: "server"}, identity.KindServer)
	f.handset = f.addNode(simnet.HostConfig{Name: "handset"}, identity.KindHandset)
	return f
}

func (f *fixture) addNode(config simnet.HostConfig, kind identity.Kind) *testNode {
	node := &testNode{host: f.AddHost(config)}
	node.boot(f.issueCredentials(identity.Request{Name: config.Name, Kind: kind}))
	return node
}

func (f *fixture) issueCredentials(request identity.Request) *identity.Credentials {
	return mustSucceed(f.authority.Issue(f.NewEntropy(), f.WallClock(), request))
}

func (f *fixture) renewCredentials(node *testNode, lifetime time.Duration) {
	current := node.Credentials()
	node.SetCredentials(f.issueCredentials(identity.Request{Name: current.Name, Kind: current.Kind, Lifetime: lifetime}))
}

func (n *testNode) boot(credentials *identity.Credentials) {
	n.Endpoint = NewEndpoint(n.host.Boot(), Config{Credentials: credentials, AcceptInbound: credentials.IsServer()})
	n.Handle(kindText, FromAnyone, func(_ *Session, payload []byte) { n.texts = append(n.texts, string(payload)) })
	n.OnEstablished(func(session *Session) { n.session = session })
	n.OnRejected(func(_ *Session, err error) { n.rejections = append(n.rejections, err) })
	n.OnClosed(func(*Session) { n.closedCount++ })
	n.host.Attach(n.Endpoint)
}

func (n *testNode) restart() { n.boot(n.Credentials()) }

func (n *testNode) countDrops(reason DropReason) int { return int(n.Stats().Drops[reason]) }

func (f *fixture) dialServer() *Session { return f.handset.Dial(f.server.host.Address(), wire.ID{}) }

// connectHandset returns the handset's side of a confirmed session.
func (f *fixture) connectHandset() *Session {
	session := f.dialServer()
	f.waitUntil(func() bool { return session.IsEstablished() && session.dialer.phase == phaseIdle })
	return session
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.True(f.t, f.RunUntil(condition, time.Minute), "condition is false after one simulated minute")
}

// exchangeTexts sends count numbered messages in each direction, 20 ms apart.
func (f *fixture) exchangeTexts(count int) {
	for index := range count {
		f.handset.session.Send(kindText, []byte(strconv.Itoa(index)))
		f.server.session.Send(kindText, []byte(strconv.Itoa(index)))
		f.RunFor(20 * time.Millisecond)
	}
}

// requireConnectivity checks that no message is lost in either direction for one second.
func (f *fixture) requireConnectivity() {
	f.t.Helper()
	f.server.texts, f.handset.texts = nil, nil
	f.exchangeTexts(50)
	require.Len(f.t, f.server.texts, 50)
	require.Len(f.t, f.handset.texts, 50)
}

// interceptDatagram returns the datagram that send produces, instead of delivering it.
func (f *fixture) interceptDatagram(send func()) (datagram []byte) {
	f.Filter = func(packet simnet.Packet) bool {
		datagram = bytes.Clone(packet.Datagram)
		return false
	}
	send()
	f.RunFor(time.Millisecond)
	f.Filter = nil
	return datagram
}

func (f *fixture) injectDatagram(source, destination *testNode, datagram []byte) {
	f.Inject(source.host.Address(), destination.host.Address(), datagram, 0)
	f.RunFor(time.Millisecond)
}

// dropPackets drops the next count packets of one type.
func (f *fixture) dropPackets(dropped packetType, count int) {
	f.Filter = func(packet simnet.Packet) bool {
		if packetType(packet.Datagram[0]) != dropped {
			return true
		}
		count--
		return count < 0
	}
}
