package revocation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A range whose majority is beyond a partition goes on serving a revoked handset, and cannot be told from a range
// that is down. So a revocation succeeds only when a majority of every range has the list: any majority that serves
// afterwards includes one of those servers.

const (
	enforcementTimeout       = 3 * time.Second
	enforcementCheckInterval = 100 * time.Millisecond
)

// ConfirmEnforcement passes outcomes to done, with an error for each revocation that some range may not enforce.
func (l *List) ConfirmEnforcement(
	changes []directory.HandsetChange,
	outcomes []directory.Outcome,
	done func([]directory.Outcome),
) {
	var indexes []int
	for index, change := range changes {
		if (change.Mode == directory.ModeRevoke || change.Mode == directory.ModeDelete) && outcomes[index].Err == nil {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		done(outcomes)
		return
	}
	isUnlisted := func(index int) bool {
		entry := l.entries[wire.HandsetID(changes[index].Name)]
		return entry.GetListVersion() == 0 || entry.MinIssuedAtS != math.MaxInt64
	}
	var revision *wire.DirectoryRevision
	var check func()
	startedAt := l.Env.Scheduler.Now()
	check = func() {
		if revision == nil && !slices.ContainsFunc(indexes, isUnlisted) {
			revision = l.revision
		}
		unconfirmedCount, elapsed := l.pollRanges(l.ListRanges(), revision), l.Env.Scheduler.Since(startedAt)
		fallbackGroups, isAwaited := l.pollFallbackGroups(revision)
		if unconfirmedCount > 0 && elapsed < enforcementTimeout || isAwaited && elapsed < pinnedEnforcementTimeout {
			l.Env.Scheduler.AfterFunc(enforcementCheckInterval, check)
			return
		}
		for _, index := range indexes {
			if outcomes[index].UnconfirmedFallbackGroups = fallbackGroups; unconfirmedCount > 0 {
				outcomes[index].Err = fmt.Errorf(
					"handset %q is revoked on the reachable servers, but no majority of %d ranges has "+
						"confirmed it. If their servers are running, they serve the handset until they are reachable again",
					changes[index].Name,
					unconfirmedCount,
				)
			}
		}
		done(outcomes)
	}
	check()
}

// pollRanges counts those of rangeIDs in which no majority has confirmed revision, and asks their voters again. If
// revision is nil, all count.
func (l *List) pollRanges(rangeIDs []wire.RangeID, revision *wire.DirectoryRevision) (unconfirmedCount int) {
	ring := l.Overlay
	if revision == nil {
		return len(rangeIDs)
	}
	hasConfirmed := func(server wire.ID) bool { return server == ring.SelfID() || !revision.IsAfter(l.confirmed[server]) }
	behind := map[wire.ID]struct{}{}
	for _, rangeID := range rangeIDs {
		voters := ring.LocateRange(rangeID).ListVoters()
		if unconfirmed := slices.DeleteFunc(slices.Clone(voters), hasConfirmed); 2*len(unconfirmed) >= len(voters) {
			unconfirmedCount++
			for _, server := range unconfirmed {
				behind[server] = struct{}{}
			}
		}
	}
	for _, server := range wire.SortedIDs(behind) {
		l.requestStatus(server)
	}
	return unconfirmedCount
}
