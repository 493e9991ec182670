package transport

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// Access is the set of node kinds from which a handler accepts messages.
type Access uint8

// The access rules.
const (
	FromServers Access = 1 << iota
	FromHandsets
	FromAnyone = FromServers | FromHandsets
)

type handlerEntry struct {
	access Access
	handle func(*Session, []byte)
}

// handlerTable is a sparse array, because a load generator holds thousands of endpoints.
type handlerTable struct {
	// positions holds, for each kind, 1 + its index in entries, or 0.
	positions [math.MaxUint8 + 1]uint8
	entries   []handlerEntry
}

// Handle registers the only handler of kind. Messages from peers outside access are dropped and
// counted. The payload is valid only during the call.
func (e *Endpoint) Handle(kind wire.Kind, access Access, handle func(session *Session, payload []byte)) {
	if e.handlers.positions[kind] != 0 {
		panic(fmt.Sprintf("transport: message kind %d already has a handler", kind))
	}
	e.handlers.entries = append(e.handlers.entries, handlerEntry{access, handle})
	e.handlers.positions[kind] = uint8(len(e.handlers.entries))
}

// HandleProto registers a handler for a Protocol Buffers message, which the handler may retain.
// Malformed payloads are dropped and counted.
func HandleProto[T any, P interface {
	*T
	proto.Message
}](e *Endpoint, kind wire.Kind, access Access, handle func(*Session, P)) {
	e.Handle(kind, access, func(session *Session, payload []byte) {
		message := P(new(T))
		if err := proto.Unmarshal(payload, message); err != nil {
			e.CountDrop(DropMalformed)
			return
		}
		handle(session, message)
	})
}

// dispatchRecords delivers the messages of one decrypted datagram.
func (s *Session) dispatchRecords(records []byte) {
	s.isStampAhead = false
	for len(records) > 0 && s.IsEstablished() {
		kind, payload, rest, ok := parseRecord(records)
		if !ok {
			s.endpoint.CountDrop(DropMalformed)
			return
		}
		s.dispatchMessage(kind, payload)
		records = rest
	}
}

func (s *Session) dispatchMessage(kind wire.Kind, payload []byte) {
	e := s.endpoint
	position := e.handlers.positions[kind]
	if position == 0 {
		e.CountDrop(DropUnknownKind)
		return
	}
	required := FromHandsets
	if s.peer.Kind == identity.KindServer {
		required = FromServers
	}
	entry := e.handlers.entries[position-1]
	if entry.access&required == 0 || s.isStampAhead && !kind.IgnoresStamp() {
		e.CountDrop(DropUnauthorized)
		return
	}
	entry.handle(s, payload)
}
