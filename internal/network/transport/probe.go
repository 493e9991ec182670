package transport

// BuildProbe returns a datagram that tests a path to a server without affecting any session. It is a
// data packet for a random index, to which the server answers "unknown session". It has the size of
// an initiation, so a path that passes it can carry a handshake.
func BuildProbe(index uint32) []byte {
	return append(appendPrefix(nil, packetData, index), make([]byte, initiationSize-prefixSize)...)
}

// IsProbeAnswer reports whether datagram answers BuildProbe(index).
func IsProbeAnswer(datagram []byte, index uint32) bool {
	parsedType, parsedIndex, isValid := parsePrefix(datagram)
	return isValid && parsedType == packetUnknownSession && parsedIndex == index
}
