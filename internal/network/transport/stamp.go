package transport

import (
	"bytes"

	"ringtalk/internal/base/wire"
)

const (
	stampSize = 16
	// stampRecordSize includes the kind and the length.
	stampRecordSize = 2 + stampSize
)

// Stamp is the revision of shared state that a server must have before it acts on another server's messages. It
// starts every datagram between servers, so no message can overtake it. Stamps are ordered as big-endian integers.
type Stamp [stampSize]byte

func (s Stamp) isAfter(other Stamp) bool { return bytes.Compare(s[:], other[:]) > 0 }

// RaiseStamp sets the stamp of later datagrams, unless the current one is greater.
func (e *Endpoint) RaiseStamp(stamp Stamp) {
	if stamp.isAfter(e.stamp) {
		// The datagrams under construction have the previous stamp.
		for _, session := range e.listSessions(func(s *Session) bool { return s.isPeerServer && s.buffer != nil }) {
			session.flushNow()
		}
		e.stamp = stamp
	}
}

// SetStampCheck sets the function that is called for each received stamp above the endpoint's. If it returns true,
// the endpoint adopts the stamp. Otherwise it drops the datagram's messages, except those of Kind.IgnoresStamp.
func (e *Endpoint) SetStampCheck(hasRevision func(sender *Session, stamp Stamp) bool) {
	e.hasRevision = hasRevision
}

func (s *Session) appendStamp(buffer []byte) []byte {
	if !s.isPeerServer || s.endpoint.stamp == (Stamp{}) {
		return buffer
	}
	return appendRecord(buffer, wire.KindStamp, s.endpoint.stamp[:])
}

func (s *Session) handleStamp(payload []byte) {
	switch e := s.endpoint; {
	case len(payload) != stampSize:
		e.CountDrop(DropMalformed)
	case e.hasRevision == nil || !Stamp(payload).isAfter(e.stamp):
	case e.hasRevision(s, Stamp(payload)):
		e.RaiseStamp(Stamp(payload))
	default:
		s.isStampAhead = true
	}
}
