package generator

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
)

// addressBook assigns the addresses of one host's handsets. It is safe for concurrent use.
type addressBook struct {
	assignedCount atomic.Uint32
	// sites maps each netip.AddrPort that a handset has used to its site.
	sites sync.Map
}

// allocateAddress returns an address that no handset has used. The loopback addresses start at
// 127.1.0.1, clear of those of servers.
func (g *Generator) allocateAddress() netip.AddrPort {
	if g.config.HostAddress.IsValid() {
		return netip.AddrPortFrom(g.config.HostAddress, 0)
	}
	number := 1<<16 + g.addresses.assignedCount.Add(1)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(number >> 16), byte(number >> 8), byte(number)}), 0)
}

func (h *simulatedHandset) registerAddress() {
	h.shard.generator.addresses.sites.Store(h.instance.Address(), h.plan.Site)
}

// roam moves the handset to a new source address.
func (h *simulatedHandset) roam() {
	if h.state == stateOnline {
		h.shard.recordFailure(h.parts.Port.Rebind(h.shard.generator.allocateAddress()))
		h.instance.Invoke(h.instance.NotifyNetworkChange)
		h.registerAddress()
	}
}

func (h *simulatedHandset) buildPortConfig() eventloop.PortConfig {
	generator := h.shard.generator
	seed := uint64(generator.config.Plan.Workload.Seed)<<32 + 2*uint64(h.index)
	return eventloop.PortConfig{
		Address:     generator.allocateAddress(),
		ShareSocket: !generator.config.HostAddress.IsValid(),
		Impairment: eventloop.Impairment{
			Inbound:  h.buildDirection(seed),
			Outbound: h.buildDirection(seed + 1),
		},
	}
}

// buildDirection returns the impairment of one direction of the handset's link.
func (h *simulatedHandset) buildDirection(seed uint64) func(netip.AddrPort) netem.Delivery {
	shard, site := h.shard, h.plan.Site
	network := shard.generator.config.Plan.Workload.Network
	link, siteDelay := netem.NewLink(network.BuildHandsetProfile(), seed), network.SiteDelay.Duration()
	return func(remote netip.AddrPort) netem.Delivery {
		shard.counters.Datagrams++
		h.traffic.datagramCount++
		delivery := link.Transmit()
		if siteDelay > 0 && shard.findSite(remote) != site {
			delivery.Delays[0] += siteDelay
			delivery.Delays[1] += siteDelay
		}
		return delivery
	}
}

// findSite returns the site of a remote address, or -1.
func (s *shard) findSite(remote netip.AddrPort) int {
	site, isCached := s.siteCache[remote]
	if isCached {
		return site
	}
	if handsetSite, isLocal := s.generator.addresses.sites.Load(remote); isLocal {
		site = handsetSite.(int)
	} else {
		site = s.generator.config.FindSite(remote)
	}
	if site >= 0 {
		s.siteCache[remote] = site
	}
	return site
}
