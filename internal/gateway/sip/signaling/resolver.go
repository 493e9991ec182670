package signaling

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"strings"

	"github.com/emiago/sipgo/sip"
)

// maxAddressCount bounds the addresses of one URI that a request tries.
const maxAddressCount = 4

// Resolver is the part of net.Resolver that an Agent uses.
type Resolver interface {
	LookupSRV(ctx context.Context, service, protocol, name string) (string, []*net.SRV, error)
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// findParameter returns a parameter of uri, whose names are case-insensitive.
func findParameter(uri sip.Uri, name string) (value string, isFound bool) {
	for _, parameter := range uri.UriParams {
		if strings.EqualFold(parameter.K, name) {
			return parameter.V, true
		}
	}
	return "", false
}

// resolveURI follows RFC 3263 without NAPTR records. It returns nothing after a failure, and for another transport.
func (a *Agent) resolveURI(ctx context.Context, uri sip.Uri) (flows []flow) {
	transport, _ := findParameter(uri, "transport")
	transport = cmp.Or(strings.ToLower(transport), "udp")
	if uri.Scheme == "sips" || transport != "udp" && transport != "tcp" {
		return nil
	}
	host, _ := findParameter(uri, "maddr")
	host = strings.Trim(cmp.Or(host, uri.Host), "[]")
	port := uint16(cmp.Or(uri.Port, sip.DefaultUdpPort))
	addFlow := func(address netip.Addr, port uint16) {
		if len(flows) < maxAddressCount && !address.IsUnspecified() && !address.IsMulticast() {
			flows = append(flows, flow{remote: netip.AddrPortFrom(address.Unmap(), port), isTCP: transport == "tcp"})
		}
	}
	if address, err := netip.ParseAddr(host); err == nil {
		addFlow(address, port)
		return flows
	}
	var services []*net.SRV
	if uri.Port == 0 {
		_, services, _ = a.Resolver.LookupSRV(ctx, "sip", transport, host)
	}
	if len(services) == 0 {
		services = []*net.SRV{{Target: host, Port: port}}
	}
	network := "ip6"
	if a.advertise.Addr().Is4() {
		network = "ip4"
	}
	for _, service := range services[:min(len(services), maxAddressCount)] {
		addresses, _ := a.Resolver.LookupNetIP(ctx, network, service.Target)
		for _, address := range addresses {
			addFlow(address, service.Port)
		}
	}
	return flows
}
