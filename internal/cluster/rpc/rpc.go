// Package rpc carries requests and responses between servers. A caller retransmits until it has a response,
// and the callee does not execute a request again while it is in progress. A retransmission that arrives
// later can execute again, so requests must be idempotent. A request that could undo a later one also needs
// Call.Deadline.
//
// The package is deterministic and not safe for concurrent use.
package rpc

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	// maxPendingCalls bounds a table's outgoing calls, and separately its incoming calls.
	maxPendingCalls = 4 * overlay.MaxMemberCount
	// timeoutPerByte extends the timeouts for the transmission of a large message.
	timeoutPerByte = 4 * time.Microsecond
)

// The errors of a call. After ErrNoResponse, the request may or may not be executed.
var (
	ErrNoResponse   = errors.New("rpc: no response")
	ErrTooManyCalls = errors.New("rpc: too many pending calls")
)

// Protocol describes the messages of one service.
type Protocol[Request, Response proto.Message] struct {
	RequestKind, ResponseKind wire.Kind
	// RequestID and ResponseID return the field that holds the call ID. The table fills it.
	RequestID  func(Request) *uint64
	ResponseID func(Response) *uint64
	// GetOrigin, if not nil, returns the caller and the call ID of a request that another server has forwarded, or zeros.
	GetOrigin func(Request) (caller wire.ID, callID uint64)
	// Serve executes a request, and calls reply exactly once, now or later.
	Serve func(session *transport.Session, request Request, reply func(Response, ReplyOptions))
}

// Table holds the outgoing and incoming calls of one Protocol.
type Table[Request, Response proto.Message] struct {
	scheduler  *clock.Scheduler
	endpoint   *transport.Endpoint
	ring       *overlay.Overlay
	protocol   Protocol[Request, Response]
	outgoing   map[uint64]*outgoingCall[Request, Response]
	lastCallID uint64
	// incoming holds the calls whose retransmissions are ignored.
	incoming  map[incomingKey]struct{}
	responses responseCache
}

// NewTable returns an empty table, and registers the handlers of the protocol's message kinds.
func NewTable[RequestValue, ResponseValue any, Request message[RequestValue], Response message[ResponseValue]](
	env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, protocol Protocol[Request, Response],
) *Table[Request, Response] {
	t := &Table[Request, Response]{
		scheduler: env.Scheduler, endpoint: endpoint, ring: ring, protocol: protocol,
		outgoing: map[uint64]*outgoingCall[Request, Response]{}, lastCallID: env.Random.Uint64(),
		incoming: map[incomingKey]struct{}{}, responses: responseCache{entries: map[incomingKey]proto.Message{}},
	}
	transport.HandleProto(endpoint, protocol.RequestKind, transport.FromServers, t.handleRequest)
	transport.HandleProto(endpoint, protocol.ResponseKind, transport.FromServers, t.handleResponse)
	ring.OnMemberChange(t.failCallsIfDown)
	return t
}

type message[Value any] interface {
	*Value
	proto.Message
}

func estimateTransmissionTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * timeoutPerByte
}
