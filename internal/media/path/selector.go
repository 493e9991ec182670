package path

import (
	"cmp"
	"slices"
)

// Candidate is one way to reach a group, with the facts that depend on that group.
type Candidate struct {
	*Estimator
	// IsCutOff means that the peer may not reach the group's source. A slow path that has the frames
	// is better.
	IsCutOff bool
	// IsPartial means that the peer cannot yet do the job alone.
	IsPartial bool
	rank      int
}

func (c Candidate) computeRank() int {
	switch state := c.State(); {
	case state == Failed:
		return 3
	case c.IsCutOff:
		return 2
	case state == Degraded:
		return 1
	}
	return 0 // An overdue peer keeps its rank, because the node's own link may be the cause.
}

// Select returns the fewest candidates of which requiredCount can be expected to deliver in time, the
// best first, or all of them if there are not enough. candidates is in order of preference, and is
// sorted in place.
func Select(candidates []Candidate, requiredCount int) []Candidate {
	for index := range candidates {
		candidates[index].rank = candidates[index].computeRank()
	}
	slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.rank, b.rank) })
	for index, candidate := range candidates {
		if !candidate.IsCutOff && !candidate.IsPartial && !candidate.IsOverdue() {
			if requiredCount--; requiredCount == 0 {
				return candidates[:index+1]
			}
		}
	}
	return candidates
}
