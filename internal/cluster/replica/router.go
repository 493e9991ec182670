package replica

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

const (
	// RequestTimeout is how long Store and Fetch retry a small request before they report ErrNoQuorum.
	RequestTimeout = 5 * time.Second
	// The first maxImmediateRedirects attempts follow a redirect at once. Other refused attempts
	// are repeated after refusalDelay.
	maxImmediateRedirects = 3
	refusalDelay          = 40 * time.Millisecond
)

type rangeCall = rpc.Call[*wire.RangeRequest, *wire.RangeResponse]

// Store applies a command to a range from any server, and calls done with the result of Apply. It
// follows redirects and retries for RequestTimeout. A retry under a new leader can apply the command
// again, so it must be idempotent. After an error, the command cannot follow one that is stored later.
func (h *Host) Store(rangeID wire.RangeID, module wire.Module, command []byte, done func(result []byte, err error)) {
	h.StoreUnlessAbandoned(rangeID, module, command, nil, done)
}

// StoreUnlessAbandoned is Store, but sends nothing more once isAbandoned, which may be nil, returns true.
func (h *Host) StoreUnlessAbandoned(
	rangeID wire.RangeID, module wire.Module, command []byte, isAbandoned func() bool, done func([]byte, error),
) {
	if isAbandoned != nil && isAbandoned() {
		h.deferCall(func() { done(nil, errDeadlinePassed) })
		return
	}
	request := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_STORE, module, command)
	h.startCall(wire.ID{}, rangeCall{Request: request, Timeout: RequestTimeout, IsAbandoned: isAbandoned}, done)
}

// Fetch runs a linearizable Query on a range from any server. It retries like Store.
func (h *Host) Fetch(rangeID wire.RangeID, module wire.Module, request []byte, done func(result []byte, err error)) {
	h.callLeader(newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_FETCH, module, request), RequestTimeout, done)
}

// FetchInBackground is Fetch for a query that scans the range. The leader runs it below the calls.
func (h *Host) FetchInBackground(
	rangeID wire.RangeID, module wire.Module, request []byte, done func(result []byte, err error),
) {
	fetch := newRequest(rangeID, wire.RangeOperation_RANGE_OPERATION_FETCH, module, request)
	fetch.IsBackground = true
	h.callLeader(fetch, RequestTimeout, done)
}

func newRequest(
	rangeID wire.RangeID, operation wire.RangeOperation, module wire.Module, payload []byte,
) *wire.RangeRequest {
	return &wire.RangeRequest{
		RangeId: uint32(rangeID), Operation: operation, Module: uint32(module), Payload: slices.Clone(payload),
	}
}

func (h *Host) callLeader(request *wire.RangeRequest, timeout time.Duration, done func([]byte, error)) {
	h.callServer(wire.ID{}, request, timeout, done)
}

// callServer sends request to server, or to the range's leader if server is zero. It retries until timeout
// even if the server seems to be down.
func (h *Host) callServer(server wire.ID, request *wire.RangeRequest, timeout time.Duration, done func([]byte, error)) {
	h.startCall(server, rangeCall{Request: request, Timeout: timeout}, done)
}

func (h *Host) startCall(server wire.ID, call rangeCall, done func([]byte, error)) {
	if !h.isValidRequest(call.Request) {
		h.deferCall(func() { done(nil, ErrInvalidRequest) })
		return
	}
	if server.IsZero() && isWrite(call.Request) {
		call.Request.ClusterVersion = uint32(h.overlay.ClusterVersion())
	}
	call.Router = &router{host: h, request: call.Request, fixedServer: server}
	if isWrite(call.Request) {
		call.Deadline = &call.Request.Deadline
	}
	h.calls.Start(call, func(response *wire.RangeResponse, err error) {
		done(decodeResponse(response, err))
	})
}

// forwardRequest makes one call to leader, which ends as soon as that refuses or is down. The original caller retries.
func (h *Host) forwardRequest(leader wire.ID, request *wire.RangeRequest, deadline clock.Time, done func([]byte, error)) {
	forwarded := newRequest(wire.RangeID(request.RangeId), request.Operation, wire.Module(request.Module), request.Payload)
	forwarded.Origin, forwarded.OriginRequestId, forwarded.ClusterVersion = request.Origin, request.RequestId, request.ClusterVersion
	if forwarded.IsBackground = request.IsBackground; isWrite(request) {
		forwarded.Deadline = int64(deadline)
	}
	call := rangeCall{Server: leader, Request: forwarded, Timeout: deadline.Sub(h.env.Scheduler.Now())}
	h.calls.Start(call, func(response *wire.RangeResponse, err error) { done(decodeResponse(response, err)) })
}

func decodeResponse(response *wire.RangeResponse, err error) ([]byte, error) {
	switch {
	case errors.Is(err, rpc.ErrTooManyCalls):
		return nil, ErrOverloaded
	case err != nil:
		return nil, ErrNoQuorum
	case response.Outcome == wire.RangeOutcome_RANGE_OUTCOME_INVALID:
		return nil, ErrInvalidRequest
	case response.Outcome != wire.RangeOutcome_RANGE_OUTCOME_DONE:
		return nil, ErrNotLeader
	default:
		return response.Result, nil
	}
}

// router implements rpc.Router for one request.
type router struct {
	host    *Host
	request *wire.RangeRequest
	// fixedServer is the only destination, or zero if the request is for the leader.
	fixedServer  wire.ID
	attemptCount int
	refusalCount int
	// rotation counts the attempts that had no known leader to go to.
	rotation int
	// redirect is the leader that the refusal of the latest attempt named.
	redirect wire.ID
}

// SelectServer tries a redirect or the last known leader first, and then each server that has or
// should have a replica. If only the link to the leader has failed, one of those forwards the request.
func (r *router) SelectServer() wire.ID {
	h, rangeID, preferred := r.host, wire.RangeID(r.request.RangeId), r.redirect
	if r.attemptCount == 0 {
		preferred = h.findLeader(rangeID)
	}
	r.request.IsRetry = r.attemptCount > r.refusalCount
	r.attemptCount, r.redirect = r.attemptCount+1, wire.ID{}
	if !r.fixedServer.IsZero() {
		return r.fixedServer
	}
	isUnusable := func(server wire.ID) bool { return !h.overlay.IsAlive(server) }
	if !isUnusable(preferred) {
		return preferred
	}
	r.request.ShouldForward = r.request.ShouldForward || !preferred.IsZero()
	candidates := slices.DeleteFunc(h.listPossibleReplicas(rangeID), isUnusable)
	if len(candidates) == 0 {
		return h.selfID
	}
	r.rotation++
	return candidates[r.rotation%len(candidates)]
}

func (r *router) IsFinal(response *wire.RangeResponse) bool {
	return response.Outcome == wire.RangeOutcome_RANGE_OUTCOME_DONE ||
		response.Outcome == wire.RangeOutcome_RANGE_OUTCOME_INVALID
}

func (r *router) HandleRefusal(server wire.ID, response *wire.RangeResponse) time.Duration {
	r.refusalCount, r.redirect = r.refusalCount+1, wire.ParseID(response.Leader)
	if r.attemptCount <= maxImmediateRedirects && !r.redirect.IsZero() && r.redirect != server {
		return 0
	}
	return refusalDelay
}

// findLeader returns the leader according to the local replica, or else to the overlay.
func (h *Host) findLeader(rangeID wire.RangeID) wire.ID {
	if r := h.GetRange(rangeID); r != nil {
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
