// Package sessionpool shares a handset's sessions to servers among its groups, and finds a first
// server from the bootstrap addresses.
package sessionpool

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// SilenceLimit exceeds the interval of every refresh that a server answers.
	SilenceLimit = transport.SilenceLimit

	// A server heard within recentContact is a better entry than a nearer one, which may have failed.
	recentContact = 100 * time.Millisecond
	// maxPickTimeout bounds the allowance for a round trip, whose estimate a pause can inflate.
	maxPickTimeout = 300 * time.Millisecond
	// retention is how long an unused session stays open.
	retention = 5 * time.Second
)

// Config connects a Pool to its owner.
type Config struct {
	// Bootstrap may be empty until RefreshBootstrap returns an address.
	Bootstrap []netip.AddrPort
	// RefreshBootstrap, if not nil, returns a replacement for Bootstrap while a dial is unanswered.
	RefreshBootstrap func() []netip.AddrPort
	// OnRediscovered runs when a bootstrap dial reaches a server that already has a session. The
	// dial is closed, so the endpoint's OnEstablished observers do not see it.
	OnRediscovered func(server wire.ID, address netip.AddrPort)
}

type pooledSession struct {
	server      wire.ID
	session     *transport.Session
	userCount   int
	unusedSince clock.Time
	// firstPickedAt is the earliest pick since the server was last heard, and pickedAt the latest.
	firstPickedAt, pickedAt clock.Time
}

// Pool holds at most one session per server. It is not safe for concurrent use.
type Pool struct {
	env      machine.Environment
	endpoint *transport.Endpoint
	config   Config
	entries  []*pooledSession
	// owners also has the sessions that were replaced after a server changed its address.
	owners     map[*transport.Session]*pooledSession
	closeTimer *clock.Timer
	// retainsLatest is the argument of SetLatestRetained.
	retainsLatest bool
	bootstrapState
	formerSearch formerServerSearch
}

// New returns a pool that dials the bootstrap addresses in turn from a random index.
func New(env machine.Environment, endpoint *transport.Endpoint, config Config) *Pool {
	p := &Pool{
		env: env, endpoint: endpoint, owners: map[*transport.Session]*pooledSession{},
		config: config, bootstrapState: bootstrapState{bootstrapIndex: env.Random.IntN(max(len(config.Bootstrap), 1))},
	}
	p.closeTimer = env.Scheduler.NewTimer(p.closeUnused)
	p.bootstrapTimer = env.Scheduler.NewTimer(p.dialBootstrap)
	p.addressPollTimer = env.Scheduler.NewTimer(p.pollBootstrapAddresses)
	p.formerSearch.timer = env.Scheduler.NewTimer(p.dialFormerAddress)
	endpoint.OnEstablished(p.adoptBootstrapSession)
	return p
}

func (p *Pool) findEntry(server wire.ID) *pooledSession {
	for _, entry := range p.entries {
		if entry.server == server {
			return entry
		}
	}
	return nil
}

// GetSession returns the session to server, or nil if the pool has none.
func (p *Pool) GetSession(server wire.ID) *transport.Session {
	if entry := p.findEntry(server); entry != nil {
		return entry.session
	}
	return nil
}

// Acquire returns the session to server, which it dials if required. Each call needs one Release.
func (p *Pool) Acquire(server wire.ID, address netip.AddrPort) *transport.Session {
	entry := p.findEntry(server)
	if entry == nil {
		entry = p.addEntry(server, p.endpoint.Dial(address, server))
	} else {
		p.followAddress(entry, address)
	}
	entry.userCount++
	return entry.session
}

// followAddress replaces the session of entry if it has another address and is silent.
func (p *Pool) followAddress(entry *pooledSession, address netip.AddrPort) {
	if entry.session.RemoteAddress() != address && p.env.Scheduler.Since(entry.session.LastReceived()) > retention {
		entry.session.Close()
		entry.session = p.endpoint.Dial(address, entry.server)
		p.owners[entry.session] = entry
	}
}

func (p *Pool) addEntry(server wire.ID, session *transport.Session) *pooledSession {
	entry := &pooledSession{server: server, session: session}
	p.entries, p.owners[session] = append(p.entries, entry), entry
	return entry
}

// Release cancels one call of Acquire.
func (p *Pool) Release(session *transport.Session) {
	entry := p.owners[session]
	if entry.userCount--; entry.userCount == 0 {
		p.markUnused(entry)
	}
}

// Connect implements subscription.Connector.
func (p *Pool) Connect(server wire.ID, address netip.AddrPort) { p.Acquire(server, address) }

// Disconnect implements subscription.Connector.
func (p *Pool) Disconnect(server wire.ID) { p.Release(p.GetSession(server)) }

func (p *Pool) markUnused(entry *pooledSession) {
	entry.unusedSince = p.env.Scheduler.Now()
	p.closeTimer.ResetIfEarlier(entry.unusedSince.Add(retention))
}

// SetLatestRetained says whether the session that was heard last stays open while it is unused. During an outage its
// server may be the only one that runs. It also stays open while it is live and no other live session is in use.
func (p *Pool) SetLatestRetained(isRetained bool) { p.retainsLatest = isRetained }

func (p *Pool) closeUnused() {
	lastReceived := p.LastReceived()
	hasLiveUser := slices.ContainsFunc(p.entries, func(entry *pooledSession) bool { return entry.userCount > 0 && p.isLive(entry) })
	p.entries = slices.DeleteFunc(p.entries, func(entry *pooledSession) bool {
		if entry.userCount > 0 {
			return false
		}
		if entry.session.LastReceived() == lastReceived && (p.retainsLatest || !hasLiveUser && p.isLive(entry)) {
			p.markUnused(entry)
		}
		if closeAt := entry.unusedSince.Add(retention); p.env.Scheduler.Now() < closeAt {
			p.closeTimer.ResetIfEarlier(closeAt)
			return false
		}
		p.formerSearch.addAddress(entry.session.RemoteAddress())
		entry.session.Close()
		maps.DeleteFunc(p.owners, func(_ *transport.Session, owner *pooledSession) bool { return owner == entry })
		return true
	})
}

// LastReceived returns when any server was last heard, or zero.
func (p *Pool) LastReceived() (latest clock.Time) {
	for _, entry := range p.entries {
		latest = max(latest, entry.session.LastReceived())
	}
	return latest
}

// UsesOtherServer reports whether the session to any server but the given one is acquired. It disregards one
// acquisition of ignored, which may be nil.
func (p *Pool) UsesOtherServer(server wire.ID, ignored *transport.Session) bool {
	return slices.ContainsFunc(p.entries, func(entry *pooledSession) bool {
		return entry.server != server && (entry.userCount > 1 || entry.userCount == 1 && entry != p.owners[ignored])
	})
}

// IsAcceptedAfter reports whether a server that accepts the certificate was heard after instant.
func (p *Pool) IsAcceptedAfter(instant clock.Time) bool {
	return slices.ContainsFunc(p.entries, func(entry *pooledSession) bool {
		return entry.session.IsAccepted() && entry.session.LastReceived() > instant
	})
}

// PickEntry returns a session to the server that is the most likely to answer soon, or nil if none
// has answered recently. After attempt 0, or without such a server, it also dials bootstrap and former addresses.
func (p *Pool) PickEntry(attempt int) *transport.Session {
	return p.PickFurtherEntry(attempt, func(wire.ID) bool { return false })
}

// PickFurtherEntry is PickEntry among the servers for which isInUse is false.
func (p *Pool) PickFurtherEntry(attempt int, isInUse func(server wire.ID) bool) *transport.Session {
	now := p.env.Scheduler.Now()
	candidates := p.listLiveEntries()
	if len(candidates) == 0 || attempt > 0 && !p.isAwaitingBusyServers() {
		p.startBootstrapSeries()
		p.startFormerSearch()
	}
	candidates = slices.DeleteFunc(candidates, func(entry *pooledSession) bool { return isInUse(entry.server) })
	if len(candidates) == 0 {
		return nil
	}
	picked := slices.MinFunc(candidates, func(a, b *pooledSession) int {
		rotation := 0
		if attempt > 0 { // The last pick may have answered with a refusal, from an outdated replica.
			rotation = cmp.Compare(a.pickedAt, b.pickedAt)
		}
		return cmp.Or(cmp.Compare(a.getUnansweredPick(now), b.getUnansweredPick(now)),
			rotation, cmp.Compare(a.estimateCost(now), b.estimateCost(now)))
	})
	if picked.session.LastReceived() > picked.pickedAt {
		picked.firstPickedAt = now
	}
	picked.pickedAt = now
	return picked.session
}

// isAwaitingBusyServers reports whether an overload explains why requests are unanswered. A further server would
// only cost one more handshake.
func (p *Pool) isAwaitingBusyServers() bool {
	isQueued := func(entry *pooledSession) bool { return entry.session.IsHandshakeQueued() }
	delay := p.endpoint.GetRetryDelay()
	return slices.ContainsFunc(p.entries, isQueued) || p.env.Scheduler.Since(p.LastReceived()) < 2*delay
}

// ListLiveSessions returns the sessions among which PickEntry selects.
func (p *Pool) ListLiveSessions() (sessions []*transport.Session) {
	for _, entry := range p.listLiveEntries() {
		sessions = append(sessions, entry.session)
	}
	return sessions
}

func (p *Pool) listLiveEntries() []*pooledSession {
	return slices.DeleteFunc(slices.Clone(p.entries), func(entry *pooledSession) bool { return !p.isLive(entry) })
}

func (p *Pool) isLive(entry *pooledSession) bool {
	return entry.session.IsEstablished() && p.env.Scheduler.Since(entry.session.LastReceived()) < SilenceLimit
}

// getUnansweredPick returns when the session was last picked if an answer is overdue, or else zero.
func (s *pooledSession) getUnansweredPick(now clock.Time) clock.Time {
	if s.session.LastReceived() > s.pickedAt || now.Sub(s.firstPickedAt) <= min(s.session.RoundTripTime(), maxPickTimeout) {
		return 0
	}
	return s.pickedAt
}

// estimateCost prefers a server that was just heard, and then a near one.
func (s *pooledSession) estimateCost(now clock.Time) time.Duration {
	if now.Sub(s.session.LastReceived()) > recentContact {
		return s.session.RoundTripTime() + SilenceLimit
	}
	return s.session.RoundTripTime()
}
