package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/resolver"
	"ringtalk/internal/server/datadirectory"
	"ringtalk/internal/server/serverconfig"
)

const (
	// optionalLookupTimeout is how long a start waits for a name whose address it has stored.
	optionalLookupTimeout = time.Second
	lookupRetryInterval   = time.Second
	// addressRefreshInterval bounds how long a server uses an address after the name servers have changed it.
	addressRefreshInterval = 10 * time.Second
	founderLookupLimit     = 128
	maxNamedAddressCount   = 4
)

// resolveAddresses sets the addresses of config, whose Members correspond to stored. A server that has stored its table
// starts without the name servers. Any other waits while they fail, and fails if a name that it needs does not exist.
func (s *server) resolveAddresses(ctx context.Context, config *overlay.Config, stored []datadirectory.Member) error {
	isOwn := func(member datadirectory.Member) bool { return member.Name == s.keys.credentials.Name }
	others := slices.DeleteFunc(slices.Clone(stored), isOwn)
	s.bootstrapNames = slices.Concat(s.config.Bootstrap, listNamedAddresses(others))
	// Without a member or a bootstrap address, the server would form a ring of its own.
	needsBootstrap := len(stored) <= 1 && len(s.config.Bootstrap) > 0
	var group errgroup.Group
	group.SetLimit(founderLookupLimit)
	group.Go(func() (err error) {
		config.Address, err = s.resolveOwnAddress(ctx, stored)
		return err
	})
	if !needsBootstrap {
		group.Go(func() error {
			limited, cancel := context.WithTimeout(ctx, optionalLookupTimeout)
			defer cancel()
			config.Bootstrap, _ = resolveAll(limited, s.bootstrapNames) // refreshAddresses repeats it.
			return nil
		})
	}
	for index, member := range stored {
		// Only a founder that has never answered is stored by name. Gossip supplies its address if the lookup fails.
		group.Go(func() (err error) {
			config.Members[index].Address, err = serverconfig.ResolveAddress(ctx, member.Address)
			if err != nil && member.Address != "" {
				s.logger.Warn("the address of another server does not resolve", "error", err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || !needsBootstrap {
		return err
	}
	return s.retryLookup(ctx, func() (err error) {
		config.Bootstrap, err = resolveAll(ctx, s.config.Bootstrap)
		if slices.ContainsFunc(config.Bootstrap, func(other netip.AddrPort) bool { return other != config.Address }) {
			return nil
		}
		return err
	})
}

// resolveOwnAddress falls back to the stored address only if this host has it, since the disk may have been moved.
func (s *server) resolveOwnAddress(
	ctx context.Context, stored []datadirectory.Member,
) (address netip.AddrPort, _ error) {
	for _, member := range stored {
		previous, err := netip.ParseAddrPort(member.Address)
		isOwn := err == nil && member.Name == s.keys.credentials.Name
		if !isOwn || !strings.HasSuffix(s.config.Address, fmt.Sprint(":", previous.Port())) ||
			!serverconfig.IsLocalAddress(previous.Addr()) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, optionalLookupTimeout)
		address, err = serverconfig.ResolveAddress(limited, s.config.Address)
		if cancel(); err != nil {
			s.logger.Warn("using the stored address of this server", "address", previous, "error", err)
			return previous, nil
		}
		return address, nil
	}
	err := s.retryLookup(ctx, func() (err error) {
		address, err = serverconfig.ResolveAddress(ctx, s.config.Address)
		return err
	})
	return address, err
}

// retryLookup repeats lookup until it succeeds, finds that a name does not exist, or ctx ends.
func (s *server) retryLookup(ctx context.Context, lookup func() error) error {
	for {
		err := lookup()
		if _, isDNSError := errors.AsType[*net.DNSError](err); !isDNSError || resolver.IsNotFound(err) {
			return err
		}
		s.logger.Warn("waiting for the name servers", "error", err)
		if !clock.Sleep(ctx, lookupRetryInterval) {
			return err
		}
	}
}

// resolveAll returns the sorted addresses of those of hostPorts that resolve, and the errors of the others.
func resolveAll(ctx context.Context, hostPorts []string) ([]netip.AddrPort, error) {
	results, failures := make([][]netip.AddrPort, len(hostPorts)), make([]error, len(hostPorts))
	var group sync.WaitGroup
	for index, hostPort := range hostPorts {
		group.Go(func() { results[index], failures[index] = serverconfig.ResolveAddresses(ctx, hostPort) })
	}
	group.Wait()
	addresses := slices.Concat(results...)
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses), errors.Join(failures...)
}

// refreshAddresses follows changes of the names of this server and of its bootstrap servers, until ctx ends.
func (s *server) refreshAddresses(ctx context.Context, current netip.AddrPort) {
	for {
		if bootstrap, _ := resolveAll(ctx, s.bootstrapNames); len(bootstrap) > 0 {
			_ = s.port.Post(func() { s.node.Overlay.SetBootstrap(bootstrap) }) // It fails only at shutdown.
		}
		resolved, err := serverconfig.ResolveAddresses(ctx, s.config.Address)
		if err == nil && s.shouldReplaceAddress(current, resolved) {
			s.logger.Info("the address of this server has changed", "previous", current, "address", resolved[0])
			current = resolved[0]
			_ = s.port.Post(func() { s.node.Overlay.SetAddress(resolved[0]) })
		}
		if !clock.Sleep(ctx, addressRefreshInterval) {
			return
		}
	}
}

// shouldReplaceAddress keeps a wrong or partial answer from taking a working server off the network.
func (s *server) shouldReplaceAddress(current netip.AddrPort, resolved []netip.AddrPort) bool {
	candidate := resolved[0]
	return !slices.Contains(resolved, current) &&
		resolver.Rank(candidate.Addr()) <= resolver.Rank(current.Addr()) &&
		s.config.GetListenAddress(candidate) == s.config.GetListenAddress(current) &&
		(serverconfig.IsLocalAddress(candidate.Addr()) || !serverconfig.IsLocalAddress(current.Addr()))
}

// listNamedAddresses returns further bootstrap addresses: the UDP ports of the first members, at the host names
// of their URLs. They find a ring whose addresses have all changed after its bootstrap servers have left.
func listNamedAddresses(members []datadirectory.Member) (addresses []string) {
	for _, member := range members {
		parsed, urlErr := url.Parse(member.URL)
		_, port, addressErr := net.SplitHostPort(member.Address)
		if urlErr != nil || addressErr != nil || member.State == overlay.StateLeft || member.IsFailed {
			continue
		}
		if host := parsed.Hostname(); host != "" && net.ParseIP(host) == nil && len(addresses) < maxNamedAddressCount {
			addresses = append(addresses, net.JoinHostPort(host, port))
		}
	}
	return addresses
}
