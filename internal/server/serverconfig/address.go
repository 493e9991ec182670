package serverconfig

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"ringtalk/internal/network/httpapi"
)

// ResolveAddress resolves a host:port. It prefers IPv4, and avoids the loopback address to which
// many systems map their own host name.
func ResolveAddress(ctx context.Context, hostPort string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("resolve %s: %w", hostPort, err)
	}
	best := slices.MinFunc(addresses, func(left, right netip.Addr) int {
		return rankAddress(left) - rankAddress(right)
	})
	return netip.ParseAddrPort(net.JoinHostPort(best.Unmap().String(), port))
}

func rankAddress(address netip.Addr) int {
	rank := 0
	if address.IsLoopback() || address.IsLinkLocalUnicast() {
		rank += 2
	}
	if !address.Unmap().Is4() {
		rank++
	}
	return rank
}

// GetListenAddress returns the local address of the UDP socket, given the resolved Address.
// A result without an IP address means all interfaces, for IPv6 too if the host supports it.
func (c Config) GetListenAddress(advertised netip.AddrPort) netip.AddrPort {
	if listen, err := netip.ParseAddrPort(c.Listen); err == nil {
		return listen
	}
	if advertised.Addr().IsLoopback() {
		return advertised
	}
	return netip.AddrPortFrom(netip.Addr{}, advertised.Port())
}

// UsesTLS reports whether the listener itself serves TLS.
func (h HTTP) UsesTLS() bool { return strings.HasPrefix(h.URL, "https://") && !h.Plaintext }

// GetListenAddress returns the local address of the listener, in the form of net.Listen.
func (h HTTP) GetListenAddress() string {
	hostPort := h.getHostPort()
	if httpapi.IsLoopback(hostPort) {
		return cmp.Or(h.Listen, hostPort)
	}
	_, port, _ := net.SplitHostPort(hostPort)
	return cmp.Or(h.Listen, ":"+port)
}

func (h HTTP) getHostPort() string {
	parsed, err := url.Parse(h.URL)
	if err != nil {
		return ""
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
}
