package bench

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"ringtalk/internal/deployment"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/workload"
)

// topology is a layout with its names resolved.
type topology struct {
	servers        []netip.AddrPort
	serverSites    map[netip.AddrPort]int
	generatorSites map[netip.Addr]int
}

// resolveHost returns a host's address with the port of the reference clock.
func (l Layout) resolveHost(ctx context.Context, name string) (netip.AddrPort, error) {
	return serverconfig.ResolveAddress(ctx, net.JoinHostPort(name, strconv.Itoa(l.BasePort)))
}

// resolveTopology numbers the sites in the order in which servers first names them.
func (l Layout) resolveTopology(
	ctx context.Context, plan *workload.Plan, servers []deployment.ServerSpec,
) (topology, error) {
	resolved := topology{serverSites: map[netip.AddrPort]int{}, generatorSites: map[netip.Addr]int{}}
	var siteNames []string
	for _, server := range servers {
		if !slices.Contains(siteNames, server.Site) {
			siteNames = append(siteNames, server.Site)
		}
		address, err := serverconfig.ResolveAddress(ctx, server.Address)
		if err != nil {
			return topology{}, err
		}
		resolved.servers = append(resolved.servers, address)
		resolved.serverSites[address] = slices.Index(siteNames, server.Site)
	}
	for index, name := range l.GeneratorHosts {
		address, err := l.resolveHost(ctx, name)
		if err != nil {
			return topology{}, err
		}
		resolved.generatorSites[address.Addr()] = findHostSite(index, len(l.GeneratorHosts), plan.Workload.Sites)
	}
	return resolved, nil
}

// findSite returns the site of a server or a handset, or -1.
func (t topology) findSite(address netip.AddrPort) int {
	if site, isServer := t.serverSites[address]; isServer {
		return site
	}
	if site, isHandset := t.generatorSites[address.Addr()]; isHandset {
		return site
	}
	return -1
}
