package recordingclient

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

const (
	// After maxPromptAttemptCount attempts a request is repeated every suspendedInterval, until any server is heard.
	maxPromptAttemptCount = 12
	suspendedInterval     = 30 * time.Second
	// unavailableInterval is the first delay after RECORDING_REFUSAL_UNAVAILABLE, which doubles up to
	// maxUnavailableInterval.
	unavailableInterval    = 100 * time.Millisecond
	maxUnavailableInterval = 4 * time.Second
	// After discoveryRefusalCount such refusals in a row, the handset also dials other servers.
	discoveryRefusalCount = 6
)

// replyPolicy allows for a server that must consult others.
var replyPolicy = exchange.Policy{
	Backoff: 200 * time.Millisecond, PromptCount: 1, MaxInterval: 1200 * time.Millisecond, IsBackground: true,
}

// request is an exchange with each of a group's servers in turn. Replies to its earlier rounds are ignored.
type request struct {
	*exchange.Exchange
	group       *groupState
	handleReply func(reply proto.Message)

	id uint64
	// server answered last, and gets the first attempt of the next round.
	server wire.ID
	// unavailableCount counts the refusals since the last progress. refusingServer sent the latest.
	unavailableCount int
	refusingServer   wire.ID
}

type reply[T any] interface {
	*T
	proto.Message
	GetId() uint64
}

func newRequest[T any, P reply[T]](group *groupState, attempt func(), handleReply func(P)) *request {
	r := &request{Exchange: group.client.config.Exchanges.NewExchange(attempt), group: group}
	r.handleReply = func(message proto.Message) {
		if typed, isExpected := message.(P); isExpected {
			handleReply(typed)
		}
	}
	return r
}

func handleReplies[T any, P reply[T]](c *Client, endpoint *transport.Endpoint, kind wire.Kind) {
	transport.HandleProto(endpoint, kind, transport.FromServers, func(session *transport.Session, message P) {
		if r := c.requests[message.GetId()]; r != nil {
			r.server = session.Peer().ID
			r.handleReply(message)
		}
	})
}

// startQuery repeats the request that build returns until a server answers or refuses it, or cancel is called.
func startQuery[T any, P interface {
	reply[T]
	GetRefusal() wire.RecordingRefusal
}](group *groupState, kind wire.Kind, build func(id uint64) proto.Message, done func(P, error)) (cancel func()) {
	c := group.client
	if c.queryCount >= maxRequestCount {
		done(nil, ErrTooManyRequests)
		return func() {}
	}
	var query *request
	isOpen := true
	c.queryCount++
	cancel = func() {
		if query.close(); isOpen {
			isOpen, c.queryCount = false, c.queryCount-1
		}
	}
	transmit := func() {
		if session := query.beginAttempt(replyPolicy); session != nil {
			session.SendProto(kind, build(query.id))
		}
	}
	query = newRequest(group, transmit, func(reply P) {
		switch reply.GetRefusal() {
		case wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
			cancel()
			done(reply, nil)
		case wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
			query.retryElsewhere()
		default:
			cancel()
			done(nil, convertRefusal(reply.GetRefusal()))
		}
	})
	query.startRound(0)
	return cancel
}

// startRound sends a new request after delay.
func (r *request) startRound(delay time.Duration) {
	r.register()
	r.Start(delay)
}

// register gives the request a new id, under which it receives replies.
func (r *request) register() {
	c := r.group.client
	delete(c.requests, r.id)
	c.lastID++
	r.id, c.requests[c.lastID] = c.lastID, r
}

// retryElsewhere starts a round at the next server, with backoff.
func (r *request) retryElsewhere() {
	r.server, r.refusingServer = wire.ID{}, r.server
	r.unavailableCount++
	r.startRound(r.computeRetryDelay())
}

func (r *request) computeRetryDelay() time.Duration {
	if r.unavailableCount == 0 {
		return 0
	}
	return r.group.client.env.ComputeBackoff(unavailableInterval, maxUnavailableInterval, r.unavailableCount-1)
}

// close also ignores further replies, unlike Stop.
func (r *request) close() {
	r.Stop()
	delete(r.group.client.requests, r.id)
}

// beginAttempt returns the session of this attempt, or nil.
func (r *request) beginAttempt(policy exchange.Policy) *transport.Session {
	session := r.selectSession()
	r.BeginAttempt(session, policy)
	if r.AttemptCount() >= maxPromptAttemptCount {
		r.Suspend(r.group.client.env.AddJitter(suspendedInterval))
	}
	return session
}

// selectSession returns an established session for the next attempt, or nil.
func (r *request) selectSession() *transport.Session {
	config := &r.group.client.config
	servers, index := slices.Concat([]wire.ID{r.server}, r.group.servers), r.AttemptCount()
	if r.server.IsZero() && r.unavailableCount > 0 {
		servers = slices.DeleteFunc(servers, func(server wire.ID) bool { return server == r.refusingServer })
		index += r.unavailableCount - 1
	}
	candidates := config.Exchanges.ListSessions(servers)
	// A group that was left, or whose parents have all failed, is served by any other server.
	if index %= len(candidates) + 1; index < len(candidates) {
		return candidates[index]
	}
	// That server must contact the group's replicas and stores, so a mass connection would link all pairs of servers.
	if r.group.joinedAt != 0 && r.unavailableCount == 0 && config.Exchanges.AreServersOverloaded() {
		return nil
	}
	return config.Sessions.PickEntry(r.unavailableCount / discoveryRefusalCount)
}
