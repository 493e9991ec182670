package server

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

// faultInjector impairs the datagrams to and from other servers, and limits the rate of all datagrams.
// It belongs to the event loop, except for applyPacketLimit.
type faultInjector struct {
	memberByAddress map[netip.AddrPort]*overlay.Member
	site            string
	isolation       admin.Isolation
	directLink      netem.Link
	interSiteLink   netem.Link
	limitMutex      sync.Mutex
	packetLimit     netem.PacketLimit
}

func installFaultInjector(
	port *eventloop.Port, ring *overlay.Overlay, config serverconfig.FaultInjection,
) *faultInjector {
	injector := &faultInjector{
		memberByAddress: map[netip.AddrPort]*overlay.Member{},
		site:            ring.Self().Site,
		interSiteLink:   netem.Link{Profile: netem.Profile{Delay: config.SiteDelay}},
		packetLimit:     netem.PacketLimit{PacketsPerSecond: config.LinkPacketsPerSecond},
	}
	recordMember := func(id wire.ID) {
		member, _ := ring.GetMember(id)
		injector.memberByAddress[member.Address] = &member
	}
	for _, member := range ring.Members() {
		recordMember(member.ID)
	}
	ring.OnMemberChange(recordMember)
	impairment := eventloop.Impairment{
		Inbound: func(source netip.AddrPort, _ int) netem.Delivery {
			return injector.transmit(source, &injector.directLink)
		},
		Outbound: func(peer netip.AddrPort, _ int) (netem.Delivery, *eventloop.Port) {
			return injector.transmit(peer, &injector.interSiteLink), nil
		},
	}
	if config.LinkPacketsPerSecond > 0 {
		impairment.RemoteOutbound = func() netem.Delivery {
			if wait, isWithinLimit := injector.applyPacketLimit(); isWithinLimit {
				return new(netem.Link).Transmit().AddDelay(wait)
			}
			return netem.Delivery{}
		}
	}
	port.SetImpairment(impairment)
	return injector
}

func (f *faultInjector) setIsolation(isolation admin.Isolation) { f.isolation = isolation }

func (f *faultInjector) applyPacketLimit() (wait time.Duration, isWithinLimit bool) {
	if f.packetLimit.PacketsPerSecond <= 0 { // Reading the clock for each datagram would distort other benchmarks.
		return 0, true
	}
	f.limitMutex.Lock()
	defer f.limitMutex.Unlock()
	return f.packetLimit.Transmit(time.Duration(eventloop.Now()))
}

func (f *faultInjector) transmit(peer netip.AddrPort, linkToOtherSite *netem.Link) netem.Delivery {
	wait, isWithinLimit := f.applyPacketLimit()
	switch member := f.memberByAddress[peer]; {
	case !isWithinLimit:
		return netem.Delivery{}
	case member != nil && f.isolation.IsIsolated && !slices.Contains(f.isolation.Reachable, member.Name):
		return netem.Delivery{}
	case member != nil && member.Site != f.site:
		return linkToOtherSite.Transmit().AddDelay(wait)
	default:
		return f.directLink.Transmit().AddDelay(wait)
	}
}
