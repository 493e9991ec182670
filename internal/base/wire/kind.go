package wire

// Kind is the type of one message inside a session. Each layer owns a block of values, and
// declares its kinds beside its message formats.
type Kind uint8

// First value of each layer's block of kinds.
const (
	firstTransportKind Kind = 1
	firstOverlayKind   Kind = 32
	firstReplicaKind   Kind = 64
	firstDirectoryKind Kind = 96
	firstFloorKind     Kind = 128
	firstMediaKind     Kind = 160
	firstOperationKind Kind = 192
)

// The kinds of emergency alarms, a part of the floor's block.
const (
	firstProtectedKind Kind = 144
	lastProtectedKind  Kind = 159
)

// IsProtected reports whether every message of this kind travels in a server's protected queue.
func (k Kind) IsProtected() bool { return k >= firstProtectedKind && k <= lastProtectedKind }

// IsControl reports whether a hold or a session depends on messages of this kind, so that they never wait for a server's link.
func (k Kind) IsControl() bool {
	return k >= firstFloorKind && k < firstMediaKind || k == KindTalkAck || k < firstOverlayKind && k != KindFragment
}

// Module identifies one of the state machines that share a range's log. The values are stored.
type Module uint8

// The state machines of a range.
const (
	ModuleDirectory Module = 1
	ModuleFloor     Module = 2
	ModuleLocations Module = 3
	// ModuleImportParts needs ProtocolVersion3.
	ModuleImportParts Module = 4
)
