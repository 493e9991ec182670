package mumble

import (
	"encoding/binary"
	"math/bits"
)

// The first byte of a decrypted datagram.
const (
	packetPing = 0x20
	packetOpus = 0x80
)

// encodeVoicePacket returns the packet in which a client sends payload to its channel.
func encodeVoicePacket(sequence uint32, payload []byte) []byte {
	packet := appendVarint([]byte{packetOpus}, sequence)
	return append(appendVarint(packet, uint32(len(payload))), payload...)
}

// parseVoicePacket returns the payload of a voice packet from the server.
func parseVoicePacket(packet []byte) (payload []byte, isValid bool) {
	if len(packet) == 0 || packet[0] != packetOpus {
		return nil, false
	}
	payload = packet[1:]
	var value uint32
	for range 3 { // Session, sequence, payload length.
		if value, payload, isValid = consumeVarint(payload); !isValid {
			return nil, false
		}
	}
	return payload, int(value) == len(payload)
}

// appendVarint appends value in Mumble's encoding, where the leading one bits give the length.
func appendVarint(buffer []byte, value uint32) []byte {
	switch {
	case value < 1<<7:
		return append(buffer, byte(value))
	case value < 1<<14:
		return append(buffer, 0x80|byte(value>>8), byte(value))
	default:
		return binary.BigEndian.AppendUint32(append(buffer, 0xf0), value)
	}
}

// consumeVarint parses an unsigned integer of at most 32 bits.
func consumeVarint(buffer []byte) (value uint32, rest []byte, isValid bool) {
	if len(buffer) == 0 || buffer[0] > 0xf0 {
		return 0, nil, false
	}
	size := 1 + bits.LeadingZeros8(^buffer[0])
	if len(buffer) < size {
		return 0, nil, false
	}
	value = uint32(buffer[0] & (0xff >> size))
	for _, next := range buffer[1:size] {
		value = value<<8 | uint32(next)
	}
	return value, buffer[size:], true
}
