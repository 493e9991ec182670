package transport

import "time"

// queueingDelay is more than the usual jitter of a link and the deferral of a datagram together.
const queueingDelay = 40 * time.Millisecond

// DropReason says why a datagram or a message was discarded.
type DropReason uint8

// The reasons for a drop.
const (
	// DropMalformed is input that does not parse.
	DropMalformed DropReason = iota
	// DropUnauthorized is a handshake or a message that the peer is not permitted to send.
	DropUnauthorized
	// DropUnauthenticated is a datagram whose authentication tag is wrong.
	DropUnauthenticated
	// DropReplayed is a duplicate, or a datagram older than the replay window.
	DropReplayed
	// DropOversized is a datagram or a fragmented message above its size limit.
	DropOversized
	// DropUnknownSession is a datagram for keys that this endpoint does not have.
	DropUnknownSession
	// DropUnknownKind is a message without a handler.
	DropUnknownKind
	// DropIncompatible is a handshake of another overlay or protocol version.
	DropIncompatible
	// DropOverloaded is input or output that exceeds a queue limit.
	DropOverloaded
	// DropUndeliverable is output on a session that is not established or not acknowledging.
	DropUndeliverable
	// DropReasonCount is the number of reasons.
	DropReasonCount
)

var dropReasonNames = [DropReasonCount]string{
	"malformed", "unauthorized", "unauthenticated", "replayed", "oversized",
	"unknown_session", "unknown_kind", "incompatible", "overloaded", "undeliverable",
}

// String returns the reason as a metric label value.
func (r DropReason) String() string { return dropReasonNames[r] }

// Stats holds the counters of an Endpoint since its creation.
type Stats struct {
	// SessionCount is the current number of open sessions, established or not.
	SessionCount        int
	HandshakesCompleted uint64
	DatagramsSent       uint64
	DatagramsReceived   uint64
	// LinkDatagrams counts those that have crossed the link in either direction, with the external ones and without trains.
	LinkDatagrams uint64
	// DatagramsMissing counts those that peers have sent before a received one, and that have not arrived.
	// A server omits those of another server that was silent for minOutageDuration.
	DatagramsMissing int64
	// ServerDatagrams and ServerDatagramsMissing count those of the sessions with servers.
	ServerDatagrams        uint64
	ServerDatagramsMissing int64
	// DatagramsTimed counts the received ones with a send time, and DatagramsDelayed those of them that
	// took queueingDelay longer than the fastest one of their session.
	DatagramsTimed, DatagramsDelayed uint64
	// DatagramsAccepted counts the authentic data packets that were no duplicates.
	DatagramsAccepted uint64
	// ServerDatagramsTimed counts those of DatagramsTimed that came from servers.
	ServerDatagramsTimed          uint64
	IsLatestServerDatagramDelayed bool
	// BulkFragments counts the fragments of wire.Kind.IsBulk messages, sent plus received.
	// Nearly each fills a datagram.
	BulkFragments uint64
	BytesSent     uint64
	BytesReceived uint64
	// Drops is indexed by DropReason.
	Drops [DropReasonCount]uint64
}

func (s *Stats) countSent(datagramSize int) {
	s.DatagramsSent++
	s.BytesSent += uint64(datagramSize)
}

func (s *Stats) countAccepted(isFromServer bool, skippedCount int64) {
	s.DatagramsAccepted++
	s.DatagramsMissing += skippedCount
	if isFromServer {
		s.ServerDatagrams++
		s.ServerDatagramsMissing += skippedCount
	}
}

func (s *Stats) countTimed(isFromServer bool, excessDelay time.Duration) {
	if isFromServer {
		s.ServerDatagramsTimed++
		s.IsLatestServerDatagramDelayed = excessDelay >= queueingDelay/2
	}
	s.DatagramsTimed++
	if excessDelay >= queueingDelay {
		s.DatagramsDelayed++
	}
}

// Stats returns a copy of the counters.
func (e *Endpoint) Stats() Stats {
	stats := e.stats
	stats.SessionCount = len(e.sessions)
	return stats
}

// CountAuthenticated returns a count that rises with each datagram that proves to be from a peer, and new.
func (e *Endpoint) CountAuthenticated() uint64 {
	return e.stats.DatagramsAccepted + e.stats.HandshakesCompleted
}

// CountDrop records one drop. Higher layers call it for the messages that they discard.
func (e *Endpoint) CountDrop(reason DropReason) { e.stats.Drops[reason]++ }
