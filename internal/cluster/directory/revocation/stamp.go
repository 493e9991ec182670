package revocation

import (
	"encoding/binary"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A server acts on another server's messages only while its revocation list is at least as new as their stamp.
// Frames, a leader's contact and permissions to fetch all arrive in such messages. A server that was down, paused
// or cut off therefore stays cut off until it has caught up, and needs no knowledge of what it has missed.

const (
	// revocationStampDelay is how long a revision spreads before it enters the stamp, so that a revocation does not
	// interrupt connected servers. With the 4 s for which a replica trusts its leader, it stays below 5 s.
	revocationStampDelay = 500 * time.Millisecond
	// catchUpRetryInterval separates the requests of a server whose list is older than a received stamp.
	catchUpRetryInterval = 200 * time.Millisecond
)

func encodeStamp(revision *wire.DirectoryRevision) (stamp transport.Stamp) {
	binary.BigEndian.PutUint64(stamp[:8], revision.GetGeneration())
	binary.BigEndian.PutUint64(stamp[8:], revision.GetVersion())
	return stamp
}

func decodeStamp(stamp transport.Stamp) *wire.DirectoryRevision {
	return &wire.DirectoryRevision{
		Generation: binary.BigEndian.Uint64(stamp[:8]), Version: binary.BigEndian.Uint64(stamp[8:]),
	}
}

// scheduleStamp runs whenever the list's revision rises.
func (l *List) scheduleStamp() {
	stamp := encodeStamp(l.revision)
	l.Env.Scheduler.AfterFunc(revocationStampDelay, func() { l.Endpoint.RaiseStamp(stamp) })
}

// checkStamp reports whether the list is at least as new as stamp, and otherwise requests the list of sender.
func (l *List) checkStamp(sender *transport.Session, stamp transport.Stamp) bool {
	if !decodeStamp(stamp).IsAfter(l.revision) {
		return true
	}
	if now := l.Env.Scheduler.Now(); now >= l.nextCatchUpAt {
		l.nextCatchUpAt = now.Add(catchUpRetryInterval)
		sender.SendProto(wire.KindRevocationStatus, l.newStatus(true))
	}
	return false
}
