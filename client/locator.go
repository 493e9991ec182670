package client

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/network/reachability"
	"ringtalk/internal/network/resolver"
)

// location has other ways to reach the server at a UDP address. Either field may be empty.
type location struct {
	alternatives []netip.AddrPort
	url          string
}

// placeholderPrefix is reserved, so that no server has an address in it.
var placeholderPrefix = netip.MustParsePrefix("240.0.0.0/16")

// getPlaceholder returns the address that stands for the entry of Config.Servers at index while only a tunnel can reach it.
func getPlaceholder(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{240, 0, byte(index >> 8), byte(index)}), 1)
}

// placeholderFilter keeps the datagrams for a placeholder off the network.
type placeholderFilter struct{ machine.Sender }

// SendDatagram implements machine.Sender.
func (f placeholderFilter) SendDatagram(address netip.AddrPort, datagram []byte) {
	if address.Port() != 1 || !placeholderPrefix.Contains(address.Addr()) {
		f.Sender.SendDatagram(address, datagram)
	}
}

// canTunnelWithoutLookup reports whether a tunnel may reach server although its name does not resolve.
func (c Config) canTunnelWithoutLookup(server string) bool {
	if c.DisableFallback || c.ServerURLs[server] != "" {
		return !c.DisableFallback
	}
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: server}}) // An error gives none.
	return proxy != nil
}

// serverLocator finds locations by name lookups. Each runs on its own goroutine and reports by itself,
// so that a name that does not resolve delays no other.
type serverLocator struct {
	ctx        context.Context
	servers    []string
	serverURLs map[string]string
	report     func(netip.AddrPort, location)
	lookUp     func(context.Context, string) ([]netip.Addr, error)
	// isResolving has the entries of servers for which resolvePlaceholder runs.
	isResolving []atomic.Bool
}

func newServerLocator(ctx context.Context, config Config, report func(netip.AddrPort, location)) *serverLocator {
	return &serverLocator{
		ctx, slices.Clone(config.Servers), maps.Clone(config.ServerURLs), report, lookupHost, make([]atomic.Bool, len(config.Servers)),
	}
}

// locateAddress reports the entries of Config.Servers that resolve to address, and its NAT64 addresses.
func (l *serverLocator) locateAddress(address netip.AddrPort) {
	for index, server := range l.servers {
		if address == getPlaceholder(index) {
			go l.report(address, location{url: cmp.Or(l.serverURLs[server], httpapi.GetDefaultURL(server))})
			if !l.isResolving[index].Swap(true) {
				go l.resolvePlaceholder(index)
			}
			return
		}
	}
	for _, server := range l.servers {
		go func() {
			host, portName, _ := net.SplitHostPort(server)
			if port, _ := net.LookupPort("udp", portName); port != int(address.Port()) {
				return
			}
			if resolved := l.resolveHost(host, address.Port()); slices.Contains(resolved, address) {
				l.report(address, location{resolved, cmp.Or(l.serverURLs[server], httpapi.GetDefaultURL(server))})
			}
		}()
	}
	if address.Addr().Is4() && !address.Addr().IsLoopback() {
		go l.locateNAT64Addresses(address)
	}
}

// resolvePlaceholder repeats the lookup of the server at index until it succeeds, so that its session can leave the tunnel.
// Nothing else does while the tunnel answers.
func (l *serverLocator) resolvePlaceholder(index int) {
	defer l.isResolving[index].Store(false)
	host, portName, _ := net.SplitHostPort(l.servers[index])
	port, _ := net.LookupPort("udp", portName)
	for clock.Sleep(l.ctx, minResolveInterval) {
		if addresses, err := l.lookUp(l.ctx, host); err == nil {
			l.report(getPlaceholder(index), location{alternatives: resolver.JoinPort(addresses, uint16(port))})
			return
		}
	}
}

func (l *serverLocator) locateNAT64Addresses(address netip.AddrPort) {
	var found location
	for _, discovered := range l.resolveHost(reachability.NAT64DiscoveryName, address.Port()) {
		if synthesized, isValid := reachability.SynthesizeNAT64Address(discovered.Addr(), address.Addr()); isValid {
			found.alternatives = append(found.alternatives, netip.AddrPortFrom(synthesized, address.Port()))
		}
	}
	l.report(address, found)
}

// locateURL reports the addresses of the host in serverURL, which belongs to the server at address.
func (l *serverLocator) locateURL(address netip.AddrPort, serverURL string) {
	if parsed, err := url.Parse(serverURL); err == nil {
		go func() { l.report(address, location{alternatives: l.resolveHost(parsed.Hostname(), address.Port())}) }()
	}
}

// resolveHost returns nil after an error, because the selector repeats its request.
func (l *serverLocator) resolveHost(host string, port uint16) []netip.AddrPort {
	addresses, _ := resolver.Lookup(l.ctx, host)
	return resolver.JoinPort(addresses, port)
}
