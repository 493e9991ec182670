package replica

import (
	"errors"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// The responses to completed writes are kept within these limits.
const (
	maxCachedResponses   = 4096
	maxCachedResultBytes = 1 << 20
)

type requestKey struct {
	server    wire.ID
	requestID uint64
}

// responseCache keeps one leader from executing a retransmitted request twice.
type responseCache struct {
	// entries holds nil for a request in progress.
	entries map[requestKey]*wire.RangeResponse
	// completed lists the keys that have a response, oldest first.
	completed   []requestKey
	resultBytes int
}

func (c *responseCache) addResponse(key requestKey, response *wire.RangeResponse) {
	c.entries[key], c.completed = response, append(c.completed, key)
	c.resultBytes += len(response.Result)
	for len(c.completed) > maxCachedResponses || c.resultBytes > maxCachedResultBytes {
		c.resultBytes -= len(c.entries[c.completed[0]].Result)
		delete(c.entries, c.completed[0])
		c.completed = c.completed[1:]
	}
}

func (h *Host) isValidRequest(request *wire.RangeRequest) bool {
	needsModule := request.Operation == wire.RangeOperation_RANGE_OPERATION_STORE || request.Operation == wire.RangeOperation_RANGE_OPERATION_FETCH
	return h.isValidRange(wire.RangeID(request.RangeId)) && len(request.Payload) <= MaxCommandSize &&
		(!needsModule || h.findModule(request.Module) >= 0)
}

func (h *Host) handleRequest(session *transport.Session, request *wire.RangeRequest) {
	key := requestKey{session.Peer().ID, request.RequestId}
	if cached, isDuplicate := h.responses.entries[key]; isDuplicate {
		if cached != nil {
			session.SendProto(wire.KindRangeResponse, cached)
		}
		return
	}
	h.responses.entries[key] = nil
	rangeID := wire.RangeID(request.RangeId)
	isWrite := request.Operation == wire.RangeOperation_RANGE_OPERATION_STORE || request.Operation == wire.RangeOperation_RANGE_OPERATION_IMPORT
	h.executeRequest(request, func(result []byte, err error) {
		delete(h.responses.entries, key)
		response := &wire.RangeResponse{RequestId: key.requestID}
		switch {
		case err == nil:
			response.Outcome, response.Result = wire.RangeOutcome_RANGE_OUTCOME_DONE, result
			if isWrite {
				h.responses.addResponse(key, response)
			} else if len(result) > transport.MaxUnfragmentedSize {
				h.ignoreRetries(key, time.Duration(len(result))*timeoutPerPayloadByte)
			}
		case errors.Is(err, ErrInvalidRequest):
			response.Outcome = wire.RangeOutcome_RANGE_OUTCOME_INVALID
		default:
			response.Leader = h.findLeader(rangeID).Bytes()
		}
		session.SendProto(wire.KindRangeResponse, response)
	})
}

// ignoreRetries keeps a read from being repeated while the transport still delivers its large response.
func (h *Host) ignoreRetries(key requestKey, duration time.Duration) {
	h.responses.entries[key] = nil
	h.env.Scheduler.AfterFunc(duration, func() { delete(h.responses.entries, key) })
}

// executeRequest calls respond exactly once.
func (h *Host) executeRequest(request *wire.RangeRequest, respond func(result []byte, err error)) {
	rangeID := wire.RangeID(request.RangeId)
	switch r := h.GetRange(rangeID); {
	case !h.isValidRequest(request):
		h.endpoint.CountDrop(transport.DropMalformed)
		respond(nil, ErrInvalidRequest)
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
		r.executeLeaderRequest(request, respond)
	}
}

func (r *Range) executeLeaderRequest(request *wire.RangeRequest, respond func(result []byte, err error)) {
	switch request.Operation {
	case wire.RangeOperation_RANGE_OPERATION_STORE:
		r.proposeRequest(wire.Module(request.Module), request.Payload, respond)
	case wire.RangeOperation_RANGE_OPERATION_IMPORT:
		r.proposeRequest(importModule, request.Payload, respond)
	case wire.RangeOperation_RANGE_OPERATION_FETCH:
		query := func() []byte { return r.findStateMachine(request.Module).Query(request.Payload) }
		r.readLinearizably(query, request.IsBackground, respond)
	case wire.RangeOperation_RANGE_OPERATION_EXPORT:
		r.readLinearizably(r.encodeSnapshot, true, respond)
	case wire.RangeOperation_RANGE_OPERATION_PING:
		r.readLinearizably(func() []byte { return nil }, false, respond)
	default:
		respond(nil, ErrInvalidRequest)
	}
}

func (r *Range) readLinearizably(readState func() []byte, isBackground bool, respond func(result []byte, err error)) {
	r.ConfirmLeadership(func(err error) {
		switch {
		case err != nil:
			respond(nil, err)
		case !isBackground:
			respond(readState(), nil)
		case r.host.background.isFull():
			respond(nil, ErrOverloaded)
		default:
			r.host.background.add(backgroundJob{run: func() { respond(readState(), nil) }})
		}
	})
}

// proposeRequest proposes a command, in the background if it is large.
func (r *Range) proposeRequest(module wire.Module, command []byte, respond func(result []byte, err error)) {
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
	receivedAt := scheduler.Now()
	queue.add(backgroundJob{byteCount: len(command), run: func() {
		// A sender that has given up may since have made a later change.
		if scheduler.Since(receivedAt) >= RequestTimeout {
			finish(nil, ErrOverloaded)
		} else {
			r.Propose(module, command, finish)
		}
	}})
}
