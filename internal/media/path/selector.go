package path

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// MinReportedStall is the shortest stall that a server reports. Every host has shorter ones.
	MinReportedStall = 30 * time.Millisecond
	// MinReportedBusyStall replaces it on a busy server, whose own work makes its timers late.
	MinReportedBusyStall = 100 * time.Millisecond
	// MaxHarmlessStall is about the longest after which a server's frames still play. The streams that left for shorter
	// ones would fill the servers that have none.
	MaxHarmlessStall = 200 * time.Millisecond
	// A host is avoided if it has stalled stallRatio times as long as another.
	stallRatio = 2
	// congestedTimeoutExtension is about the round trip's excess at which frames start to expire on a path.
	congestedTimeoutExtension = 160 * time.Millisecond
)

// Candidate is one way to reach a group, with the facts that depend on that group.
type Candidate struct {
	*Estimator
	// IsCutOff means that the peer may not reach the group's source. A slow path that has the frames
	// is better.
	IsCutOff bool
	// IsPartial means that the peer cannot yet do the job alone.
	IsPartial bool
	// IsUrgent means that the message has no time to find out whether an overdue peer has stopped.
	IsUrgent bool
	// ToleratedStall is the longest stall of the peer that is no reason to avoid it.
	ToleratedStall time.Duration
	rank           int
}

func (c Candidate) computeRank(leastStall time.Duration) int {
	switch state := c.State(); {
	case state == Failed:
		return 3
	case c.IsCutOff:
		return 2
	case state == Degraded, c.stall/stallRatio > leastStall && c.stall > c.ToleratedStall:
		return 1
	}
	return 0 // An overdue peer keeps its rank, because the node's own link may be the cause.
}

// Select returns the fewest candidates of which requiredCount can be expected to deliver in time, the
// best first, or all of them if there are not enough. candidates is in order of preference, and is
// sorted in place.
func Select(candidates []Candidate, requiredCount int) []Candidate {
	sortByRank(candidates)
	for index := range len(candidates) - 1 {
		if !candidates[index].needsSubstitute(candidates[index+1]) {
			if requiredCount--; requiredCount == 0 {
				return candidates[:index+1]
			}
		}
	}
	return candidates
}

// ListSpares returns the candidates after the best requiredCount, or none if one of those has failed or is cut off. It
// modifies candidates.
func ListSpares(candidates []Candidate, requiredCount int) []Candidate {
	if sortByRank(candidates); len(candidates) <= requiredCount || candidates[requiredCount-1].rank > 1 {
		return nil
	}
	return candidates[requiredCount:]
}

// ListUsable returns the candidates that Select would return alone if they were the first, and those that it would if
// their stalls were tolerated. It modifies candidates.
func ListUsable(candidates []Candidate) (equivalent, stalling []Candidate) {
	sortByRank(candidates)
	for _, candidate := range candidates {
		switch {
		case candidate.IsPartial:
		case candidate.rank == 0:
			equivalent = append(equivalent, candidate)
		case candidate.computeRank(candidate.stall) == 0:
			stalling = append(stalling, candidate)
		}
	}
	return equivalent, stalling
}

func sortByRank(candidates []Candidate) {
	// Short stalls are the only warning of the long ones of a contended host.
	leastStall := time.Duration(math.MaxInt64)
	for _, candidate := range candidates {
		if !candidate.IsPartial && candidate.computeRank(candidate.stall) == 0 {
			leastStall = min(leastStall, candidate.estimateStall())
		}
	}
	for index := range candidates {
		candidates[index].rank = candidates[index].computeRank(leastStall)
	}
	slices.SortStableFunc(candidates, func(a, b Candidate) int {
		if a.rank == 1 && b.rank == 1 {
			return cmp.Compare(a.stall, b.stall)
		}
		return cmp.Compare(a.rank, b.rank)
	})
}

// estimateStall makes a busy peer a substitute only for hosts whose stalls exceed MaxHarmlessStall.
func (c Candidate) estimateStall() time.Duration {
	if c.isBusy {
		return max(c.stall, MaxHarmlessStall/stallRatio)
	}
	return c.stall
}

// needsSubstitute reports whether a message on this path should take that of substitute too. While both
// seem to be slow it waits longer, since a second stream would double the load and gain nothing. A queue delays
// the answers of a peer but does not end them, so the load of a prompt substitute is no reason to wait for one that has stopped.
func (c Candidate) needsSubstitute(substitute Candidate) bool {
	now, dueAt := c.link.scheduler.Now(), c.GetOverdueTime()
	if c.IsCutOff || c.IsPartial || now < dueAt {
		return c.IsCutOff || c.IsPartial
	}
	mayBeStalled := c.link.IsDelayed() && c.link.IsProneToStalls() && !c.IsOvertaken()
	mayBothBeSlow := substitute.mayBeCongested() && (c.isNearCapacity() || c.link.IsDelayed())
	isSubstitutePrompt := now >= substitute.congestion.delayedUntil && substitute.stall <= MaxHarmlessStall && !substitute.HasFullLink()
	mayHaveStopped := now >= c.GetStopTime() || c.IsUrgent && !c.HasBacklog()
	if !mayBeStalled && isSubstitutePrompt && mayHaveStopped && !c.HasFullLink() {
		return true
	}
	if mayBeStalled || mayBothBeSlow {
		dueAt = dueAt.Add(congestedTimeoutExtension)
	}
	return now >= dueAt && !c.HasBacklog()
}
