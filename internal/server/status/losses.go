package status

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/server/replaced"
)

// Losses lists what an operator must still resolve after a loss of ranges, and what it has given up.
type Losses struct {
	// AwaitingRestore lists the ranges that accept no change but a revocation, in ascending order.
	AwaitingRestore []wire.RangeID `json:"awaiting_restore,omitempty"`
	// EmptiedAtMillis has the time at which a range continued without its backup.
	EmptiedAtMillis map[wire.RangeID]int64 `json:"emptied_at_ms,omitempty"`
	// Conflicts is ordered by range, and has the latest state of each first.
	Conflicts []replaced.Conflict `json:"conflicts,omitempty"`
}

// DescribeLosses covers this server's replaced states, and the ranges that it leads.
func (s *Service) DescribeLosses() Losses {
	losses := Losses{Conflicts: s.Replaced.ListConflicts(), EmptiedAtMillis: map[wire.RangeID]int64{}}
	for rangeID, local := range s.Directory.Shards {
		switch {
		case !local.Replica.IsLeader():
		case local.RestoreState.GetAwaitsRestore():
			losses.AwaitingRestore = append(losses.AwaitingRestore, rangeID)
		case local.RestoreState.GetEmptiedAtMs() != 0:
			losses.EmptiedAtMillis[rangeID] = local.RestoreState.EmptiedAtMs
		}
	}
	slices.Sort(losses.AwaitingRestore)
	return losses
}

func (l *Losses) add(other Losses) {
	l.AwaitingRestore = slices.Compact(slices.Sorted(slices.Values(append(l.AwaitingRestore, other.AwaitingRestore...))))
	if l.EmptiedAtMillis == nil {
		l.EmptiedAtMillis = map[wire.RangeID]int64{}
	}
	maps.Copy(l.EmptiedAtMillis, other.EmptiedAtMillis)
	l.Conflicts = append(l.Conflicts, other.Conflicts...)
	slices.SortStableFunc(l.Conflicts, func(a, b replaced.Conflict) int {
		return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(b.Version, a.Version))
	})
}

// ListLatestConflicts returns the first element of Conflicts for each range.
func (l Losses) ListLatestConflicts() []replaced.Conflict {
	return slices.CompactFunc(slices.Clone(l.Conflicts), func(a, b replaced.Conflict) bool { return a.Range == b.Range })
}
