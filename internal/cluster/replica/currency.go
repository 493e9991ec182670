package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"ringtalk/internal/base/clock"
)

// currency is what a replica knows about the age of its state. It is reset with the Raft node.
type currency struct {
	// catchUpIndex is the entry that the replica must apply to be current: the first commit index that
	// a leader sent after the start, or one that has remained unapplied for a sweep. It is zero before that.
	catchUpIndex uint64
	// leaderCommit is the highest commit index that a leader has sent, and sweptCommit its value at
	// the previous sweep.
	leaderCommit, sweptCommit uint64
	leaderContactAt           clock.Time
}

// IsCurrent reports whether the replica has caught up with a leader since it started, and has no
// committed entry that it fails to apply, as with a full disk. A replica that no leader reaches stays
// current: see HasLeaderContact.
func (r *Range) IsCurrent() bool { return r.catchUpIndex != 0 && r.applied.index >= r.catchUpIndex }

// HasLeaderContact reports whether, within the last period, the replica has received a leader's message
// or has led with the confirmation of a majority. An idle range has no such contact.
func (r *Range) HasLeaderContact(period time.Duration) bool {
	return r.leaderContactAt != 0 && r.host.env.Scheduler.Since(r.leaderContactAt) < period
}

// AppliedIndex returns the index of the last entry that the state machines have applied. Within one
// Generation, the replica with the greater index has the newer state.
func (r *Range) AppliedIndex() uint64 { return r.applied.index }

func (r *Range) recordLeaderContact(commit uint64) {
	r.leaderContactAt, r.leaderCommit = r.host.env.Scheduler.Now(), max(r.leaderCommit, commit)
}

// recordMajorityContact counts a leader's commits and confirmed reads as contact.
func (r *Range) recordMajorityContact(ready *raft.Ready) {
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
