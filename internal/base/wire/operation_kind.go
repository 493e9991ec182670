package wire

// Kinds of the operator's requests between servers.
const (
	KindOperationRequest Kind = firstOperationKind + iota
	KindOperationReply
)
