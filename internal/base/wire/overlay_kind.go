package wire

// Kinds of the overlay's messages, which only servers exchange.
const (
	KindOverlayPing Kind = firstOverlayKind + iota
	KindOverlayUpdate
	KindOverlayDigest
	KindOverlayConflict
)
