package machine

import "net/netip"

// InProcessPrefix has the addresses under which a server sees the handsets of its own gateway. It is the discard-only
// block of RFC 6666, which no network routes.
var InProcessPrefix = netip.MustParsePrefix("100::/64")

// IsInProcess reports whether the datagrams of peer cross no link, and so say nothing about one.
func IsInProcess(peer netip.AddrPort) bool { return InProcessPrefix.Contains(peer.Addr()) }
