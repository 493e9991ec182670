package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes approximates what an entry costs beyond its data, in memory and in replay.
const entryOverheadBytes = 128

// position identifies a log entry. The log with the greater last position is the newer one.
type position struct{ term, index uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

func selectNewer(first, second position) position {
	if first.compare(second) < 0 {
		return second
	}
	return first
}

// raftLog is the suffix of a replica's log that is kept in memory. It includes entries whose write
// is in progress; Raft tracks which those are.
type raftLog struct {
	// base is the position of the entry before entries[0].
	base    position
	entries []*raftpb.Entry
	// byteCount is measureEntries(entries).
	byteCount int
}

func measureEntries(entries ...*raftpb.Entry) int {
	total := 0
	for _, entry := range entries {
		total += len(entry.Data) + entryOverheadBytes
	}
	return total
}

func (l *raftLog) getLast() position {
	if len(l.entries) == 0 {
		return l.base
	}
	last := l.entries[len(l.entries)-1]
	return position{last.GetTerm(), last.GetIndex()}
}

// getPosition returns the position of the entry at index, with term zero if the log lacks it.
func (l *raftLog) getPosition(index uint64) position {
	term, _ := l.Term(index)
	return position{term, index}
}

// sliceEntries returns the entries with an index in (after, last].
func (l *raftLog) sliceEntries(after, last uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[after-l.base.index : last-l.base.index])
}

// appendEntries adds at least one consecutive entry, replacing the suffix that they overlap.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	if keptCount := int(entries[0].GetIndex() - l.base.index - 1); keptCount < len(l.entries) {
		l.byteCount -= measureEntries(l.entries[keptCount:]...)
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.entries = append(l.entries, entries...)
	l.byteCount += measureEntries(entries...)
}

// discardThrough drops the entries up to and including index.
func (l *raftLog) discardThrough(index uint64) {
	if index > l.base.index {
		kept := slices.Clone(l.entries[index-l.base.index:])
		*l = raftLog{base: l.getPosition(index), entries: kept, byteCount: measureEntries(kept...)}
	}
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLast().index+1 {
		return nil, raft.ErrUnavailable
	}
	entries, byteCount := l.sliceEntries(low-1, high-1), uint64(0)
	for count, entry := range entries {
		if byteCount += uint64(measureEntries(entry)); count > 0 && byteCount > maxBytes {
			return slices.Clip(entries[:count]), nil
		}
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index == l.base.index:
		return l.base.term, nil
	case index > l.getLast().index:
		return 0, raft.ErrUnavailable
	default:
		return l.entries[index-l.base.index-1].GetTerm(), nil
	}
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.getLast().index, nil }
