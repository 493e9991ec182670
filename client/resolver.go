package client

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/network/resolver"
)

// These limit the lookups of a handset that reaches no server, for a name that has resolved and one that has not.
const (
	minResolveInterval    = 5 * time.Second
	minUnresolvedInterval = 500 * time.Millisecond
)

// lookupHost is replaced only by tests. A lookup can outlast its handset, so it must not read the variable.
var lookupHost = resolver.Lookup

// serverList has the addresses of Config.Servers. Each name has its own resolver, so that it delays no other.
type serverList struct {
	literals  []netip.AddrPort
	resolvers []*serverResolver
	// onResolved runs on the goroutine of a lookup, when a name first resolves.
	onResolved func()
}

func parseServerList(config Config) (*serverList, error) {
	servers := config.Servers
	if len(servers) == 0 {
		return nil, fmt.Errorf("%w: the list Servers is empty", ErrInvalidConfig)
	}
	list, lookUp := &serverList{}, lookupHost
	for index, server := range servers {
		host, portName, _ := net.SplitHostPort(server)
		port, _ := net.LookupPort("udp", portName)
		if host == "" || port == 0 {
			return nil, fmt.Errorf("%w: server address %q is not of the form host:port", ErrInvalidConfig, server)
		}
		if address, err := netip.ParseAddr(host); err == nil {
			list.literals = append(list.literals, netip.AddrPortFrom(address.Unmap(), uint16(port)))
			continue
		}
		resolve := func() ([]netip.AddrPort, error) {
			addresses, err := lookUp(context.Background(), host)
			if err != nil {
				return nil, err
			}
			// The name may be that of several servers. The locator finds their addresses in the other family.
			return resolver.JoinPort(resolver.SelectPreferred(addresses), uint16(port)), nil
		}
		name := &serverResolver{resolve: resolve, onResolved: func() { list.onResolved() }}
		if config.canTunnelWithoutLookup(server) {
			name.placeholder = getPlaceholder(index)
		}
		list.resolvers = append(list.resolvers, name)
	}
	return list, nil
}

func (l *serverList) refreshAddresses() (addresses []netip.AddrPort) {
	for _, name := range l.resolvers {
		addresses = append(addresses, name.refreshAddresses()...)
	}
	return append(addresses, l.literals...)
}

// serverResolver resolves one name without blocking the event loop.
type serverResolver struct {
	resolve func() ([]netip.AddrPort, error)
	// onResolved may be nil.
	onResolved func()
	// placeholder, if it is valid, is the name's address from a failed first lookup until one succeeds.
	placeholder netip.AddrPort

	mutex        sync.Mutex
	addresses    []netip.AddrPort
	isResolving  bool
	nextLookupAt time.Time
}

// refreshAddresses returns the result of the latest successful lookup, and starts the next if it is due.
func (r *serverResolver) refreshAddresses() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isResolving && !time.Now().Before(r.nextLookupAt) {
		r.isResolving = true
		go r.runLookup()
	}
	return r.addresses
}

func (r *serverResolver) runLookup() {
	addresses, err := r.resolve()
	r.mutex.Lock()
	if err != nil && r.addresses == nil && r.placeholder.IsValid() {
		addresses, err = []netip.AddrPort{r.placeholder}, nil
	}
	isFirst := err == nil && (r.addresses == nil || slices.Contains(r.addresses, r.placeholder))
	if err == nil {
		r.addresses = addresses
	}
	r.isResolving, r.nextLookupAt = false, time.Now().Add(minResolveInterval)
	if r.addresses == nil || slices.Contains(r.addresses, r.placeholder) {
		r.nextLookupAt = time.Now().Add(minUnresolvedInterval)
	}
	r.mutex.Unlock()
	if isFirst && r.onResolved != nil {
		r.onResolved()
	}
}
