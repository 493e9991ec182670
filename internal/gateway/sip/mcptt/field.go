package mcptt

import "encoding/binary"

// FieldID identifies a field of a message.
type FieldID uint8

// The fields that the gateway reads or writes.
const (
	FieldPriority       FieldID = 0  // Priority, spare byte.
	FieldDuration       FieldID = 1  // Seconds.
	FieldRejectCause    FieldID = 2  // Cause, optional text.
	FieldQueueInfo      FieldID = 3  // Position, priority.
	FieldGrantedParty   FieldID = 4  // Text.
	FieldPermission     FieldID = 5  // 1 if the receiver may request the floor.
	FieldSequenceNumber FieldID = 8  // Orders FloorTaken and FloorIdle.
	FieldSource         FieldID = 10 // Role of the sender of a FloorAck.
	FieldMessageType    FieldID = 12 // Acknowledged type, spare byte.
	FieldIndicator      FieldID = 13 // Indicator flags.
)

// The flags of FieldIndicator.
const (
	IndicatorNormal        = 0x8000
	IndicatorEmergency     = 0x1000
	IndicatorImminentPeril = 0x0800
)

// SourceControllingFunction is the FieldSource of a floor control server.
const SourceControllingFunction = 2

// The causes of FloorDeny and FloorRevoke.
const (
	DenyFloorTaken     = 1
	DenyReceiveOnly    = 5
	DenyQueueFull      = 7
	RevokeBurstTooLong = 2
	RevokeNoPermission = 3
	RevokePreempted    = 4
	CauseNoResources   = 6
	CauseOther         = 255
)

// The limits of the position in FieldQueueInfo.
const (
	MaxQueuePosition  = 253
	PositionNotQueued = 254
)

// Field is one type-length-value element of a message.
type Field struct {
	ID    FieldID
	Value []byte
}

// NewField returns a field with the given bytes.
func NewField(id FieldID, value ...byte) Field { return Field{ID: id, Value: value} }

// NewUint16Field returns a field that holds one 16-bit integer.
func NewUint16Field(id FieldID, value uint16) Field {
	return Field{ID: id, Value: binary.BigEndian.AppendUint16(nil, value)}
}

// NewRejectCause returns a FieldRejectCause with an explanatory phrase.
func NewRejectCause(cause uint16, phrase string) Field {
	return Field{ID: FieldRejectCause, Value: append(binary.BigEndian.AppendUint16(nil, cause), phrase...)}
}
