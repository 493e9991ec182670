package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

const (
	// Handshake packets are retransmitted at jittered intervals that grow by half each time.
	initialRetryInterval = 120 * time.Millisecond
	maxRetryInterval     = time.Second
	// promptRetryDuration has three retransmissions, which outlast random loss.
	promptRetryDuration = 800 * time.Millisecond
	// Unless the handshake is urgent, the first interval follows a known round trip, up to maxInitialRetryInterval.
	maxInitialRetryInterval = 400 * time.Millisecond
	// After a cookie, the initiation is in the acceptor's queue, and the interval grows from maxRetryInterval to this.
	maxQueuedRetryInterval = 5 * time.Second
	// The first initiation with a cookie is repeated sooner, because it is not queued if it was lost.
	cookieRetryInterval = 400 * time.Millisecond
	// For searchRetryDuration, the intervals of a search grow from that one, so that a further loss does not cost seconds.
	searchRetryDuration = 1500 * time.Millisecond
	// urgencyDuration outlasts the interval between the attempts of an urgent request.
	urgencyDuration = 2 * time.Second
	// rejectedRetryInterval is the delay before a rejected session dials again.
	rejectedRetryInterval = 2 * time.Second
)

type dialPhase uint8

const (
	// phaseIdle: no handshake is in progress. If the timer is armed, one starts when it fires.
	phaseIdle dialPhase = iota
	// phaseInitiating: the initiation is retransmitted until the response arrives.
	phaseInitiating
	// phaseConfirming: the confirmation is retransmitted until a datagram arrives under the new keys.
	phaseConfirming
)

// dialer performs the initiator's side of every handshake of one session.
type dialer struct {
	clockHistory clockHistory
	session      *Session
	// expectedID is the required peer; zero accepts any server.
	expectedID wire.ID
	// registeredIndex is this dialer's key in Endpoint.dialersByRemote.
	registeredIndex uint32
	// areKeysSuspect is set by an unknown-session hint, and cleared by the next handshake.
	areKeysSuspect bool
	// isPeerExpired is set when the peer's certificate is found expired, and cleared likewise.
	isPeerExpired bool

	phase         dialPhase
	timer         *clock.Timer
	retryInterval time.Duration
	// queuedAt is when the acceptor answered the initiation with a new cookie, or zero, and cookieAt with any.
	queuedAt, cookieAt clock.Time
	// packet is the initiation or confirmation to retransmit.
	packet      []byte
	state       *noise.HandshakeState
	localIndex  uint32
	firstSentAt clock.Time
	lastSentAt  clock.Time
}

// Dial returns a session to address at once, and retries the handshake until the session is closed.
// The peer must be the node expectedID, or any server if expectedID is zero.
func (e *Endpoint) Dial(address netip.AddrPort, expectedID wire.ID) *Session {
	s := e.newSession(netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
	e.readEntropy(s.dialSecret[:])
	s.handshakeNumber = computeInitialHandshakeNumber(e.ProtocolVersion())
	s.dialer = &dialer{session: s, expectedID: expectedID}
	s.dialer.timer = e.env.Scheduler.NewTimer(s.dialer.handleTimeout)
	s.dialer.restart()
	return s
}

// restart abandons any handshake in progress and sends a new initiation. Existing keys stay in use.
func (d *dialer) restart() {
	d.reset()
	e := d.session.endpoint
	d.localIndex = e.allocateIndex()
	e.dialersByIndex[d.localIndex] = d
	header := buildVersionedHeader(packetInitiation, d.localIndex, e.config.Credentials.OverlayID)
	d.state = e.newHandshakeState(true, header)
	ephemeralKey, _, _, err := d.state.WriteMessage(nil, nil)
	initiation := make([]byte, initiationSize, initiationSize+versionFieldSize+queueTimeSize)
	copy(initiation, header)
	copy(initiation[ephemeralOffset:], mustSucceed(ephemeralKey, err))
	if d.firstSentAt = e.now(); e.isServer {
		initiation[machine.SenderOffset] = machine.SenderServer
	} else if d.isSearching() {
		initiation[machine.SenderOffset] = senderSearching
	}
	d.enterPhase(phaseInitiating, appendQueueTime(appendVersionField(initiation, e.ProtocolVersion()), e.ProtocolVersion(), 0))
}

// isSearching reports whether the dial accepts any server and has reached none. Its user gets no service until it
// succeeds, whereas a handshake with a named server only adds or restores one of several paths.
func (d *dialer) isSearching() bool { return d.expectedID.IsZero() && d.session.lastReceived == 0 }

// requestHandshake schedules a handshake unless one is in progress or scheduled. Handshakes start
// at least initialRetryInterval apart, which bounds the cost of forged hints.
func (d *dialer) requestHandshake() {
	if !d.timer.IsArmed() {
		d.timer.ResetAt(max(d.firstSentAt.Add(initialRetryInterval), d.session.endpoint.now()))
	}
}

// retryAfter abandons any handshake in progress and starts another after about delay.
func (d *dialer) retryAfter(delay time.Duration) {
	d.reset()
	d.timer.ResetAfter(d.session.endpoint.env.AddJitter(delay))
}

func (d *dialer) reset() {
	if d.phase == phaseInitiating {
		delete(d.session.endpoint.dialersByIndex, d.localIndex)
	}
	d.phase, d.packet, d.state, d.queuedAt = phaseIdle, nil, nil, 0
	d.timer.Stop()
}

func (d *dialer) stop() {
	d.reset()
	d.unregisterIndex()
}

func (d *dialer) unregisterIndex() {
	table := d.session.endpoint.dialersByRemote
	table[d.registeredIndex] = slices.DeleteFunc(table[d.registeredIndex], func(other *dialer) bool {
		return other == d
	})
	if len(table[d.registeredIndex]) == 0 {
		delete(table, d.registeredIndex)
	}
}

func (d *dialer) enterPhase(phase dialPhase, packet []byte) {
	d.phase, d.packet, d.retryInterval = phase, packet, initialRetryInterval
	if !d.session.endpoint.IsUrgent() {
		// Copies that cannot have been answered yet would lengthen the queue that delays the answer.
		d.retryInterval = min(max(d.retryInterval, 4*d.session.RoundTripTime()), maxInitialRetryInterval)
	}
	d.transmit()
}

func (d *dialer) transmit() {
	e := d.session.endpoint
	if d.phase == phaseInitiating && e.IsUrgent() {
		d.packet[urgencyOffset] = urgencyHigh
	} else if d.phase == phaseInitiating && d.packet[urgencyOffset] == 0 {
		d.packet[urgencyOffset] = machine.UrgencyNone
	}
	limit := maxRetryInterval
	if d.isWaiting() {
		least := 2 * maxRetryInterval
		if d.isSearching() && e.now().Sub(d.queuedAt) < searchRetryDuration {
			least = cookieRetryInterval
		}
		d.retryInterval, limit = max(d.retryInterval, least), maxQueuedRetryInterval
	}
	e.sendDatagram(d.session.address, d.packet)
	d.lastSentAt = e.now()
	interval := d.retryInterval
	if e.now() >= e.urgentUntil {
		interval = max(interval, min(interval+e.GetRetryDelay(), maxQueuedRetryInterval))
	}
	d.timer.ResetAfter(e.env.AddJitter(interval))
	d.retryInterval = min(d.retryInterval*3/2, limit)
}

// trySpendRetry lets all initiations that have been unanswered for promptRetryDuration share one retransmission per
// maxRetryInterval, unless they are urgent or queued. Otherwise they would be half of the datagrams of a mass connection.
func (d *dialer) trySpendRetry() bool {
	e := d.session.endpoint
	if e.IsUrgent() || d.isWaiting() || e.now().Sub(d.firstSentAt) < promptRetryDuration {
		return true
	}
	if e.now() < e.nextSharedRetryAt {
		d.timer.ResetAt(e.nextSharedRetryAt.Add(time.Duration(e.env.Random.Int64N(int64(initialRetryInterval)))))
		return false
	}
	e.nextSharedRetryAt = e.now().Add(maxRetryInterval)
	return true
}

// isWaiting reports whether the initiation is in the ordinary queue of a busy acceptor.
func (d *dialer) isWaiting() bool { return d.queuedAt != 0 && d.packet[urgencyOffset] != urgencyHigh }

// IsReconnecting reports whether the peer seems to have lost the keys, and a handshake is replacing them.
func (s *Session) IsReconnecting() bool { return s.IsDialed() && s.dialer.areKeysSuspect }

// RepeatHandshake retransmits the packet of a handshake in progress, and keeps the schedule of the other retransmissions.
func (s *Session) RepeatHandshake() {
	if d := s.dialer; d != nil && d.phase != phaseIdle {
		s.endpoint.sendDatagram(s.address, d.packet)
		d.lastSentAt = s.endpoint.now()
	}
}

// IsHandshakeQueued reports whether the peer has recently said that it is alive, but has a backlog of handshakes.
func (s *Session) IsHandshakeQueued() bool {
	return s.IsDialed() && s.dialer.isWaiting() && s.endpoint.now().Sub(s.dialer.cookieAt) < maxQueuedSilence
}

// IsUrgent reports whether this endpoint's handshakes precede those of the handsets that only listen.
func (e *Endpoint) IsUrgent() bool {
	return e.isServer || e.config.Credentials.Role != identity.RoleCrew || e.now() < e.urgentUntil
}

// ExpediteHandshakes makes the current handshakes urgent, and those of the next urgencyDuration. Call it for each
// attempt of a request for which a user waits.
func (e *Endpoint) ExpediteHandshakes() {
	e.urgentUntil = e.now().Add(urgencyDuration)
	if len(e.dialersByIndex) == 0 {
		return
	}
	for _, session := range e.listSessions((*Session).IsDialed) {
		if d := session.dialer; d.phase == phaseInitiating && d.packet[urgencyOffset] != urgencyHigh {
			d.enterPhase(phaseInitiating, d.packet)
		}
	}
}

func (d *dialer) handleTimeout() {
	switch s := d.session; d.phase {
	case phaseIdle:
		d.restart()
	case phaseInitiating:
		if d.trySpendRetry() {
			d.transmit()
		}
	case phaseConfirming:
		d.transmit()
		// If the local address has changed, only a datagram under the new keys redirects the reply.
		s.transmit(s.newestKeys, newDatagramBuffer(), SendOptions{})
	}
}

// handleInitiationReply processes a response, a cookie or a refusal, given without its prefix.
func (e *Endpoint) handleInitiationReply(packetType packetType, index uint32, body []byte) {
	d := e.dialersByIndex[index]
	switch {
	case d == nil:
		e.CountDrop(DropReplayed)
	case packetType == packetResponse:
		d.handleResponse(body)
	case packetType == packetCookie:
		d.handleCookie(body[:cookieSize])
	default:
		// A refusal is not authenticated, so it is reported but discards no keys.
		if err := e.checkCompatibility(body); err != nil {
			d.reportRejection(err)
		}
	}
}

func (d *dialer) handleCookie(cookie []byte) {
	d.cookieAt = d.session.endpoint.now()
	if field := d.packet[cookieOffset:ephemeralOffset]; !bytes.Equal(field, cookie) {
		copy(field, cookie)
		d.queuedAt = d.session.endpoint.now()
		if d.transmit(); d.session.endpoint.GetRetryDelay() == 0 {
			d.timer.ResetIfEarlier(d.queuedAt.Add(d.session.endpoint.env.AddJitter(cookieRetryInterval)))
		}
	}
}

func (d *dialer) handleResponse(message []byte) {
	s, e := d.session, d.session.endpoint
	payload, _, _, err := d.state.ReadMessage(nil, message)
	if err != nil {
		// The library does not restore its state after every kind of failure.
		e.CountDrop(DropUnauthenticated)
		d.retryAfter(d.retryInterval)
		return
	}
	peerVersion, rest := cutVersionField(payload[responseFieldsSize:])
	queueTime, certificate, _ := cutQueueTime(rest, peerVersion) // Without one, the certificate is invalid too.
	peer, err := d.verifyAcceptor(certificate)
	if err == nil {
		err = e.checkProtocolVersion(peer, peerVersion)
	}
	if err != nil {
		// Anyone on the path can send such a response, so it discards no keys.
		e.CountDrop(DropUnauthorized)
		d.reportRejection(err)
		return
	}
	s.handshakeNumber++
	fields := appendTime(binary.BigEndian.AppendUint32(bytes.Clone(s.dialSecret[:]), s.handshakeNumber), e.now())
	acceptorIndex := binary.BigEndian.Uint32(payload)
	confirmation, send, receive, err := d.state.WriteMessage(
		appendPrefix(nil, packetConfirmation, acceptorIndex),
		append(fields, e.config.Credentials.Certificate.Marshal()...))
	if err != nil {
		d.reportRejection(err)
		return
	}
	d.observeInstance([instanceIDSize]byte(payload[indexSize:]), parseTime(payload[indexSize+instanceIDSize:]), queueTime)
	d.installKeys(e.newSessionKeys(d.localIndex, acceptorIndex, send, receive))
	d.reset()
	d.enterPhase(phaseConfirming, confirmation)
	s.setPeer(peer, peerVersion)
	s.completeHandshake()
}

func (d *dialer) verifyAcceptor(certificate []byte) (identity.Identity, error) {
	peer, err := d.session.endpoint.verifyPeer(certificate, d.state.PeerStatic())
	isExpected := peer.ID == d.expectedID || (d.expectedID.IsZero() && peer.IsServer())
	if err == nil && !isExpected {
		err = fmt.Errorf("%w: %s %q answered at %s", ErrUnexpectedPeer, peer.Kind, peer.Name, d.session.address)
	}
	return peer, err
}

// observeInstance discards all state that refers to an earlier instance of the peer. That includes
// the keys: a delayed datagram of that instance would carry readings of another clock.
func (d *dialer) observeInstance(instanceID [instanceIDSize]byte, peerTime clock.Time, queueTime time.Duration) {
	s := d.session
	if instanceID != s.acceptorInstanceID {
		s.acceptorInstanceID, s.tagMAC, s.peerKnownSince = instanceID, nil, s.endpoint.now()
		s.discardKeys()
		s.discardFragments()
	}
	if !s.IsEstablished() || d.areKeysSuspect {
		// The time in the peer's queue is no part of the round trip, and would make the link seem congested.
		earliest := min(d.firstSentAt.Add(queueTime-clock.MaxDrift(queueTime)), s.endpoint.now())
		s.replacePeerClock(newPeerClock(peerTime, earliest, max(d.lastSentAt, earliest), s.endpoint.now()))
		if d.queuedAt != 0 { // Nor is the exchange of the cookie.
			s.peerClock.maxRoundTripTime = s.endpoint.now().Sub(d.queuedAt) - queueTime
		}
	}
}

// installKeys continues to send with working keys until the peer has the new ones, so that a lost
// confirmation delays no message.
func (d *dialer) installKeys(keys *sessionKeys) {
	s := d.session
	s.installKeys(keys)
	if s.previousKeys != nil && !d.areKeysSuspect {
		s.sendKeys = s.previousKeys
	}
	d.areKeysSuspect, d.isPeerExpired = false, false
	d.unregisterIndex()
	d.registeredIndex = keys.remoteIndex
	s.endpoint.dialersByRemote[keys.remoteIndex] = append(s.endpoint.dialersByRemote[keys.remoteIndex], d)
}

// handleKeyConfirmation is called for each authentic datagram under the newest keys.
func (d *dialer) handleKeyConfirmation() {
	d.session.sendKeys = d.session.newestKeys
	if d.phase == phaseConfirming {
		d.reset()
	}
}

// handleUnknownSession starts a handshake. The hint is not authenticated, so the keys stay in use.
func (e *Endpoint) handleUnknownSession(index uint32) {
	dialers := e.dialersByRemote[index]
	if len(dialers) == 0 {
		e.CountDrop(DropUnknownSession)
	}
	for _, d := range dialers {
		d.areKeysSuspect = true
		if d.phase == phaseConfirming {
			d.reset()
		}
		d.requestHandshake()
	}
}

// checkPeerCertificate is called periodically. A peer whose certificate has expired has until the
// next call to present a renewed one in a handshake; then the keys are discarded.
func (d *dialer) checkPeerCertificate(isExpired bool) {
	if isExpired {
		if d.isPeerExpired && d.session.IsEstablished() {
			d.session.discardKeys()
			d.reset()
		}
		d.requestHandshake()
	}
	d.isPeerExpired = isExpired
}

func (d *dialer) reportRejection(err error) {
	d.retryAfter(rejectedRetryInterval)
	for _, observer := range d.session.endpoint.rejectedObservers {
		observer(d.session, err)
	}
}
