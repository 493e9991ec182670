package exchange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

var testPolicy = Policy{Backoff: 100 * time.Millisecond, PromptCount: 2, MaxInterval: 2 * time.Second}

// fixture has one exchange with a server that never answers.
type fixture struct {
	*simnet.Network
	table        *Table
	exchange     *Exchange
	session      *transport.Session
	attemptTimes []time.Duration
}

func newFixture(t *testing.T, oneWayDelay time.Duration) *fixture {
	f := &fixture{Network: simnet.New(1)}
	f.BaseDelay = oneWayDelay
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
	server, _, _ := bootNode("east", identity.KindServer)
	_, env, endpoint := bootNode("bo", identity.KindHandset)
	f.session = endpoint.Dial(server.Address(), wire.ID{})
	getSession := func(wire.ID) *transport.Session { return f.session }
	f.table = NewTable(env, endpoint, path.NewLink(env.Scheduler, endpoint, getSession))
	f.exchange = f.table.NewExchange(func() {
		if f.exchange.BeginAttempt(f.session, testPolicy) {
			f.attemptTimes = append(f.attemptTimes, f.Now())
		}
	})
	f.exchange.Start(0)
	return f
}

func (f *fixture) getInterval(index int) time.Duration {
	return f.attemptTimes[index+1] - f.attemptTimes[index]
}

func TestIntervalCoversTheRoundTripAndGrowsToItsLimit(t *testing.T) {
	const oneWayDelay = 300 * time.Millisecond
	f := newFixture(t, oneWayDelay)
	f.RunFor(time.Minute)
	require.InDelta(t, 2*oneWayDelay, f.attemptTimes[0], float64(5*time.Millisecond), "the handshake starts an attempt")
	require.Greater(t, f.getInterval(0), 2*oneWayDelay)
	require.Less(t, f.getInterval(1), 3*oneWayDelay)
	require.InEpsilon(t, testPolicy.MaxInterval, f.getInterval(10), 0.26)
}

func TestSlowHandshakeDoesNotExtendTheInterval(t *testing.T) {
	f := newFixture(t, 10*time.Second)
	f.RunFor(time.Minute)
	require.InEpsilon(t, testPolicy.MaxInterval, f.getInterval(0), 0.01)
}

func TestOnlyASuspendedExchangeIsResumed(t *testing.T) {
	f := newFixture(t, time.Millisecond)
	f.RunFor(time.Minute)
	f.table.ResumeSuspended()
	require.Greater(t, f.exchange.AttemptCount(), 1)
	f.exchange.Suspend(time.Hour)
	f.table.ResumeSuspended()
	f.RunFor(time.Millisecond)
	require.Equal(t, 1, f.exchange.AttemptCount())

	f.exchange.Suspend(time.Hour)
	f.exchange.Stop()
	f.table.ResumeSuspended()
	require.False(t, f.exchange.IsRunning())
}
