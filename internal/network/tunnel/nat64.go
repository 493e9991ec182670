package tunnel

import (
	"context"
	"net"
	"net/netip"

	"ringtalk/internal/network/reachability"
	"ringtalk/internal/network/resolver"
)

type dialFunction = func(ctx context.Context, network, address string) (net.Conn, error)

// addNAT64Fallback reaches an IPv4 literal from a network that has only IPv6. For a name, DNS64 does that.
func addNAT64Fallback(dial dialFunction) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		target, _ := netip.ParseAddrPort(address)
		if err == nil || !target.Addr().Is4() || target.Addr().IsLoopback() {
			return connection, err
		}
		prefixes, _ := resolver.Lookup(ctx, reachability.NAT64DiscoveryName)
		for _, discovered := range prefixes {
			if synthesized, isValid := reachability.SynthesizeNAT64Address(discovered, target.Addr()); isValid {
				return dial(ctx, network, netip.AddrPortFrom(synthesized, target.Port()).String())
			}
		}
		return nil, err
	}
}
