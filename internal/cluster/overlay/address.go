package overlay

import (
	"net/netip"
	"slices"

	"ringtalk/internal/network/transport"
)

// SetAddress replaces Config.Address, and announces it.
func (o *Overlay) SetAddress(address netip.AddrPort) {
	member := o.self.Member
	member.Address = address
	o.announceSelf(member)
	o.queueNotification(o.self.ID)
}

// SetBootstrap replaces Config.Bootstrap. The sessions to the addresses that remain stay open.
func (o *Overlay) SetBootstrap(addresses []netip.AddrPort) {
	isOwn := func(address netip.AddrPort) bool { return address == o.self.Address }
	addresses = slices.DeleteFunc(slices.Clone(addresses), isOwn)
	sessions := make([]*transport.Session, len(addresses))
	for previousIndex, session := range o.bootstrapSessions {
		if index := slices.Index(addresses, o.config.Bootstrap[previousIndex]); index >= 0 {
			sessions[index] = session
		} else if session != nil {
			session.Close()
		}
	}
	o.config.Bootstrap, o.bootstrapSessions = addresses, sessions
}
