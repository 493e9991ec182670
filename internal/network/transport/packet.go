package transport

import (
	"encoding/binary"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// packetType is the first byte of a datagram. A 32-bit index follows it in every type.
type packetType uint8

const (
	packetInitiation packetType = machine.InitiationType + iota
	packetResponse
	packetConfirmation
	packetData
	packetDataWithClock
	packetUnknownSession
	packetCookie
	packetRefusal
	// packetOpening has no effect on its receiver. See Endpoint.OpenPath.
	packetOpening
)

// senderSearching is at machine.SenderOffset of a handset's initiation while dialer.isSearching.
const senderSearching = machine.SenderServer + 1

// Field sizes and offsets, in bytes. All integers are big-endian.
const (
	indexSize      = 4
	prefixSize     = 1 + indexSize
	counterSize    = 4
	timeSize       = 8
	instanceIDSize = 8
	authTagSize    = machine.AuthTagSize
	cookieSize     = 16
	publicKeySize  = 32
	dialSecretSize = 32

	dataHeaderSize      = prefixSize + counterSize
	clockRecordSize     = 3 * timeSize
	maxRecordHeaderSize = 3
	// maxUnsealedSize leaves capacity for a clock record in every datagram.
	maxUnsealedSize = machine.MaxDatagramSize - clockRecordSize - authTagSize

	versionOffset   = prefixSize
	overlayOffset   = versionOffset + 1
	cookieOffset    = overlayOffset + wire.IDSize
	ephemeralOffset = cookieOffset + cookieSize
	// urgencyOffset is the first byte of the padding. It is urgencyHigh if a user or a range waits for the handshake,
	// and otherwise machine.UrgencyNone.
	urgencyOffset = ephemeralOffset + publicKeySize
	urgencyHigh   = 1

	responseFieldsSize     = indexSize + instanceIDSize + timeSize
	confirmationFieldsSize = dialSecretSize + counterSize + timeSize
	encryptedStaticSize    = publicKeySize + authTagSize
	minResponseSize        = prefixSize + publicKeySize + encryptedStaticSize + responseFieldsSize + authTagSize
	// initiationSize is padded to the largest response, so a forged source address amplifies nothing.
	initiationSize = minResponseSize + identity.MaxCertificateSize
)

// This compiles only if drivers look for the urgency at urgencyOffset.
var _ [urgencyOffset]byte = [machine.UrgencyOffset]byte{}

// MaxUnfragmentedSize is the largest payload that travels in a single datagram, in bytes.
const MaxUnfragmentedSize = maxUnsealedSize - dataHeaderSize - stampRecordSize - maxRecordHeaderSize

var minPacketSizes = [...]int{
	packetInitiation:     initiationSize,
	packetResponse:       minResponseSize,
	packetConfirmation:   prefixSize + encryptedStaticSize + confirmationFieldsSize + authTagSize,
	packetData:           dataHeaderSize + authTagSize,
	packetDataWithClock:  dataHeaderSize + clockRecordSize + authTagSize,
	packetUnknownSession: prefixSize,
	packetCookie:         prefixSize + cookieSize,
	packetRefusal:        cookieOffset,
	packetOpening:        prefixSize,
}

func appendPrefix(buffer []byte, packetType packetType, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(packetType)), index)
}

// parsePrefix fails unless the type is known and datagram contains all fixed fields of that type.
func parsePrefix(datagram []byte) (_ packetType, index uint32, ok bool) {
	if len(datagram) == 0 {
		return 0, 0, false
	}
	parsed := parsePacketType(datagram)
	if parsed == 0 || int(parsed) >= len(minPacketSizes) || len(datagram) < minPacketSizes[parsed] {
		return 0, 0, false
	}
	return parsed, binary.BigEndian.Uint32(datagram[1:]), true
}

// parsePacketType removes the queue flags from a data packet's type. A flag makes any
// other type invalid.
func parsePacketType(datagram []byte) packetType {
	masked := packetType(datagram[0] &^ machine.QueueFlags)
	if masked == packetData || masked == packetDataWithClock {
		return masked
	}
	return packetType(datagram[0])
}

// buildVersionedHeader returns the start of an initiation or a refusal. Its layout is the same in
// every protocol version.
func buildVersionedHeader(packetType packetType, index uint32, overlayID wire.ID) []byte {
	return append(append(appendPrefix(nil, packetType, index), wire.HandshakeVersion), overlayID[:]...)
}

func appendRecord(buffer []byte, kind wire.Kind, payload []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, byte(kind)), uint64(len(payload))), payload...)
}

// parseRecord splits the first message from records, which must not be empty.
func parseRecord(records []byte) (kind wire.Kind, payload, rest []byte, ok bool) {
	length, lengthSize := binary.Uvarint(records[1:])
	if lengthSize <= 0 || length > uint64(len(records)-1-lengthSize) {
		return 0, nil, nil, false
	}
	body := records[1+lengthSize:]
	return wire.Kind(records[0]), body[:length:length], body[length:], true
}
