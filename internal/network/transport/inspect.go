package transport

import "ringtalk/internal/base/wire"

// VisitMessages calls visit for each message of a datagram that a machine.CryptographyStub has left
// in plaintext. A fragment has the kind of its message and a nil payload. A handshake has no messages.
func VisitMessages(datagram []byte, visit func(kind wire.Kind, payload []byte)) {
	packetType, _, _ := parsePrefix(datagram)
	if packetType != packetData && packetType != packetDataWithClock {
		return
	}
	records := datagram[dataHeaderSize:][:len(datagram)-minPacketSizes[packetType]]
	for len(records) > 0 {
		kind, payload, rest, _ := parseRecord(records)
		if part, isValid := parseFragment(payload); kind == wire.KindFragment && isValid {
			kind, payload = part.kind, nil
		}
		visit(kind, payload)
		records = rest
	}
}
