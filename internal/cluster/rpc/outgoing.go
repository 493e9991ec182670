package rpc

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// An unanswered attempt is repeated after two round trips plus a timeout that doubles from
// minAttemptTimeout to maxAttemptTimeout.
const (
	minAttemptTimeout = 150 * time.Millisecond
	maxAttemptTimeout = 600 * time.Millisecond
)

// Call describes one request.
type Call[Request, Response proto.Message] struct {
	// Server is the destination, which may be this server. The call fails as soon as it is known to be down.
	Server wire.ID
	// Router, if not nil, replaces Server. Such a call fails only at its timeout.
	Router Router[Response]
	// Request must not be shared with another pending call.
	Request Request
	// Timeout is extended for the transmission of a large request.
	Timeout time.Duration
	// ServiceTime is how long a healthy callee may take. It delays the first retransmission.
	ServiceTime time.Duration
	// Deadline, if not nil, is the field of Request that receives the end of the timeout. The call does not fail
	// earlier, so a callee that observes ConvertDeadline never executes a request whose call has failed.
	Deadline *int64
	// IsAbandoned, if not nil, ends the retransmissions once it returns true.
	IsAbandoned func() bool
}

// Router selects the destinations of a call that more than one server can answer.
type Router[Response any] interface {
	// SelectServer returns the destination of the next attempt.
	SelectServer() wire.ID
	// IsFinal reports whether response ends the call.
	IsFinal(response Response) bool
	// HandleRefusal receives any other response to the latest attempt, and returns the delay before the next.
	HandleRefusal(server wire.ID, response Response) time.Duration
}

type outgoingCall[Request, Response proto.Message] struct {
	Call[Request, Response]
	done             func(Response, error)
	deadline         clock.Time
	timer            *clock.Timer
	attemptTimeout   time.Duration
	transmissionTime time.Duration
	// awaitedServer has not answered the latest attempt. It is zero after a refusal.
	awaitedServer wire.ID
}

// Start sends call.Request. It runs done exactly once, after it has returned.
func (t *Table[Request, Response]) Start(call Call[Request, Response], done func(Response, error)) {
	if len(t.outgoing) >= maxPendingCalls {
		var none Response
		t.scheduler.AfterFunc(0, func() { done(none, ErrTooManyCalls) })
		return
	}
	t.lastCallID++
	*t.protocol.RequestID(call.Request) = t.lastCallID
	c := &outgoingCall[Request, Response]{Call: call, done: done, attemptTimeout: minAttemptTimeout}
	c.transmissionTime = estimateTransmissionTime(proto.Size(call.Request))
	c.deadline = t.scheduler.Now().Add(call.Timeout + 2*c.transmissionTime)
	if call.Deadline != nil {
		*call.Deadline = int64(c.deadline)
	}
	c.timer = t.scheduler.NewTimer(func() { t.retryCall(c) })
	t.outgoing[t.lastCallID] = c
	t.transmitCall(c, call.ServiceTime)
}

func (t *Table[Request, Response]) transmitCall(c *outgoingCall[Request, Response], serviceTime time.Duration) {
	if c.awaitedServer = c.Server; c.Router != nil {
		c.awaitedServer = c.Router.SelectServer()
	}
	t.ring.SendProto(c.awaitedServer, t.protocol.RequestKind, c.Request)
	timeout := serviceTime + c.attemptTimeout + c.transmissionTime + 2*t.ring.EstimateRoundTrip(c.awaitedServer)
	c.timer.ResetAt(min(c.deadline, t.scheduler.Now().Add(timeout)))
}

func (t *Table[Request, Response]) retryCall(c *outgoingCall[Request, Response]) {
	failsEarly := c.Router == nil && c.Deadline == nil && !t.ring.IsAlive(c.Server)
	if t.scheduler.Now() >= c.deadline || failsEarly || c.IsAbandoned != nil && c.IsAbandoned() {
		var none Response
		t.finishCall(c, none, ErrNoResponse)
		return
	}
	if !c.awaitedServer.IsZero() {
		t.ring.Suspect(c.awaitedServer)
		c.attemptTimeout = min(2*c.attemptTimeout, maxAttemptTimeout)
	}
	t.transmitCall(c, 0)
}

func (t *Table[Request, Response]) handleResponse(session *transport.Session, response Response) {
	switch c, sender := t.outgoing[*t.protocol.ResponseID(response)], session.Peer().ID; {
	case c == nil || c.Router == nil && sender != c.Server:
	case c.Router == nil || c.Router.IsFinal(response):
		t.finishCall(c, response, nil)
	case sender == c.awaitedServer:
		c.awaitedServer = wire.ID{}
		c.timer.ResetAfter(c.Router.HandleRefusal(sender, response))
	}
}

func (t *Table[Request, Response]) failCallsIfDown(server wire.ID) {
	if t.ring.IsAlive(server) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.outgoing)) {
		if c := t.outgoing[id]; c.Server == server {
			c.timer.ResetAfter(0)
		}
	}
}

func (t *Table[Request, Response]) finishCall(c *outgoingCall[Request, Response], response Response, err error) {
	c.timer.Stop()
	delete(t.outgoing, *t.protocol.RequestID(c.Request))
	c.done(response, err)
}
