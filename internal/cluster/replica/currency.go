package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/clock"
)

// queuedMessageTime is how long after a pause a server may still handle messages that waited during it.
const queuedMessageTime = 100 * time.Millisecond

// currency is what a replica knows about the age of its state. It is reset with the Raft node.
type currency struct {
	// catchUpIndex is the entry that the replica must apply to be current: the first commit index that
	// a leader sent after the start, or one that has remained unapplied for a sweep. It is zero before that.
	catchUpIndex uint64
	// leaderCommit is the highest commit index that a leader has sent, and sweptCommit its value at
	// the previous sweep.
	leaderCommit, sweptCommit uint64
	// missedIndex is the latest entry that was committed before it reached this replica.
	missedIndex uint64
	// A contact with the leader counts once the replica has applied what was committed at that time.
	confirmedContactAt clock.Time
	pendingContact     leaderContact
}

type leaderContact struct {
	receivedAt clock.Time
	commit     uint64
}

// IsCurrent reports whether the replica has caught up with a leader since it started, and has no
// committed entry that it fails to apply, as with a full disk. A replica that no leader reaches stays
// current: see HasLeaderContact.
func (r *Range) IsCurrent() bool { return r.catchUpIndex != 0 && r.applied.index >= r.catchUpIndex }

// IsApplyingLate reports whether the entry that is being applied may have been committed long ago.
func (r *Range) IsApplyingLate() bool { return !r.IsCurrent() || r.applied.index <= r.missedIndex }

// HasLeaderContact reports whether the replica has applied all that a leader had committed at some time
// within the last period. Only a leader's message or a majority's confirmation proves that, so it is false
// for an idle range.
func (r *Range) HasLeaderContact(period time.Duration) bool {
	return r.confirmedContactAt != 0 && r.host.env.Scheduler.Since(r.confirmedContactAt) < period
}

// AppliedIndex returns the index of the last entry that the state machines have applied. Within one
// Generation, the replica with the greater index has the newer state.
func (r *Range) AppliedIndex() uint64 { return r.applied.index }

func (r *Range) recordLeaderContact(commit uint64) {
	scheduler := r.host.env.Scheduler
	if r.leaderCommit = max(r.leaderCommit, commit); commit > r.log.getLast().index {
		r.missedIndex = commit
	}
	mayHaveWaited := scheduler.ResumedAt() != 0 && scheduler.Since(scheduler.ResumedAt()) < queuedMessageTime
	if !mayHaveWaited && r.pendingContact.receivedAt == 0 {
		r.pendingContact = leaderContact{scheduler.Now(), r.leaderCommit}
	}
	r.confirmContact()
}

func (r *Range) confirmContact() {
	if r.pendingContact.receivedAt != 0 && r.applied.index >= r.pendingContact.commit {
		r.confirmedContactAt, r.pendingContact = r.pendingContact.receivedAt, leaderContact{}
	}
}

// updateContact runs after ready has been applied. A leader's commits and confirmed reads count as contact.
func (r *Range) updateContact(ready *raft.Ready) {
	r.confirmContact()
	if r.leadership != nil && len(ready.CommittedEntries)+len(ready.ReadStates) > 0 {
		r.recordLeaderContact(r.hardState.Commit)
	}
}

// checkApplyLag runs once per sweep. It ends IsCurrent if an entry that was known to be committed at
// the previous sweep is still unapplied.
func (r *Range) checkApplyLag() {
	if r.IsCurrent() && r.applied.index < r.sweptCommit {
		r.catchUpIndex = r.leaderCommit
		r.notifyStatus()
	}
	r.sweptCommit = r.leaderCommit
}
