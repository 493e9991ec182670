package reachability

import "net/netip"

// NAT64DiscoveryName has only the IPv4 addresses 192.0.0.170 and 192.0.0.171. Its IPv6 addresses
// therefore come from a DNS64 resolver, and reveal the network's NAT64 prefixes (RFC 7050).
const NAT64DiscoveryName = "ipv4only.arpa."

// embeddingOffsets gives the positions of the four IPv4 bytes after a prefix of 96, 64, 56, 48, 40
// and 32 bits. Byte 8 is reserved (RFC 6052, section 2.2).
var embeddingOffsets = [...][4]int{
	{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7},
}

// SynthesizeNAT64Address returns the IPv6 address that reaches target, an IPv4 address, given one
// address of NAT64DiscoveryName.
func SynthesizeNAT64Address(discovered, target netip.Addr) (synthesized netip.Addr, isValid bool) {
	if !discovered.Is6() || discovered.Is4In6() {
		return netip.Addr{}, false
	}
	address := discovered.As16()
	for _, offsets := range embeddingOffsets {
		embedded := [4]byte{address[offsets[0]], address[offsets[1]], address[offsets[2]], address[offsets[3]]}
		if embedded == [4]byte{192, 0, 0, 170} || embedded == [4]byte{192, 0, 0, 171} {
			for index, value := range target.As4() {
				address[offsets[index]] = value
			}
			return netip.AddrFrom16(address), true
		}
	}
	return netip.Addr{}, false
}
