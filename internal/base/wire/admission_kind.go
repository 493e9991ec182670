package wire

// Admission control messages, a part of the floor's block.
const (
	KindLoadReport      = firstFloorKind + 12 + iota // LoadReport
	KindLoadReservation                              // LoadReservation
	KindTrainMarker                                  // One byte
	KindTrainEcho                                    // The same byte
)
