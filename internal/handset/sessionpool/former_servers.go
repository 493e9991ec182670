package sessionpool

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	maxFormerAddressCount = 16
	// formerDialInterval separates the dials of former addresses, and precedes the first.
	formerDialInterval = minDialDuration / maxBootstrapDialCount
	// formerSearchDuration is how long the search continues after the latest PickEntry that needed another server.
	formerSearchDuration = 5 * time.Second
)

// formerServerSearch dials the addresses of closed sessions while no server answers. It has its own dials, so the
// addresses of removed servers do not delay the search among Config.Bootstrap.
type formerServerSearch struct {
	// addresses has the most recently closed one first.
	addresses []netip.AddrPort
	nextIndex int
	dials     []*transport.Session
	// startedAt and endsAt are valid while timer is armed.
	startedAt, endsAt clock.Time
	timer             *clock.Timer
}

func (s *formerServerSearch) addAddress(address netip.AddrPort) {
	others := slices.DeleteFunc(s.addresses, func(other netip.AddrPort) bool { return other == address })
	s.addresses, s.nextIndex = slices.Insert(others[:min(len(others), maxFormerAddressCount-1)], 0, address), 0
}

// closeOldestDials keeps at most maxCount dials.
func (s *formerServerSearch) closeOldestDials(maxCount int) {
	for len(s.dials) > maxCount {
		s.dials[0].Close()
		s.dials = slices.Delete(s.dials, 0, 1)
	}
}

func (p *Pool) startFormerSearch() {
	search, now := &p.formerSearch, p.env.Scheduler.Now()
	search.endsAt = now.Add(formerSearchDuration)
	if !search.timer.IsArmed() && slices.ContainsFunc(search.addresses, p.isUndialed) {
		search.startedAt = now
		search.timer.ResetAfter(formerDialInterval)
	}
}

// isUndialed reports whether no live session, dial or bootstrap search covers address.
func (p *Pool) isUndialed(address netip.AddrPort) bool {
	hasAddress := func(session *transport.Session) bool { return session.RemoteAddress() == address }
	return !slices.Contains(p.config.Bootstrap, address) && !slices.ContainsFunc(p.formerSearch.dials, hasAddress) && !p.hasLiveSession(address)
}

func (p *Pool) dialFormerAddress() {
	search := &p.formerSearch
	if p.LastReceived() > search.startedAt || p.env.Scheduler.Now() >= search.endsAt {
		search.closeOldestDials(0)
		return
	}
	search.timer.ResetAfter(formerDialInterval)
	if slices.ContainsFunc(slices.Concat(p.bootstrapDials, search.dials), (*transport.Session).IsHandshakeQueued) {
		return
	}
	for range search.addresses {
		address := search.addresses[search.nextIndex]
		if search.nextIndex = (search.nextIndex + 1) % len(search.addresses); p.isUndialed(address) {
			search.closeOldestDials(maxBootstrapDialCount - 1)
			search.dials = append(search.dials, p.endpoint.Dial(address, wire.ID{}))
			return
		}
	}
}
