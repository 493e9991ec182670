package server

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

// faultInjector impairs the datagrams to and from other servers, and limits the rate of all datagrams.
// It belongs to the event loop.
type faultInjector struct {
	memberByAddress map[netip.AddrPort]*overlay.Member
	site            string
	isolation       admin.Isolation
	directLink      netem.Link
	interSiteLink   netem.Link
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
	port.SetImpairment(eventloop.Impairment{
		Inbound: func(source netip.AddrPort, _ int) netem.Delivery {
			return injector.transmit(source, &injector.directLink)
		},
		Outbound: func(peer netip.AddrPort, _ int) (netem.Delivery, *eventloop.Port) {
			return injector.transmit(peer, &injector.interSiteLink), nil
		},
	})
	return injector
}

func (f *faultInjector) setIsolation(isolation admin.Isolation) { f.isolation = isolation }

func (f *faultInjector) transmit(peer netip.AddrPort, linkToOtherSite *netem.Link) netem.Delivery {
	wait, isWithinLimit := time.Duration(0), true
	if f.packetLimit.PacketsPerSecond > 0 { // Reading the clock for each datagram would distort other benchmarks.
		wait, isWithinLimit = f.packetLimit.Transmit(time.Duration(eventloop.Now()))
	}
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
