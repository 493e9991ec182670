package pagelink

import (
	"encoding/binary"
	"errors"
)

// A datagram is a header and consecutive messages. The header has the flags (1 byte), sentAt (2), echo (2), nextDelay (1),
// and the varints receivedCount and firstIndex. A message has a varint of twice its length, plus 1 if it is binary.
const (
	// MaxDatagramSize leaves room for the header and the tag of SRTP in 1,200 bytes.
	MaxDatagramSize = 1170
	fixedHeaderSize = 6
	// maxMessageBytes is the room for encoded messages. Each varint of the header takes at most 8 bytes.
	maxMessageBytes = MaxDatagramSize - fixedHeaderSize - 2*8
	// maxIndex is the highest integer that JavaScript represents exactly.
	maxIndex = 1<<53 - 1
)

// The flags in the first byte of a datagram.
const (
	flagNeedsAck = 1 << iota
	flagHasEcho
	// flagIsUrgent marks audio and repairs.
	flagIsUrgent
	// flagIsOverdue says that the message at receivedCount should have arrived.
	flagIsOverdue
)

var errMalformedDatagram = errors.New("malformed datagram")

// Message is one WebSocket message. The binary ones are audio.
type Message struct {
	IsBinary bool
	Content  []byte
}

type header struct {
	flags byte
	// sentAt has the low bits of the sender's clock. echo is the peer's sentAt plus the time since its arrival.
	sentAt, echo uint16
	// nextDelay is the time in milliseconds within which further messages follow, or zero if that is unknown.
	nextDelay uint8
	// receivedCount acknowledges the peer's messages below that index.
	receivedCount, firstIndex int64
}

func (h header) appendTo(datagram []byte) []byte {
	datagram = binary.BigEndian.AppendUint16(append(datagram, h.flags), h.sentAt)
	datagram = append(binary.BigEndian.AppendUint16(datagram, h.echo), h.nextDelay)
	return binary.AppendUvarint(binary.AppendUvarint(datagram, uint64(h.receivedCount)), uint64(h.firstIndex))
}

// parseHeader also checks the encoded messages, which it returns.
func parseHeader(datagram []byte) (h header, messages []byte, err error) {
	if len(datagram) < fixedHeaderSize {
		return header{}, nil, errMalformedDatagram
	}
	h.flags, h.sentAt, h.echo = datagram[0], binary.BigEndian.Uint16(datagram[1:]), binary.BigEndian.Uint16(datagram[3:])
	h.nextDelay = datagram[5]
	if h.receivedCount, messages, err = parseInteger(datagram[fixedHeaderSize:]); err == nil {
		h.firstIndex, messages, err = parseInteger(messages)
	}
	for remainder := messages; len(remainder) > 0 && err == nil; {
		_, remainder, err = parseMessage(remainder)
	}
	return h, messages, err
}

func parseInteger(encoded []byte) (value int64, remainder []byte, err error) {
	parsed, size := binary.Uvarint(encoded)
	if size <= 0 || parsed > maxIndex {
		return 0, nil, errMalformedDatagram
	}
	return int64(parsed), encoded[size:], nil
}

func appendMessage(encoded []byte, message Message) []byte {
	prefix := 2 * uint64(len(message.Content))
	if message.IsBinary {
		prefix++
	}
	return append(binary.AppendUvarint(encoded, prefix), message.Content...)
}

// parseMessage returns a message whose content aliases encoded.
func parseMessage(encoded []byte) (message Message, remainder []byte, err error) {
	prefix, remainder, err := parseInteger(encoded)
	if err != nil || prefix/2 > int64(len(remainder)) {
		return Message{}, nil, errMalformedDatagram
	}
	return Message{prefix%2 == 1, remainder[:prefix/2]}, remainder[prefix/2:], nil
}
