package overlay

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// detourMessageType is the first byte of a wire.KindOverlayDetour message. The Node-IDs of the source and the target
// follow. A datagram or a part of one follows those, after one byte that numbers the split datagrams.
type detourMessageType uint8

const (
	// detourProbe asks the target to answer through the same intermediary.
	detourProbe detourMessageType = iota
	detourProbeReply
	// directProbe and its reply take no detour.
	directProbe
	directProbeReply
	wholeDatagram
	// A datagram that does not fit one message has two parts. The loss of either loses it.
	firstDatagramPart
	lastDatagramPart
)

const (
	detourHeaderSize = 1 + 2*wire.IDSize
	maxPartSize      = transport.MaxUnfragmentedSize - detourHeaderSize - 1
	// pendingPartCount is by how many split datagrams a part may be reordered.
	pendingPartCount = 8
)

type detourMessage struct {
	messageType    detourMessageType
	source, target wire.ID
	number         uint8
	data           []byte
}

func encodeDetourMessage(messageType detourMessageType, source, target wire.ID, body ...[]byte) []byte {
	return slices.Concat(append([][]byte{{byte(messageType)}, source[:], target[:]}, body...)...)
}

func decodeDetourMessage(payload []byte) (message detourMessage, isValid bool) {
	if len(payload) < detourHeaderSize || len(payload) > transport.MaxUnfragmentedSize {
		return message, false
	}
	message.messageType = detourMessageType(payload[0])
	message.source, message.target = wire.ParseID(payload[1:][:wire.IDSize]), wire.ParseID(payload[1+wire.IDSize:][:wire.IDSize])
	if body := payload[detourHeaderSize:]; len(body) > 1 {
		message.number, message.data = body[0], body[1:]
	}
	return message, message.messageType <= lastDatagramPart && (message.messageType >= wholeDatagram) == (message.data != nil)
}

// detourSplitter converts between the datagrams of one link and messages.
type detourSplitter struct {
	splitCount uint8
	// pendingParts has the received parts whose counterpart is missing, indexed by their number. It may be nil.
	pendingParts []detourMessage
}

func (s *detourSplitter) splitDatagram(source, target wire.ID, datagram []byte) [][]byte {
	if len(datagram) <= maxPartSize {
		return [][]byte{encodeDetourMessage(wholeDatagram, source, target, []byte{0}, datagram)}
	}
	s.splitCount++
	return [][]byte{
		encodeDetourMessage(firstDatagramPart, source, target, []byte{s.splitCount}, datagram[:maxPartSize]),
		encodeDetourMessage(lastDatagramPart, source, target, []byte{s.splitCount}, datagram[maxPartSize:]),
	}
}

// joinParts returns a copy of the datagram that message completes, or nil. Parts that merely share their number
// give a datagram that fails authentication.
func (s *detourSplitter) joinParts(message detourMessage) []byte {
	if message.messageType == wholeDatagram {
		return slices.Clone(message.data)
	}
	if s.pendingParts == nil {
		s.pendingParts = make([]detourMessage, pendingPartCount)
	}
	slot := &s.pendingParts[message.number%pendingPartCount]
	if slot.data == nil || slot.number != message.number || slot.messageType == message.messageType {
		message.data = slices.Clone(message.data)
		*slot = message
		return nil
	}
	first, last := slot.data, message.data
	if *slot = (detourMessage{}); message.messageType == firstDatagramPart {
		first, last = last, first
	}
	return slices.Concat(first, last)
}
