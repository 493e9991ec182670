package wire

// Kinds of the replicated ranges' messages, which only servers exchange.
const (
	KindRangeEnvelope Kind = firstReplicaKind + iota
	KindRangeRequest
	KindRangeResponse
)
