// Package mcptt encodes and parses the floor control messages of 3GPP TS 24.380, which travel in
// RTCP application-defined packets named "MCPT".
package mcptt

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pion/rtcp"
)

const (
	applicationName = "MCPT"
	// acknowledgementBit in the RTCP subtype requests a FloorAck.
	acknowledgementBit = 0x10
	// firstLongField is the lowest field ID whose length has 16 bits instead of 8.
	firstLongField = 192
)

// MessageType is the RTCP subtype without the acknowledgement bit.
type MessageType uint8

// The message types of on-network floor control.
const (
	FloorRequest              MessageType = 0
	FloorGranted              MessageType = 1
	FloorTaken                MessageType = 2
	FloorDeny                 MessageType = 3
	FloorRelease              MessageType = 4
	FloorIdle                 MessageType = 5
	FloorRevoke               MessageType = 6
	FloorQueuePositionRequest MessageType = 8
	FloorQueuePositionInfo    MessageType = 9
	FloorAck                  MessageType = 10
)

// Message is one floor control message.
type Message struct {
	Type                    MessageType
	RequiresAcknowledgement bool
	// SSRC identifies the sender.
	SSRC   uint32
	Fields []Field
}

// GetUint16 returns the first two bytes of the field id, or zero if it is absent or shorter.
func (m Message) GetUint16(id FieldID) uint16 {
	for _, field := range m.Fields {
		if field.ID == id && len(field.Value) >= 2 {
			return binary.BigEndian.Uint16(field.Value)
		}
	}
	return 0
}

// Marshal returns the message as an RTCP packet.
func (m Message) Marshal() ([]byte, error) {
	packet := rtcp.ApplicationDefined{SubType: uint8(m.Type), SSRC: m.SSRC, Name: applicationName}
	if m.RequiresAcknowledgement {
		packet.SubType |= acknowledgementBit
	}
	for _, field := range m.Fields {
		packet.Data = append(packet.Data, byte(field.ID))
		if field.ID >= firstLongField {
			packet.Data = append(packet.Data, byte(len(field.Value)>>8))
		} else if len(field.Value) > math.MaxUint8 {
			return nil, fmt.Errorf("field %d has %d bytes, limit %d", field.ID, len(field.Value), math.MaxUint8)
		}
		packet.Data = append(append(packet.Data, byte(len(field.Value))), field.Value...)
		packet.Data = append(packet.Data, make([]byte, computePadding(len(packet.Data)))...)
	}
	return packet.Marshal()
}

// ParseMessages returns the floor control messages in an RTCP datagram, and skips its other
// packets. The field values refer to datagram.
func ParseMessages(datagram []byte) ([]Message, error) {
	packets, err := rtcp.Unmarshal(datagram)
	if err != nil {
		return nil, err
	}
	var messages []Message
	for _, packet := range packets {
		application, isApplication := packet.(*rtcp.ApplicationDefined)
		if !isApplication || application.Name != applicationName {
			continue
		}
		fields, err := parseFields(application.Data)
		if err != nil {
			return nil, err
		}
		messages = append(messages, Message{
			Type:                    MessageType(application.SubType &^ acknowledgementBit),
			RequiresAcknowledgement: application.SubType&acknowledgementBit != 0,
			SSRC:                    application.SSRC,
			Fields:                  fields,
		})
	}
	return messages, nil
}

func parseFields(data []byte) (fields []Field, err error) {
	if computePadding(len(data)) != 0 {
		return nil, fmt.Errorf("fields have %d bytes, expected a multiple of 4", len(data))
	}
	for len(data) > 0 {
		id, start, length := FieldID(data[0]), 2, int(data[1])
		if id >= firstLongField {
			start, length = 3, int(binary.BigEndian.Uint16(data[1:]))
		}
		end := start + length
		if end > len(data) {
			return nil, fmt.Errorf("field %d has length %d, but %d bytes remain", id, length, len(data)-start)
		}
		fields = append(fields, Field{ID: id, Value: data[start:end]})
		data = data[end+computePadding(end):]
	}
	return fields, nil
}

// computePadding returns the number of bytes from size to the next multiple of 4.
func computePadding(size int) int { return -size & 3 }
