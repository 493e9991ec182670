// Package registration keeps a handset registered with a replica of its directory record, which
// pushes the handset's groups and incidents to it. The package is deterministic and single-threaded.
package registration

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// refreshInterval, with some retries, stays within the 15 s after which presence says offline. It just exceeds that of a
	// subscription, so that a refresh which has once shared the datagram of a Subscribe keeps doing so.
	refreshInterval = subscription.RefreshInterval + 250*time.Millisecond
	// minSharedInterval separates two refreshes that accompany a Subscribe, of which a handset may send many.
	minSharedInterval = 8 * time.Second
	// soleServerRefreshInterval applies while no other server can report a crash of the registrar. With the change of
	// registrar it stays below the 10 s in which an incident reaches its members.
	soleServerRefreshInterval = 4 * time.Second
	// hintDelay spreads the refreshes of the handsets whose registrar is suspected.
	hintDelay = 300 * time.Millisecond
	// attemptsPerServer is how many unanswered requests precede a change of server.
	attemptsPerServer = 3
)

var retryPolicy = exchange.Policy{
	Backoff: 300 * time.Millisecond, PromptCount: 2, MaxInterval: 3 * time.Second, IsBackground: true,
}

// Reporter supplies the call quality that requests carry.
type Reporter interface {
	// EndInterval adds the counts since the previous interval to the report, unless server has yet to acknowledge one.
	EndInterval(server wire.ID)
	BuildReport() *wire.QualityReport
	// RemoveIntervals removes the acknowledged intervals from the report.
	RemoveIntervals(ids []uint64)
}

// Registration is one handset's registration.
type Registration struct {
	// BuildUserReport must be set before the scheduler advances.
	BuildUserReport func() *wire.UserReport
	// OnOutage, which must be set then too, gets the time since two servers were last down together.
	OnOutage func(age time.Duration)

	env       machine.Environment
	pool      *sessionpool.Pool
	reporter  Reporter
	onProfile func(Profile)
	exchange  *exchange.Exchange
	site      siteSession

	// registrar is the acquired session to the current or prospective registrar. While it is nil,
	// requests go to any server, which redirects them.
	registrar *transport.Session
	// formerRegistrar is the acquired session to the server that ended the latest registration, until the next succeeds.
	// It may be the only replica that the handset reaches, so it also gets each request that is repeated.
	formerRegistrar *transport.Session
	// candidates are the untried servers of the latest redirect.
	candidates []*wire.RegistrarAddress
	// silentServer is the latest registrar that stopped answering.
	silentServer wire.ID
	revision     *wire.DirectoryRevision
	// serverAttemptCount counts the attempts to reach registrar, and redirectCount the redirects
	// since the last success.
	serverAttemptCount, redirectCount int
	isRegistered                      bool
	isClosed                          bool
	// acceptsProxy is set from the silence of a candidate until a replica itself accepts a request.
	acceptsProxy bool
	// isProxied says that registrar passes the requests to a replica.
	isProxied bool
	// alternate is the latest RegistrationResponse.alternate, or nil.
	alternate *wire.RegistrarAddress
	// nextSharedAt is the earliest time at which RefreshWithSubscribe has an effect.
	nextSharedAt clock.Time
}

// New starts to register. onProfile receives the first profile and each newer one.
func New(
	env machine.Environment, endpoint *transport.Endpoint, pool *sessionpool.Pool, exchanges *exchange.Table,
	reporter Reporter, onProfile func(Profile),
) *Registration {
	r := &Registration{env: env, pool: pool, reporter: reporter, onProfile: onProfile, site: siteSession{pool: pool}}
	r.exchange = exchanges.NewExchange(r.sendRequest)
	r.exchange.Start(0)
	transport.HandleProto(endpoint, wire.KindRegistrationResponse, transport.FromServers, r.handleResponse)
	endpoint.Handle(wire.KindRegistrarHint, transport.FromServers, r.handleHint)
	return r
}

// Refresh renews the registration now, for example after a change of network.
func (r *Registration) Refresh() {
	if !r.isClosed {
		r.exchange.Start(0)
	}
}

// RefreshWithSubscribe brings the next refresh forward if it can share the datagram of a Subscribe to server.
func (r *Registration) RefreshWithSubscribe(server wire.ID) {
	now := r.env.Scheduler.Now()
	isIdle := r.isRegistered && r.registrar != nil && r.exchange.AttemptCount() == 0
	if isIdle && r.registrar.Peer().ID == server && now >= r.nextSharedAt {
		r.nextSharedAt = now.Add(minSharedInterval)
		r.exchange.LimitDelay(0)
	}
}

// Close ends the registration. No callback follows.
func (r *Registration) Close() {
	r.isClosed = true
	r.exchange.Stop()
	r.endInterval()
	r.replaceRegistrar(nil)
	r.releaseFormerRegistrar()
	r.site.follow(nil)
}

func (r *Registration) releaseFormerRegistrar() {
	if r.formerRegistrar != nil {
		r.pool.Release(r.formerRegistrar)
		r.formerRegistrar = nil
	}
}

func (r *Registration) endInterval() {
	if r.isRegistered && r.registrar != nil {
		r.reporter.EndInterval(r.registrar.Peer().ID)
	}
}

func (r *Registration) sendRequest() {
	r.serverAttemptCount = min(r.serverAttemptCount, r.exchange.AttemptCount())
	if r.registrar == nil || r.serverAttemptCount >= attemptsPerServer {
		if r.isRegistered {
			// The search for another registrar starts without backoff.
			r.isRegistered = false
			r.exchange.ResetAttempts()
		}
		if r.registrar != nil && r.registrar.IsEstablished() {
			r.silentServer = r.registrar.Peer().ID
		}
		r.replaceRegistrar(r.acquireCandidate())
	}
	session := r.registrar
	if session == nil {
		session = r.pool.PickEntry(r.exchange.AttemptCount())
	} else if !r.isRegistered && !r.acceptsProxy && r.isUnreachable(session) {
		r.acceptsProxy = true
		r.exchange.ResetAttempts() // The search for a proxy starts without backoff.
	}
	if !r.isRegistered && (r.acceptsProxy || r.exchange.AttemptCount() >= attemptsPerServer) {
		r.dialServer(r.alternate)
	}
	policy := retryPolicy
	if r.isRegistered && r.isProxied {
		policy.IsBackground = false // The unreachable servers make the link look silent.
	}
	if r.exchange.BeginAttempt(session, policy) {
		r.endInterval()
		r.transmitRequest(session)
	}
	if session != nil && session.IsHandshakeQueued() {
		return
	}
	if r.formerRegistrar != nil && r.formerRegistrar != session && r.serverAttemptCount > 0 {
		r.transmitRequest(r.formerRegistrar)
	}
	if r.acceptsProxy && r.registrar != nil && (!r.isRegistered || r.exchange.AttemptCount() > 1) {
		isAsked := func(server wire.ID) bool {
			asked := r.pool.GetSession(server)
			return asked == session || asked == r.formerRegistrar
		}
		if proxy := r.pool.PickFurtherEntry(r.exchange.AttemptCount()-1, isAsked); proxy != nil {
			r.transmitRequest(proxy)
		}
	}
	r.serverAttemptCount++
}

// isUnreachable reports whether candidate is silent in a search that has used its prompt attempts, or has long been
// silent while another server has answered.
func (r *Registration) isUnreachable(candidate *transport.Session) bool {
	return r.serverAttemptCount > 0 && r.exchange.AttemptCount() >= attemptsPerServer && !candidate.IsHandshakeQueued() ||
		candidate.IsEstablished() && r.pool.LastReceived().Sub(candidate.LastReceived()) > sessionpool.SilenceLimit
}

func (r *Registration) buildRequest(acceptsProxy bool) *wire.RegistrationRequest {
	return &wire.RegistrationRequest{
		ProfileRevision: r.revision, Quality: r.reporter.BuildReport(), User: r.BuildUserReport(), AcceptsProxy: acceptsProxy,
		NeedsAlternate: r.registrar != nil && !r.pool.UsesOtherServer(r.registrar.Peer().ID, r.site.session),
	}
}

func (r *Registration) transmitRequest(session *transport.Session) {
	session.SendProtoWithOptions(wire.KindRegistrationRequest, r.buildRequest(r.acceptsProxy), transport.SendOptions{IsDeferrable: r.isRegistered})
}

// acquireCandidate returns a session to the next candidate, or nil if none is left.
func (r *Registration) acquireCandidate() *transport.Session {
	for len(r.candidates) > 0 {
		candidate := r.candidates[0]
		r.candidates = r.candidates[1:]
		if address, err := netip.ParseAddrPort(candidate.Address); err == nil {
			return r.pool.Acquire(wire.ParseID(candidate.Id), address)
		}
	}
	return nil
}

// replaceRegistrar releases the current registrar and takes over an acquired session, or nil.
func (r *Registration) replaceRegistrar(session *transport.Session) {
	if previous := r.registrar; previous != nil {
		if previous != session {
			previous.SendProto(wire.KindDeregistration, r.reporter.BuildReport())
		}
		r.pool.Release(previous)
	}
	r.registrar, r.serverAttemptCount = session, 0
}

func (r *Registration) handleResponse(session *transport.Session, response *wire.RegistrationResponse) {
	if r.isClosed {
		return
	}
	r.reporter.RemoveIntervals(response.AcknowledgedIntervals)
	if session != r.registrar && response.IsRegistered {
		if session == r.formerRegistrar || r.acceptsProxy && (r.exchange.AttemptCount() > 0 || !response.IsProxied) {
			r.replaceRegistrar(nil)
		} else if response.IsProxied && r.registrar != nil {
			session.SendProto(wire.KindDeregistration, &wire.QualityReport{})
			return
		}
	}
	if r.registrar == nil || r.registrar == session {
		if response.IsRegistered {
			r.site.follow(response.SiteServer)
			r.isProxied, r.acceptsProxy = response.IsProxied, response.IsProxied
			r.alternate = cmp.Or(response.Alternate, r.alternate)
			r.handleSuccess(session)
			r.tryDirectRegistration(response.Registrars)
		} else {
			r.handleRedirect(response.Registrars)
		}
	}
	if response.OutageAgeMs != 0 {
		r.OnOutage(time.Duration(response.OutageAgeMs) * time.Millisecond)
	}
	if response.Profile != nil {
		r.handleProfile(session, response.Profile)
	}
}

// handleHint brings the next refresh forward if another server suspects the registrar.
func (r *Registration) handleHint(_ *transport.Session, server []byte) {
	if r.registrar != nil && r.registrar.Peer().ID == wire.ParseID(server) {
		r.exchange.LimitDelay(r.env.AddJitter(hintDelay))
	}
}

// tryDirectRegistration follows each response of a proxy. It dials one of replicas, and asks one that has answered.
func (r *Registration) tryDirectRegistration(replicas []*wire.RegistrarAddress) {
	if len(replicas) == 0 {
		return
	}
	for _, session := range r.pool.ListLiveSessions() {
		if slices.ContainsFunc(replicas, func(replica *wire.RegistrarAddress) bool { return wire.ParseID(replica.Id) == session.Peer().ID }) {
			session.SendProto(wire.KindRegistrationRequest, r.buildRequest(false))
			return
		}
	}
	r.dialServer(replicas[r.env.Random.IntN(len(replicas))])
}

// dialServer opens a session to server, which may be nil. The pool retains it beyond the next request.
func (r *Registration) dialServer(server *wire.RegistrarAddress) {
	if address, err := netip.ParseAddrPort(server.GetAddress()); err == nil {
		r.pool.Release(r.pool.Acquire(wire.ParseID(server.Id), address))
	}
}

func (r *Registration) handleSuccess(session *transport.Session) {
	if r.registrar == nil {
		r.replaceRegistrar(r.pool.Acquire(session.Peer().ID, session.RemoteAddress()))
	}
	r.releaseFormerRegistrar()
	now, interval := r.env.Scheduler.Now(), refreshInterval
	switch {
	case r.isProxied || !r.pool.UsesOtherServer(session.Peer().ID, r.site.session):
		interval = r.env.AddJitter(soleServerRefreshInterval)
	case !r.isRegistered: // This spreads the refreshes of handsets that have registered together.
		interval = r.env.AddJitter(refreshInterval * 4 / 5)
	}
	r.isRegistered, r.candidates, r.redirectCount = true, nil, 0
	r.exchange.Start(session.AlignSendTime(now.Add(interval)).Sub(now))
}

func (r *Registration) handleRedirect(registrars []*wire.RegistrarAddress) {
	if r.isRegistered && r.registrar != nil && r.formerRegistrar == nil {
		r.formerRegistrar = r.pool.Acquire(r.registrar.Peer().ID, r.registrar.RemoteAddress())
	}
	r.replaceRegistrar(nil)
	if len(r.candidates) == 0 {
		r.env.Random.Shuffle(len(registrars), func(i, j int) {
			registrars[i], registrars[j] = registrars[j], registrars[i]
		})
		// The server that redirects may not have noticed the failure.
		isSilent := func(registrar *wire.RegistrarAddress) bool { return wire.ParseID(registrar.Id) == r.silentServer }
		if index := slices.IndexFunc(registrars, isSilent); index >= 0 {
			last := len(registrars) - 1
			registrars[index], registrars[last] = registrars[last], registrars[index]
		}
		r.candidates = registrars
	}
	// Later redirects wait for the retry timer, since servers may redirect to each other.
	if r.redirectCount++; r.redirectCount < attemptsPerServer {
		r.exchange.LimitDelay(0)
	}
}

func (r *Registration) handleProfile(session *transport.Session, profile *wire.HandsetProfile) {
	isNew := r.revision == nil || profile.Revision.IsAfter(r.revision)
	if isNew {
		r.revision = profile.Revision
	}
	session.SendProto(wire.KindRegistrationRequest, &wire.RegistrationRequest{
		ProfileRevision: r.revision, IsAcknowledgement: true,
	})
	if isNew {
		r.onProfile(decodeProfile(profile))
	}
}
