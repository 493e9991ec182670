package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

type (
	testCall  = Call[*wire.OperationRequest, *wire.OperationReply]
	testReply = func(*wire.OperationReply, ReplyOptions)
)

const testTimeout = 10 * time.Second

type testServer struct {
	*Table[*wire.OperationRequest, *wire.OperationReply]
	host *simnet.Host
	// replies has one element per execution of a request.
	replies []testReply
}

type fixture struct {
	*simnet.Network
	caller, callee *testServer
	results        []string
	errs           []error
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: simnet.New(1), caller: &testServer{}, callee: &testServer{}}
	authority, err := identity.NewAuthority(f.NewEntropy())
	require.NoError(t, err)
	f.caller.host = f.AddHost(simnet.HostConfig{Name: "caller"})
	f.callee.host = f.AddHost(simnet.HostConfig{Name: "callee"})
	members := []overlay.Member{
		{Name: "caller", Address: f.caller.host.Address()}, {Name: "callee", Address: f.callee.host.Address()},
	}
	for _, server := range []*testServer{f.caller, f.callee} {
		env, subject := server.host.Boot(), identity.Request{Name: server.host.Name(), Kind: identity.KindServer}
		credentials, err := authority.Issue(env.Entropy, f.WallClock(), subject)
		require.NoError(t, err)
		endpoint := transport.NewEndpoint(env, transport.Config{Credentials: credentials, AcceptInbound: true})
		ring, err := overlay.New(env, endpoint, overlay.Config{
			Name: subject.Name, Address: server.host.Address(), RangeCount: 1, Members: members,
		})
		require.NoError(t, err)
		server.Table = NewTable(env, endpoint, ring, Protocol[*wire.OperationRequest, *wire.OperationReply]{
			RequestKind: wire.KindOperationRequest, ResponseKind: wire.KindOperationReply,
			RequestID:  func(request *wire.OperationRequest) *uint64 { return &request.CallId },
			ResponseID: func(reply *wire.OperationReply) *uint64 { return &reply.CallId },
			Serve: func(_ *transport.Session, _ *wire.OperationRequest, reply testReply) {
				server.replies = append(server.replies, reply)
			},
		})
		server.host.Attach(endpoint)
	}
	f.RunFor(time.Second)
	return f
}

func (f *fixture) startCall() {
	call := testCall{Server: wire.ServerID("callee"), Request: &wire.OperationRequest{}, Timeout: testTimeout}
	f.caller.Start(call, func(reply *wire.OperationReply, err error) {
		f.results, f.errs = append(f.results, string(reply.GetResult())), append(f.errs, err)
	})
}

// loseDatagrams drops every datagram that send causes within a millisecond.
func (f *fixture) loseDatagrams(send func()) {
	f.Filter = func(simnet.Packet) bool { return false }
	send()
	f.RunFor(time.Millisecond)
	f.Filter = nil
}

func TestLostRequestIsRetransmittedAndExecutedOnce(t *testing.T) {
	f := newFixture(t)
	f.loseDatagrams(f.startCall)
	f.RunFor(3 * time.Second)
	require.Len(t, f.callee.replies, 1)
	f.callee.replies[0](&wire.OperationReply{Result: []byte("result")}, ReplyOptions{})
	f.RunFor(2 * testTimeout)
	require.Equal(t, []string{"result"}, f.results)
	require.Empty(t, f.caller.outgoing)
	require.Empty(t, f.callee.incoming)
}

func TestLostResponseIsRepeatedFromTheCache(t *testing.T) {
	f := newFixture(t)
	f.startCall()
	f.RunFor(100 * time.Millisecond)
	f.loseDatagrams(func() {
		f.callee.replies[0](&wire.OperationReply{Result: []byte("result")}, ReplyOptions{IsCached: true})
	})
	require.Empty(t, f.results)
	f.RunFor(time.Second)
	require.Equal(t, []string{"result"}, f.results)
	require.Len(t, f.callee.replies, 1)
}

func TestCallToALiveServerFailsAtItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.startCall()
	f.RunFor(testTimeout - 100*time.Millisecond)
	require.Empty(t, f.errs)
	f.RunFor(200 * time.Millisecond)
	require.Equal(t, []error{ErrNoResponse}, f.errs)
}

func TestCallFailsOnceItsServerIsDown(t *testing.T) {
	f := newFixture(t)
	f.callee.host.Crash()
	f.startCall()
	f.RunFor(500 * time.Millisecond)
	require.Equal(t, []error{ErrNoResponse}, f.errs)
}

func TestCallBeyondTheLimitIsRefusedAtOnce(t *testing.T) {
	f := newFixture(t)
	f.loseDatagrams(func() {
		for range maxPendingCalls + 1 {
			f.startCall()
		}
	})
	require.Equal(t, []error{ErrTooManyCalls}, f.errs)
}
