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
	// A further bootstrap address is dialed at most once per bootstrapInterval.
	bootstrapInterval     = 250 * time.Millisecond
	maxBootstrapDialCount = 3
	// While a press waits, each of its attempts adds expeditedDialCount dials, until more than a third of the addresses
	// or maxExpeditedDialCount are dialed.
	expeditedDialCount    = 2
	maxExpeditedDialCount = 16
	// bootstrapSeriesLength is how many addresses one PickEntry dials in turn, unless one answers.
	bootstrapSeriesLength = 6
	// minDialDuration gives a busy server time to admit a handshake before it is abandoned.
	minDialDuration = 2 * time.Second
	// A server spends most of a handshake's cost on a dial that is then abandoned. So unless a user waits, a dial is
	// replaced later by the duration of the search so far, up to maxReplacementDelay.
	maxReplacementDelay = 4 * time.Second
	// maxDialDuration applies to the oldest dial, which therefore succeeds even if every handshake is slow.
	maxDialDuration = 30 * time.Second
	// addressPollInterval is how often new bootstrap addresses are looked for while no dial is answered.
	addressPollInterval = time.Second
)

// bootstrapState is the search for any server among Config.Bootstrap.
type bootstrapState struct {
	bootstrapIndex     int
	bootstrapDials     []*transport.Session
	searchStartedAt    clock.Time
	nextBootstrap      clock.Time
	oldestDialEndsAt   clock.Time
	bootstrapTimer     *clock.Timer
	remainingDialCount int
	addressPollTimer   *clock.Timer
}

func (p *Pool) startBootstrapSeries() {
	p.remainingDialCount = bootstrapSeriesLength
	p.dialBootstrap()
}

func (p *Pool) dialBootstrap() {
	now := p.env.Scheduler.Now()
	// During a mass connection, further dials would only multiply the handshakes.
	if now < p.getNextDialTime() || slices.ContainsFunc(p.bootstrapDials, (*transport.Session).IsHandshakeQueued) {
		return
	}
	if p.refreshBootstrapAddresses(); len(p.config.Bootstrap) == 0 {
		p.addressPollTimer.ResetIfEarlier(now.Add(addressPollInterval))
	}
	addresses := p.listUnusedAddresses()
	if !slices.ContainsFunc(addresses, p.lacksBootstrapDial) {
		return
	}
	p.nextBootstrap = now.Add(bootstrapInterval)
	if len(p.bootstrapDials) == 0 {
		p.searchStartedAt = now
	}
	abandonedIndex := 1
	if len(p.bootstrapDials) == 0 || now >= p.oldestDialEndsAt {
		abandonedIndex, p.oldestDialEndsAt = 0, now.Add(maxDialDuration)
	}
	if len(p.bootstrapDials) >= maxBootstrapDialCount {
		p.bootstrapDials[abandonedIndex].Close()
		p.bootstrapDials = slices.Delete(p.bootstrapDials, abandonedIndex, abandonedIndex+1)
		p.nextBootstrap = now.Add(minDialDuration / maxBootstrapDialCount)
	}
	p.dialNextAddress(addresses)
	p.addressPollTimer.ResetIfEarlier(now.Add(addressPollInterval))
	if p.remainingDialCount--; p.remainingDialCount > 0 {
		p.bootstrapTimer.ResetAt(p.getNextDialTime())
	}
}

// getNextDialTime returns when dialBootstrap may dial a further address.
func (p *Pool) getNextDialTime() clock.Time {
	if len(p.bootstrapDials) < maxBootstrapDialCount || p.endpoint.IsUrgent() {
		return p.nextBootstrap
	}
	return p.nextBootstrap.Add(min(p.nextBootstrap.Sub(p.searchStartedAt), maxReplacementDelay))
}

func (p *Pool) dialNextAddress(addresses []netip.AddrPort) {
	stride := computeStride(len(addresses))
	p.bootstrapIndex = (p.bootstrapIndex + stride) % len(addresses)
	if len(p.entries) == 1 && p.entries[0].session.RemoteAddress() == addresses[p.bootstrapIndex] {
		p.bootstrapIndex = (p.bootstrapIndex + stride) % len(addresses) // The caller needs another server.
	}
	// addresses changes as sessions fall silent, so the index can return to an address that is still being dialed.
	for range addresses {
		if !p.lacksBootstrapDial(addresses[p.bootstrapIndex]) {
			p.bootstrapIndex = (p.bootstrapIndex + stride) % len(addresses)
		}
	}
	p.bootstrapDials = append(p.bootstrapDials, p.endpoint.Dial(addresses[p.bootstrapIndex], wire.ID{}))
}

func (p *Pool) lacksBootstrapDial(address netip.AddrPort) bool {
	return !slices.ContainsFunc(p.bootstrapDials, func(dial *transport.Session) bool { return dial.RemoteAddress() == address })
}

// computeStride returns a step that visits every index. It leaves the current site, whether the addresses are
// sorted by site or alternate between three sites.
func computeStride(addressCount int) int {
	const siteCount = 3
	for stride := max(addressCount/siteCount, 1); ; stride++ {
		divisor, rest := addressCount, stride
		for rest != 0 {
			divisor, rest = rest, divisor%rest
		}
		if divisor == 1 && stride%siteCount != 0 {
			return stride
		}
	}
}

// ExpediteBootstrap dials further addresses if the first ones are silent, so that the failure of a site does not
// outlast the timeout of a press. Call it for each attempt of one.
func (p *Pool) ExpediteBootstrap() {
	if len(p.bootstrapDials) < maxBootstrapDialCount || slices.ContainsFunc(p.entries, p.isLive) ||
		slices.ContainsFunc(p.bootstrapDials, (*transport.Session).IsHandshakeQueued) {
		return
	}
	addresses := p.config.Bootstrap
	for range min(expeditedDialCount, min(len(addresses)/3+1, maxExpeditedDialCount)-len(p.bootstrapDials)) {
		p.dialNextAddress(addresses)
	}
}

// RepeatBootstrapDials divides count retransmissions among the dials, unless a server has said that it is busy.
func (p *Pool) RepeatBootstrapDials(count int) {
	if len(p.bootstrapDials) == 0 || slices.ContainsFunc(p.bootstrapDials, (*transport.Session).IsHandshakeQueued) {
		return
	}
	for index := range count {
		p.bootstrapDials[index%len(p.bootstrapDials)].RepeatHandshake()
	}
}

// hasLiveSession reports whether a dial of address would only duplicate a session. That server is probably
// busy, and a handshake costs it as much as 40 datagrams. If it has restarted, the session repeats its own handshake.
func (p *Pool) hasLiveSession(address netip.AddrPort) bool {
	return slices.ContainsFunc(p.entries, func(entry *pooledSession) bool {
		return entry.session.RemoteAddress() == address && p.isLive(entry)
	})
}

// pollBootstrapAddresses dials a new address without waiting for the backoff of PickEntry's caller.
func (p *Pool) pollBootstrapAddresses() {
	if p.refreshBootstrapAddresses() {
		p.nextBootstrap = 0
		p.startBootstrapSeries()
	} else if p.needsNewAddress() {
		p.addressPollTimer.ResetAfter(addressPollInterval)
	}
}

func (p *Pool) needsNewAddress() bool {
	return p.config.RefreshBootstrap != nil && (len(p.bootstrapDials) > 0 || len(p.listUnusedAddresses()) == 0)
}

func (p *Pool) listUnusedAddresses() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(p.config.Bootstrap), p.hasLiveSession)
}

// refreshBootstrapAddresses closes the unanswered dials if there is a new address, and reports whether it did.
func (p *Pool) refreshBootstrapAddresses() bool {
	if !p.needsNewAddress() {
		return false
	}
	latest := p.config.RefreshBootstrap()
	isNew := func(address netip.AddrPort) bool { return !slices.Contains(p.config.Bootstrap, address) }
	if !slices.ContainsFunc(latest, isNew) {
		return false
	}
	for _, dial := range p.bootstrapDials {
		dial.Close()
	}
	p.config.Bootstrap, p.bootstrapDials = latest, nil
	return true
}

// adoptBootstrapSession keeps the first dial of either search that is established, and closes the rest.
func (p *Pool) adoptBootstrapSession(session *transport.Session) {
	if !slices.Contains(p.bootstrapDials, session) && !slices.Contains(p.formerSearch.dials, session) {
		return
	}
	dials, existing := slices.Concat(p.bootstrapDials, p.formerSearch.dials), p.findEntry(session.Peer().ID)
	p.bootstrapDials, p.formerSearch.dials = nil, nil
	p.bootstrapTimer.Stop()
	for _, dial := range dials {
		if dial == session && existing == nil {
			p.markUnused(p.addEntry(session.Peer().ID, session))
		} else {
			dial.Close()
		}
	}
	if existing != nil {
		p.followAddress(existing, session.RemoteAddress())
		p.config.OnRediscovered(existing.server, session.RemoteAddress())
	}
}
