package replica

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// A server with an empty disk needs a snapshot of every range at once. Encoding them in a row would stop the leader's
// event loop for seconds, and sending them would delay every other large message to that server.

const (
	// maxSnapshotBytesInFlight takes about 20 ms to encode. A larger snapshot is sent alone.
	maxSnapshotBytesInFlight = 512 << 10
	// A range that stores less than minPacedBytes never waits.
	minPacedBytes = 8 << 10
)

// acquireSnapshotPermit reports whether the replica may encode and send a snapshot now. If not, Raft asks again
// after the next heartbeat.
func (r *Range) acquireSnapshotPermit() bool {
	h := r.host
	if r.measureStoredBytes() < minPacedBytes {
		return true
	}
	h.snapshotSenders = slices.DeleteFunc(h.snapshotSenders, func(sender *Range) bool {
		return sender == r || !sender.isSendingSnapshot()
	})
	byteCount := r.measureStoredBytes()
	for _, sender := range h.snapshotSenders {
		byteCount += sender.measureStoredBytes()
	}
	if len(h.snapshotSenders) > 0 && byteCount > maxSnapshotBytesInFlight ||
		h.env.Scheduler.Now() < h.background.resumeAt {
		return false
	}
	h.snapshotSenders = append(h.snapshotSenders, r)
	h.background.chargeIteration()
	return true
}

// measureStoredBytes estimates the size of the replica's next snapshot.
func (r *Range) measureStoredBytes() int { return r.stored.snapshotBytes + r.stored.entryBytes }

// isSendingSnapshot ignores a follower that cannot store it.
func (r *Range) isSendingSnapshot() (isSending bool) {
	r.visitFollowers(func(m member, progress tracker.Progress) {
		isSending = isSending || progress.State == tracker.StateSnapshot && r.canAcknowledge(m)
	})
	return isSending
}
