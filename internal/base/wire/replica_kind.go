package wire

// Kinds of the replicated ranges' messages, which only servers exchange.
const (
	KindRangeEnvelope Kind = firstReplicaKind + iota
	KindRangeRequest
	KindRangeResponse
)

// IsBulk reports whether a message of kind k that needs fragments is administration or a copy of a range.
func (k Kind) IsBulk() bool {
	return k == KindRangeEnvelope || k == KindRangeRequest ||
		k == KindRangeResponse || k == KindOperationRequest || k == KindOperationReply
}
