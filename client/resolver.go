package client

import (
	"net/netip"
	"sync"
	"time"
)

// minResolveInterval limits the name lookups of a handset that reaches no server.
const minResolveInterval = 5 * time.Second

// serverResolver resolves Config.Servers again without blocking the event loop.
type serverResolver struct {
	resolve func() ([]netip.AddrPort, error)

	mutex       sync.Mutex
	addresses   []netip.AddrPort
	isResolving bool
	resolvedAt  time.Time
}

// refreshAddresses returns the result of the latest successful lookup, and starts the next if it is due.
func (r *serverResolver) refreshAddresses() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isResolving && time.Since(r.resolvedAt) >= minResolveInterval {
		r.isResolving = true
		go r.runLookup()
	}
	return r.addresses
}

func (r *serverResolver) runLookup() {
	addresses, err := r.resolve()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isResolving, r.resolvedAt = false, time.Now()
	if err == nil {
		r.addresses = addresses
	}
}
