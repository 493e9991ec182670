package serverconfig

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/network/resolver"
)

// ResolveAddresses returns at least one address for hostPort: all those of the best resolver.Rank, sorted, starting at one
// of this host. So the order does not depend on that of the name server's answer.
func ResolveAddresses(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("the port of %s is not a number up to 65535", hostPort)
	}
	addresses, err := resolver.Lookup(ctx, host)
	if err != nil {
		return nil, fmt.Errorf("resolve %s: %w", hostPort, err)
	}
	addresses = resolver.SelectPreferred(addresses)
	slices.SortFunc(addresses, netip.Addr.Compare)
	if len(addresses) > 1 {
		if index := slices.IndexFunc(addresses, IsLocalAddress); index > 0 {
			addresses = slices.Concat(addresses[index:], addresses[:index])
		}
	}
	return resolver.JoinPort(addresses, uint16(port)), nil
}

// ResolveAddress returns the first result of ResolveAddresses.
func ResolveAddress(ctx context.Context, hostPort string) (netip.AddrPort, error) {
	addresses, err := ResolveAddresses(ctx, hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return addresses[0], nil
}

// IsLocalAddress reports whether address belongs to this host.
func IsLocalAddress(address netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	return err == nil && socket.Close() == nil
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
func (h HTTP) GetListenAddress() string { return selectListenAddress(h.Listen, h.getHostPort()) }

// selectListenAddress returns listen, or its default for the advertised hostPort.
func selectListenAddress(listen, hostPort string) string {
	if httpapi.IsLoopback(hostPort) {
		return cmp.Or(listen, hostPort)
	}
	_, port, _ := net.SplitHostPort(hostPort)
	return cmp.Or(listen, ":"+port)
}

func (h HTTP) getHostPort() string {
	parsed, err := url.Parse(h.URL)
	if err != nil {
		return ""
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
}

// SharesSocketWith reports whether the two servers cannot bind their UDP sockets or their HTTP listeners on one host.
func (c Config) SharesSocketWith(other Config) bool {
	return listenersOverlap(c.formatListenAddress(), other.formatListenAddress()) ||
		listenersOverlap(c.HTTP.GetListenAddress(), other.HTTP.GetListenAddress())
}

// formatListenAddress is GetListenAddress without resolving Address.
func (c Config) formatListenAddress() string { return selectListenAddress(c.Listen, c.Address) }

// listenersOverlap reports whether two addresses have the same port, and are not distinct specific IP addresses.
func listenersOverlap(first, second string) bool {
	firstHost, firstPort, _ := net.SplitHostPort(first)
	secondHost, secondPort, _ := net.SplitHostPort(second)
	firstIP, secondIP := net.ParseIP(firstHost), net.ParseIP(secondHost)
	isSpecific := func(ip net.IP) bool { return ip != nil && !ip.IsUnspecified() }
	return firstPort == secondPort && (!isSpecific(firstIP) || !isSpecific(secondIP) || firstIP.Equal(secondIP))
}
