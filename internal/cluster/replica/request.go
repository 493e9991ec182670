package replica

import (
	"errors"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

var errDeadlinePassed = errors.New("replica: the request's deadline has passed")

func isWrite(request *wire.RangeRequest) bool {
	return request.Operation == wire.RangeOperation_RANGE_OPERATION_STORE ||
		request.Operation == wire.RangeOperation_RANGE_OPERATION_IMPORT ||
		request.Operation == wire.RangeOperation_RANGE_OPERATION_REBUILD ||
		request.Operation == wire.RangeOperation_RANGE_OPERATION_FOUND
}

func (h *Host) isValidRequest(request *wire.RangeRequest) bool {
	needsModule := request.Operation == wire.RangeOperation_RANGE_OPERATION_STORE ||
		request.Operation == wire.RangeOperation_RANGE_OPERATION_FETCH
	return h.isValidRange(wire.RangeID(request.RangeId)) && len(request.Payload) <= MaxCommandSize &&
		(!needsModule || h.findModule(request.Module) >= 0)
}

func (h *Host) serveRequest(
	session *transport.Session, request *wire.RangeRequest, reply func(*wire.RangeResponse, rpc.ReplyOptions),
) {
	// A shorter deadline than the sender's would send each attempt of an import to the end of the background queue.
	deadline := rpc.ConvertDeadline(session, request.Deadline)
	if deadline == clock.Never {
		deadline = h.env.Scheduler.Now().Add(RequestTimeout)
	}
	h.overlay.RaiseClusterVersion(request.ClusterVersion)
	request.Origin = session.Peer().ID.Bytes()
	h.executeRequest(request, deadline, func(result []byte, err error) {
		response := &wire.RangeResponse{}
		switch {
		case err == nil:
			response.Outcome, response.Result = wire.RangeOutcome_RANGE_OUTCOME_DONE, result
		case errors.Is(err, ErrInvalidRequest):
			response.Outcome = wire.RangeOutcome_RANGE_OUTCOME_INVALID
		default:
			response.Leader = h.findLeader(wire.RangeID(request.RangeId)).Bytes()
		}
		reply(response, rpc.ReplyOptions{IsCached: isWrite(request) && err == nil})
	})
}

// executeRequest calls respond exactly once. No write starts after deadline, because a sender that has given up
// may since have made a later change.
func (h *Host) executeRequest(request *wire.RangeRequest, deadline clock.Time, respond func(result []byte, err error)) {
	rangeID := wire.RangeID(request.RangeId)
	switch r := h.GetRange(rangeID); {
	case !h.isValidRequest(request):
		h.endpoint.CountDrop(transport.DropMalformed)
		respond(nil, ErrInvalidRequest)
	case h.env.Scheduler.Now() >= deadline:
		respond(nil, errDeadlinePassed)
	case request.Operation == wire.RangeOperation_RANGE_OPERATION_FOUND:
		h.foundRange(rangeID, respond)
	case h.isFounding && rangeID.IsPinned():
		respond(nil, ErrNotLeader) // Another founder must not take this server as vacant.
	case request.Operation == wire.RangeOperation_RANGE_OPERATION_INSPECT:
		respond(h.inspectReplica(rangeID), nil)
	case request.Operation == wire.RangeOperation_RANGE_OPERATION_REBUILD:
		h.rebuildRange(rangeID, request.Payload, func(err error) { respond(nil, err) })
	case r == nil:
		respond(nil, ErrNotLeader)
	default:
		if request.IsRetry {
			r.SuspectLeader()
		}
		if request.ShouldForward && r.leadership == nil && r.hasLiveLeader() {
			h.forwardRequest(r.Leader(), request, deadline, respond)
			return
		}
		r.executeLeaderRequest(request, deadline, respond)
	}
}

func (r *Range) executeLeaderRequest(
	request *wire.RangeRequest, deadline clock.Time, respond func(result []byte, err error),
) {
	switch request.Operation {
	case wire.RangeOperation_RANGE_OPERATION_STORE:
		r.proposeRequest(wire.Module(request.Module), request.Payload, deadline, respond)
	case wire.RangeOperation_RANGE_OPERATION_IMPORT:
		r.proposeRequest(importModule, request.Payload, deadline, respond)
	case wire.RangeOperation_RANGE_OPERATION_FETCH:
		query := func() []byte { return r.findStateMachine(request.Module).Query(request.Payload) }
		r.readLinearizably(query, request.IsBackground, deadline, respond)
	case wire.RangeOperation_RANGE_OPERATION_EXPORT:
		r.readLinearizably(r.encodeExport, true, clock.Never, respond)
	case wire.RangeOperation_RANGE_OPERATION_PING:
		r.readLinearizably(func() []byte { return nil }, false, deadline, respond)
	default:
		respond(nil, ErrInvalidRequest)
	}
}

// readLinearizably skips a background read whose turn comes after deadline, when its sender has given up.
func (r *Range) readLinearizably(
	readState func() []byte, isBackground bool, deadline clock.Time, respond func(result []byte, err error),
) {
	r.ConfirmLeadership(func(err error) {
		switch {
		case err != nil:
			respond(nil, err)
		case !isBackground:
			respond(readState(), nil)
		case r.host.background.isFull():
			respond(nil, ErrOverloaded)
		default:
			r.host.background.add(backgroundJob{run: func() {
				if r.host.env.Scheduler.Now() >= deadline {
					respond(nil, errDeadlinePassed)
				} else {
					respond(readState(), nil)
				}
			}})
		}
	})
}

// proposeRequest proposes a command, in the background if it is large.
func (r *Range) proposeRequest(
	module wire.Module, command []byte, deadline clock.Time, respond func(result []byte, err error),
) {
	queue, scheduler := r.host.background, r.host.env.Scheduler
	if len(command) < minBulkBytes || !r.IsLeader() {
		r.Propose(module, command, respond)
		return
	}
	if queue.isFull() {
		respond(nil, ErrOverloaded)
		return
	}
	finish := func(result []byte, err error) {
		queue.release(len(command))
		respond(result, err)
	}
	queue.add(backgroundJob{byteCount: len(command), run: func() {
		if scheduler.Now() >= deadline {
			finish(nil, errDeadlinePassed)
		} else {
			r.Propose(module, command, finish)
		}
	}})
}
