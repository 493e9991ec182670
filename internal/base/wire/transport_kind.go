package wire

// Messages that the transport itself consumes. docs/transport.md gives their fixed layouts.
const (
	KindSessionClose Kind = firstTransportKind + iota
	KindSessionReject
	KindPathChallenge
	KindPathResponse
	KindFragment
	KindFragmentAck
	KindAcceptsProtected
)
