package wire

// Messages that the transport itself consumes. docs/transport.md gives their fixed layouts.
const (
	KindSessionClose Kind = firstTransportKind + iota
	KindSessionReject
	KindPathChallenge
	KindPathResponse
	KindFragment
	KindFragmentAck
	_ // Sent to peers of ProtocolVersion1.
	KindStamp
)

// IgnoresStamp reports whether a server accepts a message of kind k although its revocation list is older than the
// datagram's stamp. These kinds keep sessions and liveness, carry the list, or are alarms, which wait for nothing.
func (k Kind) IgnoresStamp() bool {
	return k < firstReplicaKind || k == KindRevocationStatus || k == KindRevocationList || k.IsProtected()
}
