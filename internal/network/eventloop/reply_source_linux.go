//go:build !portable

package eventloop

import "net/netip"

// maxRepliesPerGeneration bounds a replySources at twice this many peers, or about 25 MB.
const maxRepliesPerGeneration = 1 << 17

func (r *replySources) recordArrival(peer netip.AddrPort, local netip.Addr) {
	if local == r.soleAddress && !r.findSource(peer).IsValid() || r.current[peer] == local {
		return
	}
	if local.Is4() && !local.IsLoopback() && local != r.soleAddress {
		r.soleAddress = netip.Addr{} // The host has gained an address.
	}
	if len(r.current) >= maxRepliesPerGeneration {
		r.current, r.previous = map[netip.AddrPort]netip.Addr{}, r.current
	}
	r.current[peer] = local
}
