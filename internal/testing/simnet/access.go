package simnet

import (
	"net/netip"

	"ringtalk/internal/network/netem"
)

// hostPort is the port of every allocated address. Binding n of a host's NAT has hostPort + n.
const hostPort = 7000

// findDestination returns the host that has address, or whose NAT may have it.
func (n *Network) findDestination(address netip.AddrPort) *Host {
	if host := n.hostsByAddress[address]; host != nil {
		return host
	}
	if host := n.hostsByAddress[netip.AddrPortFrom(address.Addr(), hostPort)]; host != nil && host.Access != nil {
		return host
	}
	return nil
}

// passUplink returns the outcome of a datagram of size bytes, and the source that destination sees.
func (h *Host) passUplink(destination netip.AddrPort, size int) (netem.Delivery, netip.AddrPort) {
	delivery, binding := h.Access.Send(h.Uplink, h.shard.now, destination, size)
	return delivery, netip.AddrPortFrom(h.address.Addr(), h.address.Port()+uint16(binding))
}

// passAccess handles a datagram that has reached the host's PacketLimit and NAT.
func (h *Host) passAccess(arrival *event) {
	now := h.shard.now
	wait, isWithinLimit := h.PacketLimit.Transmit(now)
	if isWithinLimit && arrival.destination.Addr() == h.address.Addr() {
		binding := netem.Binding(arrival.destination.Port() - h.address.Port())
		delivery := h.Access.Receive(h.Downlink, now, arrival.source, binding, len(arrival.datagram))
		h.scheduleArrivals(delivery, arrival.source, h.address, arrival.datagram, now+wait)
	}
}
