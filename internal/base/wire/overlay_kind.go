package wire

// Kinds of the overlay's messages, which only servers exchange.
const (
	KindOverlayPing Kind = firstOverlayKind + iota
	KindOverlayUpdate
	KindOverlayDigest
	KindOverlayConflict
	// KindOverlayDetour has the format of internal/cluster/overlay/detour_message.go.
	KindOverlayDetour
)
