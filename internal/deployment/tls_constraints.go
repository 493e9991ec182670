package deployment

import (
	"crypto/x509"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// Prefix lengths of the network that the HTTPS CA covers around a server's address.
const (
	privateIPv4PrefixLength = 16
	publicIPv4PrefixLength  = 24
	ipv6PrefixLength        = 48
)

// isHostPermitted reports whether the name constraints of authority include host. It is false
// if there are none.
func isHostPermitted(authority *x509.Certificate, host string) bool {
	if address := net.ParseIP(host); address != nil {
		return slices.ContainsFunc(authority.PermittedIPRanges, func(network *net.IPNet) bool {
			return network.Contains(address)
		})
	}
	return slices.ContainsFunc(authority.PermittedDNSDomains, func(domain string) bool {
		return strings.HasSuffix("."+host, "."+domain)
	})
}

// permitServers extends the name constraints of authority to the domain or network of each server,
// which also covers further servers, and reports whether they changed.
func permitServers(authority *x509.Certificate, servers []ServerSpec) (isWidened bool) {
	// Each kind of name needs an entry, because a kind without one is unconstrained.
	hosts := []string{"localhost", "127.0.0.1"}
	for _, server := range servers {
		hosts = append(hosts, server.getHost())
	}
	for _, host := range hosts {
		if isHostPermitted(authority, host) {
			continue
		}
		if address, err := netip.ParseAddr(host); err == nil {
			authority.PermittedIPRanges = append(authority.PermittedIPRanges, selectNetwork(address.Unmap()))
		} else {
			authority.PermittedDNSDomains = append(authority.PermittedDNSDomains, selectDomain(host))
		}
		isWidened = true
	}
	return isWidened
}

// selectDomain returns the parent of host, unless that is a public suffix such as co.uk.
func selectDomain(host string) string {
	if registered, err := publicsuffix.EffectiveTLDPlusOne(host); err != nil || registered == host {
		return host
	}
	_, parent, _ := strings.Cut(host, ".")
	return parent
}

func selectNetwork(address netip.Addr) *net.IPNet {
	length := publicIPv4PrefixLength
	if address.Is6() {
		length = ipv6PrefixLength
	} else if address.IsPrivate() || address.IsLoopback() {
		length = privateIPv4PrefixLength
	}
	mask := net.CIDRMask(length, address.BitLen())
	return &net.IPNet{IP: net.IP(address.AsSlice()).Mask(mask), Mask: mask}
}
