package replica

import (
	"errors"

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
			}
		case errors.Is(err, ErrInvalidRequest):
			response.Outcome = wire.RangeOutcome_RANGE_OUTCOME_INVALID
		default:
			response.Leader = h.findLeader(rangeID).Bytes()
		}
		session.SendProto(wire.KindRangeResponse, response)
	})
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
	module, payload := request.Module, request.Payload
	readLinearizably := func(readState func() []byte) {
		r.ConfirmLeadership(func(err error) {
			if err != nil {
				respond(nil, err)
			} else {
				respond(readState(), nil)
			}
		})
	}
	switch request.Operation {
	case wire.RangeOperation_RANGE_OPERATION_STORE:
		r.Propose(wire.Module(module), payload, respond)
	case wire.RangeOperation_RANGE_OPERATION_IMPORT:
		r.Propose(importModule, payload, respond)
	case wire.RangeOperation_RANGE_OPERATION_FETCH:
		readLinearizably(func() []byte { return r.findStateMachine(module).Query(payload) })
	case wire.RangeOperation_RANGE_OPERATION_EXPORT:
		readLinearizably(r.encodeSnapshot)
	case wire.RangeOperation_RANGE_OPERATION_PING:
		readLinearizably(func() []byte { return nil })
	default:
		respond(nil, ErrInvalidRequest)
	}
}
