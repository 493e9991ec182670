package wire

import "cmp"

// Compare orders epochs by generation and then by term. A nil epoch is the oldest.
func (e *FloorEpoch) Compare(other *FloorEpoch) int {
	return cmp.Or(cmp.Compare(e.GetGeneration(), other.GetGeneration()), cmp.Compare(e.GetTerm(), other.GetTerm()))
}

// CompareVersion orders routes by the generation, configuration and term of the group's range.
func (r *Route) CompareVersion(other *Route) int {
	return cmp.Or(
		cmp.Compare(r.GetEpoch().GetGeneration(), other.GetEpoch().GetGeneration()),
		cmp.Compare(r.GetConfigIndex(), other.GetConfigIndex()),
		r.GetEpoch().Compare(other.GetEpoch()),
	)
}
