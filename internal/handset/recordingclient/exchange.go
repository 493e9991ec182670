package recordingclient

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// replyAllowance is added to 1.5 round trips for a server that must consult others.
	replyAllowance = 200 * time.Millisecond
	// The interval between transmissions grows to maxRetryInterval. After promptAttemptCount of them
	// it is stalledRetryInterval, until any server is heard again.
	maxRetryInterval     = time.Second
	promptAttemptCount   = 12
	stalledRetryInterval = 30 * time.Second
	// unavailableInterval is the first delay after RECORDING_REFUSAL_UNAVAILABLE, which doubles up to
	// maxUnavailableInterval.
	unavailableInterval    = 100 * time.Millisecond
	maxUnavailableInterval = 4 * time.Second
	// After discoveryRefusalCount such refusals in a row, the handset also dials other servers.
	discoveryRefusalCount = 6
)

// exchange repeats one request, at each of a group's servers in turn, until its owner stops it or
// starts another round. Replies to earlier rounds are ignored.
type exchange struct {
	group *groupState
	// transmit sends the request with the exchange's id.
	transmit    func(session *transport.Session)
	handleReply func(reply proto.Message)
	timer       *clock.Timer
	// serviceTime is how long a healthy server may take to reply.
	serviceTime time.Duration

	id uint64
	// server answered last, and gets the first transmission of the next round.
	server           wire.ID
	attemptCount     int
	unavailableCount int
	firstSentAt      clock.Time
	isStalled        bool
}

type reply[T any] interface {
	*T
	proto.Message
	GetId() uint64
}

func newExchange[T any, P reply[T]](
	group *groupState, transmit func(*transport.Session), handleReply func(P),
) *exchange {
	e := &exchange{group: group, transmit: transmit, handleReply: func(message proto.Message) {
		if typed, isExpected := message.(P); isExpected {
			handleReply(typed)
		}
	}}
	e.timer = group.client.env.Scheduler.NewTimer(e.handleTimer)
	return e
}

func handleReplies[T any, P reply[T]](c *Client, endpoint *transport.Endpoint, kind wire.Kind) {
	transport.HandleProto(endpoint, kind, transport.FromServers, func(session *transport.Session, message P) {
		if e := c.exchanges[message.GetId()]; e != nil {
			unavailableCount := e.unavailableCount
			e.server = session.Peer().ID
			if e.handleReply(message); e.unavailableCount == unavailableCount {
				e.unavailableCount = 0
			}
		}
	})
}

// startRound sends a new request after delay.
func (e *exchange) startRound(delay time.Duration) {
	e.register()
	e.postpone(delay)
}

// register gives the exchange a new id, under which it receives replies.
func (e *exchange) register() {
	c := e.group.client
	e.stop()
	c.lastID++
	e.id, c.exchanges[c.lastID] = c.lastID, e
}

// postpone repeats the request of this round after delay, as if for the first time.
func (e *exchange) postpone(delay time.Duration) {
	e.setStalled(false)
	e.attemptCount = 0
	e.timer.ResetAfter(delay)
}

// awaitReply stops the repetitions, but still accepts replies to this round.
func (e *exchange) awaitReply() {
	e.setStalled(false)
	e.timer.Stop()
}

// retryElsewhere starts a round at the next server, with backoff.
func (e *exchange) retryElsewhere() {
	e.server = wire.ID{}
	e.startRound(e.group.client.env.ComputeBackoff(unavailableInterval, maxUnavailableInterval, e.unavailableCount))
	e.unavailableCount++
}

func (e *exchange) stop() {
	e.setStalled(false)
	e.timer.Stop()
	delete(e.group.client.exchanges, e.id)
}

func (e *exchange) setStalled(isStalled bool) {
	if isStalled && !e.isStalled {
		e.group.client.stalledExchangeCount++
	} else if !isStalled && e.isStalled {
		e.group.client.stalledExchangeCount--
	}
	e.isStalled = isStalled
}

func (e *exchange) handleTimer() {
	c := e.group.client
	session := e.selectSession()
	if e.attemptCount++; e.attemptCount == 1 {
		e.firstSentAt = c.getTime()
	}
	var roundTrip time.Duration
	if session != nil {
		roundTrip = session.RoundTripTime()
	}
	e.setStalled(e.attemptCount >= promptAttemptCount)
	if e.isStalled {
		e.timer.ResetAfter(c.env.AddJitter(stalledRetryInterval))
	} else {
		backoff := c.env.ComputeBackoff(replyAllowance, maxRetryInterval, e.attemptCount/2)
		e.timer.ResetAfter(e.serviceTime + roundTrip*3/2 + backoff)
	}
	if session != nil {
		e.transmit(session)
	}
}

// selectSession returns the session for the next transmission, or nil.
func (e *exchange) selectSession() *transport.Session {
	sessions, servers := e.group.client.config.Sessions, e.group.servers
	var candidates []*transport.Session
	for _, server := range slices.Concat([]wire.ID{e.server}, servers) {
		session := sessions.GetSession(server)
		if session != nil && session.IsEstablished() && !slices.Contains(candidates, session) {
			candidates = append(candidates, session)
		}
	}
	// A group that was left, or whose parents have all failed, is served by any other server.
	if index := (e.attemptCount + e.unavailableCount) % (len(candidates) + 1); index < len(candidates) {
		return candidates[index]
	}
	return sessions.PickEntry(e.unavailableCount / discoveryRefusalCount)
}

func (c *Client) resumeStalledExchanges() {
	if c.stalledExchangeCount == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.exchanges)) {
		if e := c.exchanges[id]; e.isStalled {
			e.postpone(0)
		}
	}
}
