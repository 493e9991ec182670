// Package resolver resolves host names, and connects to them, while name servers are slow or failing.
//
// It sets no timeout of its own. The system's resolver waits 5 s by default before it asks the second name server, and
// again for each search domain, so any shorter limit would fail lookups that work for every other program.
package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// staleResultDelay is how long a lookup may take before the previous result is returned instead, as in RFC 8767.
	staleResultDelay = 500 * time.Millisecond
	// maxCachedHostCount bounds the previous results. A host beyond it is still resolved.
	maxCachedHostCount = 4096
)

// retryDelays separate the attempts after a temporary failure, such as SERVFAIL from a name server that is restarting.
var retryDelays = []time.Duration{250 * time.Millisecond, time.Second}

var systemCache = &cache{lookupHost: func(host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
}}

// Lookup returns at least one address of host, which may be an IP address. If the name servers are slow or fail, it
// returns those of the previous lookup, if there was one. The caller must not modify the result.
func Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	return systemCache.lookup(ctx, host)
}

// IsNotFound reports whether err says that a name has no address, rather than that the name servers have failed.
func IsNotFound(err error) bool {
	dnsErr, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && dnsErr.IsNotFound
}

// SelectPreferred returns the addresses that have the lowest Rank, in their order.
func SelectPreferred(addresses []netip.Addr) []netip.Addr {
	best := slices.MinFunc(addresses, func(left, right netip.Addr) int { return Rank(left) - Rank(right) })
	return slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool { return Rank(address) > Rank(best) })
}

// JoinPort returns each of addresses with port.
func JoinPort(addresses []netip.Addr, port uint16) (joined []netip.AddrPort) {
	for _, address := range addresses {
		joined = append(joined, netip.AddrPortFrom(address, port))
	}
	return joined
}

// Rank is lower for IPv4 than for IPv6, and highest for an address that other hosts cannot use. Many systems map their
// own host name to a loopback address.
func Rank(address netip.Addr) (rank int) {
	if address.IsLoopback() || address.IsLinkLocalUnicast() {
		rank += 2
	}
	if !address.Is4() {
		rank++
	}
	return rank
}

// cache has the latest successful result for each host.
type cache struct {
	lookupHost func(host string) ([]netip.Addr, error)

	mutex     sync.Mutex
	addresses map[string][]netip.Addr
}

func (c *cache) lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address.Unmap()}, nil
	}
	c.mutex.Lock()
	previous := c.addresses[host]
	c.mutex.Unlock()
	var staleResultDue <-chan time.Time
	if previous != nil {
		staleResultDue = time.After(staleResultDelay)
	}
	var addresses []netip.Addr
	finished := make(chan error, 1)
	// The lookup continues after this call has returned, so that the next call gets its result.
	go func() {
		var err error
		addresses, err = c.lookupWithRetries(ctx, host)
		c.storeResult(host, addresses, err)
		finished <- err
	}()
	select {
	case err := <-finished:
		if err == nil || previous == nil || IsNotFound(err) {
			return addresses, err
		}
	case <-staleResultDue:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return previous, nil
}

// lookupWithRetries repeats no timeout, because the system's resolver has already repeated the query.
func (c *cache) lookupWithRetries(ctx context.Context, host string) ([]netip.Addr, error) {
	addresses, err := c.lookupHost(host)
	for _, delay := range retryDelays {
		dnsErr, isDNSError := errors.AsType[*net.DNSError](err)
		if !isDNSError || !dnsErr.IsTemporary || dnsErr.IsTimeout || !clock.Sleep(ctx, delay) {
			break
		}
		addresses, err = c.lookupHost(host)
	}
	for index, address := range addresses {
		addresses[index] = address.Unmap()
	}
	return addresses, err
}

func (c *cache) storeResult(host string, addresses []netip.Addr, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case IsNotFound(err):
		delete(c.addresses, host)
	case err != nil:
	case c.addresses == nil:
		c.addresses = map[string][]netip.Addr{host: addresses}
	case len(c.addresses) < maxCachedHostCount || c.addresses[host] != nil:
		c.addresses[host] = addresses
	}
}
