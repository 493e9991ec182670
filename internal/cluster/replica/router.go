package replica

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// RequestTimeout is how long Store and Fetch retry a small request before they report ErrNoQuorum.
	RequestTimeout = 5 * time.Second
	// An unanswered attempt is repeated after two round trips plus a timeout that doubles from
	// minAttemptTimeout to maxAttemptTimeout.
	minAttemptTimeout = 150 * time.Millisecond
	maxAttemptTimeout = 600 * time.Millisecond
	// timeoutPerPayloadByte extends the timeouts for the transmission of a large request.
	timeoutPerPayloadByte = 4 * time.Microsecond
	// The first maxImmediateRedirects attempts follow a redirect at once. Other refused attempts
	// are repeated after refusalDelay.
	maxImmediateRedirects = 3
	refusalDelay          = 40 * time.Millisecond
	// maxPendingCalls is the limit per server.
	maxPendingCalls = 65536
)

// router holds the requests that this server has sent.
type router struct {
	calls         map[uint64]*call
	lastRequestID uint64
}

// call is one request and its retries.
type call struct {
	request *wire.RangeRequest
	// fixedServer is the only destination, or zero if the request is for the leader.
	fixedServer wire.ID
	timeout     time.Duration
	done        func(result []byte, err error)

	deadline       clock.Time
	timer          *clock.Timer
	attemptCount   int
	attemptTimeout time.Duration
	// rotation counts the attempts that had no known leader to go to.
	rotation int
	// awaitedServer has not answered the latest attempt. redirect is the leader that an answer named.
	awaitedServer, redirect wire.ID
}

// Store applies a command to a range from any server, and calls done with the result of Apply. It
// follows redirects and retries for RequestTimeout. A retry under a new leader can apply the command
// again, so it must be idempotent.
func (h *Host) Store(rangeID wire.RangeID, module wire.Module, command []byte, done func(result []byte, err error)) {
	h.startCall(&call{request: newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_STORE, module, command), timeout: RequestTimeout, done: done})
}

// Fetch runs a linearizable Query on a range from any server. It retries like Store.
func (h *Host) Fetch(rangeID wire.RangeID, module wire.Module, request []byte, done func(result []byte, err error)) {
	h.startCall(&call{request: newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_FETCH, module, request), timeout: RequestTimeout, done: done})
}

// FetchInBackground is Fetch for a query that scans the range. The leader runs it below the calls.
func (h *Host) FetchInBackground(rangeID wire.RangeID, module wire.Module, request []byte, done func(result []byte, err error)) {
	fetch := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_FETCH, module, request)
	fetch.IsBackground = true
	h.startCall(&call{request: fetch, timeout: RequestTimeout, done: done})
}

func newRequest(rangeID wire.RangeID, operation wire.RangeOperation, module wire.Module, payload []byte) *wire.RangeRequest {
	return &wire.RangeRequest{RangeId: uint32(rangeID), Operation: operation, Module: uint32(module), Payload: slices.Clone(payload)}
}

func (h *Host) startCall(c *call) {
	if !h.isValidRequest(c.request) {
		h.deferCall(func() { c.done(nil, ErrInvalidRequest) })
		return
	}
	if len(h.router.calls) >= maxPendingCalls {
		h.deferCall(func() { c.done(nil, ErrOverloaded) })
		return
	}
	h.router.lastRequestID++
	c.request.RequestId = h.router.lastRequestID
	c.deadline, c.attemptTimeout = h.env.Scheduler.Now().Add(c.timeout+2*c.estimateTransmissionTime()), minAttemptTimeout
	c.timer = h.env.Scheduler.NewTimer(func() { h.attemptCall(c) })
	h.router.calls[c.request.RequestId] = c
	h.attemptCall(c)
}

func (c *call) estimateTransmissionTime() time.Duration {
	return time.Duration(len(c.request.Payload)) * timeoutPerPayloadByte
}

func (h *Host) attemptCall(c *call) {
	now := h.env.Scheduler.Now()
	if now >= c.deadline {
		h.finishCall(c, nil, ErrNoQuorum)
		return
	}
	if !c.awaitedServer.IsZero() {
		h.overlay.Suspect(c.awaitedServer)
		c.attemptTimeout = min(2*c.attemptTimeout, maxAttemptTimeout)
		c.request.IsRetry = true
	}
	c.awaitedServer, c.redirect = h.selectDestination(c), wire.ID{}
	c.attemptCount++
	h.overlay.SendProto(c.awaitedServer, wire.KindRangeRequest, c.request)
	c.timer.ResetAt(min(c.deadline, now.Add(c.attemptTimeout+c.estimateTransmissionTime()+2*h.estimateRoundTrip(c.awaitedServer))))
}

// selectDestination tries a redirect or the last known leader first, and then each server that has
// or should have a replica.
func (h *Host) selectDestination(c *call) wire.ID {
	if !c.fixedServer.IsZero() {
		return c.fixedServer
	}
	rangeID, preferred := wire.RangeID(c.request.RangeId), c.redirect
	if c.attemptCount == 0 {
		preferred = h.findLeader(rangeID)
	}
	if h.overlay.IsAlive(preferred) {
		return preferred
	}
	candidates := slices.DeleteFunc(h.listPossibleReplicas(rangeID), func(server wire.ID) bool { return !h.overlay.IsAlive(server) })
	if len(candidates) == 0 {
		return h.selfID
	}
	c.rotation++
	return candidates[c.rotation%len(candidates)]
}

// findLeader returns the leader according to the local replica, or else to the overlay.
func (h *Host) findLeader(rangeID wire.RangeID) wire.ID {
	if r := h.ranges[rangeID]; r != nil {
		return r.Leader()
	}
	return h.overlay.LocateRange(rangeID).Leader
}

// listPossibleReplicas returns the servers that have or should have a replica of the range.
func (h *Host) listPossibleReplicas(rangeID wire.RangeID) []wire.ID {
	servers := append(h.overlay.LocateRange(rangeID).ListServers(), h.overlay.PlaceRange(rangeID)...)
	slices.SortFunc(servers, wire.ID.Compare)
	return slices.Compact(servers)
}

func (h *Host) handleResponse(session *transport.Session, response *wire.RangeResponse) {
	c := h.router.calls[response.RequestId]
	switch {
	case c == nil:
	case response.Outcome == wire.RangeOutcome_RANGE_OUTCOME_DONE:
		h.finishCall(c, response.Result, nil)
	case response.Outcome == wire.RangeOutcome_RANGE_OUTCOME_INVALID:
		h.finishCall(c, nil, ErrInvalidRequest)
	case session.Peer().ID == c.awaitedServer:
		c.awaitedServer, c.redirect = wire.ID{}, wire.ParseID(response.Leader)
		if c.attemptCount <= maxImmediateRedirects && !c.redirect.IsZero() && c.redirect != session.Peer().ID {
			h.attemptCall(c)
		} else {
			c.timer.ResetAfter(refusalDelay)
		}
	}
}

func (h *Host) finishCall(c *call, result []byte, err error) {
	c.timer.Stop()
	delete(h.router.calls, c.request.RequestId)
	c.done(result, err)
}
