package transport

import "net/netip"

// ParseSessionIndex returns the receiver's index of the session that datagram names, if it is a data packet.
func ParseSessionIndex(datagram []byte) (index uint32, isData bool) {
	parsed, index, ok := parsePrefix(datagram)
	return index, ok && (parsed == packetData || parsed == packetDataWithClock)
}

// HasSessionAt reports whether index belongs to a session whose peer has proved that it receives at address.
func (e *Endpoint) HasSessionAt(address netip.AddrPort, index uint32) bool {
	keys := e.keysByIndex[index]
	return keys != nil && keys.session.IsEstablished() && keys.session.address == address
}
