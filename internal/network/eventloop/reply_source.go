package eventloop

import (
	"net"
	"net/netip"
)

// replySources remembers the local address to which each peer sends. A filtering NAT or firewall
// discards a reply from any other, and the kernel would choose the source by the route alone.
type replySources struct {
	// soleAddress is the host's only IPv4 address apart from loopback, if that is so. The kernel then
	// has no choice, so the maps stay empty and the send path does no lookup.
	soleAddress netip.Addr
	// When current is full it replaces previous, which forgets the peers that have been silent since.
	current, previous map[netip.AddrPort]netip.Addr
}

func newReplySources() *replySources {
	return &replySources{soleAddress: findSoleAddress(), current: map[netip.AddrPort]netip.Addr{}}
}

func findSoleAddress() (sole netip.Addr) {
	addresses, _ := net.InterfaceAddrs() // Without the list, every peer is recorded.
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address.String())
		if err != nil || !prefix.Addr().Is4() || prefix.Addr().IsLoopback() {
			continue
		}
		if sole.IsValid() {
			return netip.Addr{}
		}
		sole = prefix.Addr()
	}
	return sole
}

// findSource returns the zero value if the kernel may choose.
func (r *replySources) findSource(peer netip.AddrPort) netip.Addr {
	if local, isKnown := r.current[peer]; isKnown {
		return local
	}
	return r.previous[peer]
}
