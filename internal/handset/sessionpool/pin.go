package sessionpool

import (
	"net/netip"

	"ringtalk/internal/base/wire"
)

// Pin keeps a session to server for as long as the pool exists, in place of the bootstrap addresses.
func (p *Pool) Pin(server wire.ID, address netip.AddrPort) {
	p.config.Bootstrap, p.config.RefreshBootstrap = nil, nil
	p.Acquire(server, address)
}
