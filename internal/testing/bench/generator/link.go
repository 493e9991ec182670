package generator

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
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

func (h *simulatedHandset) registerAddress(address netip.AddrPort) {
	h.shard.generator.addresses.sites.Store(address, h.plan.Site)
}

// handsetLink is what lies between a handset and its socket. It outlasts restarts of the handset.
type handsetLink struct {
	uplink, downlink *netem.Link
	// access is nil if the workload has no outages, trace, DRX or NAT. Its clock is client.Now.
	access *netem.Access
	// aliases holds the external addresses of a symmetric NAT.
	aliases map[netem.Binding]*eventloop.Port
}

func newHandsetLink(settings *workload.Workload, index int, name string) *handsetLink {
	profile, seed := settings.Network.BuildHandsetProfile(), uint64(settings.Seed)<<32+2*uint64(index)
	link := &handsetLink{downlink: netem.NewLink(profile, seed), uplink: netem.NewLink(profile, seed+1)}
	if access := settings.BuildAccessProfile(); !access.IsZero() {
		link.access = netem.NewAccess(access, workload.DeriveLinkSeed(settings.Seed, name))
		link.aliases = map[netem.Binding]*eventloop.Port{}
		link.access.NAT.OnExpiry = link.closeAlias
	}
	return link
}

func (l *handsetLink) closeAlias(binding netem.Binding) {
	if alias := l.aliases[binding]; alias != nil {
		alias.Close()
		delete(l.aliases, binding)
	}
}

func (l *handsetLink) resetNAT() {
	if l.access != nil {
		l.access.NAT.Reset()
	}
}

// StartLinkSchedules starts the handsets' outages and traces at start, and records them in the history.
func (g *Generator) StartLinkSchedules(start clock.Time) {
	settings, historyStart := g.config.Plan.Workload, g.convertTime(client.Time(start))
	profile := settings.BuildAccessProfile()
	if !profile.Schedule.IsLimited() {
		return
	}
	model := history.NewLinkModel(settings.Network.BuildHandsetProfile(),
		profile, settings.Network.SiteDelay.Duration())
	g.config.History.Add(&history.Record{Type: history.TypeLinkModel, Time: historyStart, Model: model})
	g.callShards(func(s *shard) {
		for _, h := range s.handsets {
			h.link.access.StartSchedule(time.Duration(start))
			g.config.History.Add(&history.Record{
				Type: history.TypeLink, Time: historyStart, Handset: h.plan.Name,
				Site: workload.FormatSiteName(h.plan.Site), Seed: h.link.access.Seed,
			})
		}
	})
}

// roam moves the handset to a new source address.
func (h *simulatedHandset) roam() {
	if h.state == stateOnline && h.udp != nil {
		h.link.resetNAT()
		h.shard.recordFailure(h.udp.parts.Port.Rebind(h.shard.generator.allocateAddress()))
		h.registerAddress(h.udp.Address())
	}
	h.Call(func() { h.instance.NotifyNetworkChange() })
}

// buildPortConfig allocates an address for a binding of the handset's NAT.
func (h *simulatedHandset) buildPortConfig(binding netem.Binding) eventloop.PortConfig {
	generator := h.shard.generator
	impairInbound := func(source netip.AddrPort, size int) netem.Delivery { return h.impairInbound(source, binding, size) }
	return eventloop.PortConfig{
		Address:     generator.allocateAddress(),
		ShareSocket: !generator.config.HostAddress.IsValid(),
		Impairment:  eventloop.Impairment{Inbound: impairInbound, Outbound: h.impairOutbound},
	}
}

func (h *simulatedHandset) impairInbound(source netip.AddrPort, binding netem.Binding, size int) netem.Delivery {
	now := time.Duration(client.Now())
	return h.finishDelivery(h.link.access.Receive(h.link.downlink, now, source, binding, size), source)
}

func (h *simulatedHandset) impairOutbound(destination netip.AddrPort, size int) (netem.Delivery, *eventloop.Port) {
	link := h.link
	delivery, binding := link.access.Send(link.uplink, time.Duration(client.Now()), destination, size)
	if binding != 0 && link.aliases[binding] == nil {
		alias, err := h.udp.parts.Port.OpenAlias(h.buildPortConfig(binding))
		if err != nil {
			h.shard.recordFailure(fmt.Errorf("open a NAT binding of %s: %w", h.plan.Name, err))
			return netem.Delivery{}, nil
		}
		link.aliases[binding] = alias
		h.registerAddress(alias.Address())
	}
	return h.finishDelivery(delivery, destination), link.aliases[binding]
}

// finishDelivery counts a datagram, and adds the delay between the sites of the handset and remote.
func (h *simulatedHandset) finishDelivery(delivery netem.Delivery, remote netip.AddrPort) netem.Delivery {
	h.shard.counters.Datagrams++
	h.traffic.datagramCount++
	siteDelay := h.shard.generator.config.Plan.Workload.Network.SiteDelay
	if siteDelay > 0 && h.shard.findSite(remote) != h.plan.Site {
		return delivery.AddDelay(siteDelay.Duration())
	}
	return delivery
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
