package wire

// Kinds by which a handset learns that its site is cut off, a part of the overlay's block.
const (
	KindFallbackNotice = firstOverlayKind + 28 + iota // Server to handset, with an empty payload: start to send queries.
	KindFallbackQuery                                 // FallbackQuery
	KindFallbackAnswer                                // FallbackAnswer
)
