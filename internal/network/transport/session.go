package transport

import (
	"encoding/binary"
	"hash"
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// IdleTimeout is how long an inbound session lasts without a datagram from its peer. The transport
// sends no keepalives: the first datagram after a longer silence is lost and causes a handshake.
const IdleTimeout = 60 * time.Second

// SilenceLimit exceeds the interval of every refresh that a handset sends and a server answers. It replaces IdleTimeout
// once the handset has a newer session; both may be in use, since several processes can share a certificate.
const SilenceLimit = 22 * time.Second

// Session is an association with one peer. The same Session represents it, on both sides, across
// address changes and repeated handshakes; a dialed Session also survives a restart of the peer.
type Session struct {
	// The fields that every sent datagram reads come first, to share cache lines.
	endpoint *Endpoint
	// sendKeys is newestKeys, or previousKeys until the peer confirms a rekey; nil if not established.
	sendKeys *sessionKeys
	// buffer is the datagram under construction, or nil.
	buffer []byte
	// options combines those of the messages in buffer.
	options         SendOptions
	protocolVersion wire.ProtocolVersion
	isPeerServer    bool
	// ticket is zero unless buffer waits in the endpoint's outputQueue.
	ticket  uint64
	address netip.AddrPort
	// candidate is a new address of the peer that is not yet validated, or nil.
	candidate *candidatePath
	peerClock peerClock

	newestKeys   *sessionKeys
	previousKeys *sessionKeys
	lastReceived clock.Time
	peer         identity.Identity
	// peerCertificate is nil for a dialed session.
	peerCertificate []byte
	// dialer is nil for an inbound session.
	dialer *dialer
	// expiryTimer checks for idleness and for expiry of the peer's certificate.
	expiryTimer *clock.Timer
	idleTimeout time.Duration
	isClosed    bool
	// isStampAhead says that this server lacks the revision in the Stamp of the datagram being dispatched.
	isStampAhead bool

	// dialSecret is chosen by Dial and sent in every handshake. It identifies the session.
	dialSecret [dialSecretSize]byte
	// acceptorInstanceID is the instanceID of the accepting endpoint.
	acceptorInstanceID [instanceIDSize]byte
	peerKnownSince     clock.Time
	asymmetry          asymmetry
	// nextFlushAt is when a session between servers may next send a datagram that is not full.
	nextFlushAt clock.Time
	// recordRequestedAt is when needsPeerRecord last held, and timedAt when a received clock record last counted in Stats.
	recordRequestedAt, timedAt clock.Time
	// handshakeNumber orders the handshakes of this session.
	handshakeNumber uint32

	// These are created on first use.
	tagMAC           hash.Hash
	flushTimer       *clock.Timer
	fragmentSender   *fragmentSender
	fragmentReceiver *fragmentReceiver
}

func (e *Endpoint) newSession(address netip.AddrPort) *Session {
	s := &Session{endpoint: e, address: address, idleTimeout: IdleTimeout}
	s.expiryTimer = e.env.Scheduler.NewTimer(s.checkExpiry)
	e.createdCount++
	e.sessions[s] = e.createdCount
	return s
}

// Peer returns the identity verified by the latest handshake, or the zero Identity before the first.
func (s *Session) Peer() identity.Identity { return s.peer }

// PeerCertificate returns the encoded certificate of an inbound session's peer. The caller must not modify it.
func (s *Session) PeerCertificate() []byte { return s.peerCertificate }

// AcceptorInstanceID returns a value that changes when the accepting side restarts.
func (s *Session) AcceptorInstanceID() uint64 {
	return binary.BigEndian.Uint64(s.acceptorInstanceID[:])
}

// PeerKnownSince returns when this session first had a handshake with the peer's current process.
func (s *Session) PeerKnownSince() clock.Time { return s.peerKnownSince }

// RemoteAddress returns the dialed address, or the peer's latest validated address.
func (s *Session) RemoteAddress() netip.AddrPort { return s.address }

// IsEstablished reports whether the session has keys. It does not imply that the peer is reachable.
func (s *Session) IsEstablished() bool { return s.sendKeys != nil }

// IsDialed reports whether this endpoint created the session with Dial.
func (s *Session) IsDialed() bool { return s.dialer != nil }

// IsClosed reports whether the session has ended.
func (s *Session) IsClosed() bool { return s.isClosed }

// IsAccepted reports whether the session is established and the peer has accepted the certificate. An
// unknown-session hint also ends phaseConfirming, and can overtake a rejection.
func (s *Session) IsAccepted() bool {
	return s.IsEstablished() && (!s.IsDialed() || s.dialer.phase != phaseConfirming && !s.dialer.areKeysSuspect)
}

// LastReceived returns when the latest authentic datagram arrived, or zero if none has.
func (s *Session) LastReceived() clock.Time {
	if s.isLoopback() {
		return s.endpoint.now()
	}
	return s.lastReceived
}

// Close sends the pending datagram with a notice to the peer, discards unacknowledged fragments and
// runs the OnClosed observers. Closing a closed session has no effect.
func (s *Session) Close() {
	if s.isLoopback() {
		return
	}
	if s.IsEstablished() {
		s.Send(wire.KindSessionClose, nil)
		s.flushNow()
	}
	s.terminate()
}

func (s *Session) handleClose([]byte) {
	if s.IsDialed() {
		s.discardKeys()
		s.dialer.retryAfter(initialRetryInterval)
	} else {
		s.terminate()
	}
}

// terminate ends the session without notifying the peer.
func (s *Session) terminate() {
	if s.isClosed {
		return
	}
	e := s.endpoint
	s.isClosed = true
	s.discardKeys()
	s.discardFragments()
	s.expiryTimer.Stop()
	delete(e.sessions, s)
	if s.IsDialed() {
		s.dialer.stop()
	} else {
		e.acceptor.removeSession(s)
	}
	for _, observer := range e.closedObservers {
		observer(s)
	}
}

// setPeer must precede the first datagram, whose Stamp depends on the peer.
func (s *Session) setPeer(peer identity.Identity, peerVersion wire.ProtocolVersion) {
	s.peer, s.protocolVersion, s.isPeerServer = peer, min(peerVersion, s.endpoint.ProtocolVersion()), peer.IsServer()
}

// completeHandshake records a successful handshake and runs the OnEstablished observers.
func (s *Session) completeHandshake() {
	e := s.endpoint
	s.lastReceived = e.now()
	s.expiryTimer.ResetAfter(IdleTimeout)
	e.stats.HandshakesCompleted++
	for _, observer := range e.establishedObservers {
		if s.IsEstablished() {
			observer(s)
		}
	}
}

func (s *Session) isIssuerUntrusted() bool {
	return !s.endpoint.config.Credentials.TrustsIssuer(s.peer)
}

// CloseUntrustedSessions closes the inbound sessions whose CA key SetCredentials has removed, without waiting for
// their periodic check.
func (e *Endpoint) CloseUntrustedSessions() {
	for _, session := range e.listSessions(func(s *Session) bool { return !s.IsDialed() && s.isIssuerUntrusted() }) {
		session.Close()
	}
}

func (s *Session) checkExpiry() {
	e := s.endpoint
	isCertificateExpired := s.peer.CheckExpiry(e.env.WallClock()) != nil || s.isIssuerUntrusted()
	if s.sendKeys == s.newestKeys {
		s.discardPreviousKeys()
	}
	idleDeadline := s.lastReceived.Add(s.idleTimeout)
	switch {
	case s.IsDialed():
		s.dialer.checkPeerCertificate(isCertificateExpired)
		s.expiryTimer.ResetAfter(IdleTimeout)
	case idleDeadline <= e.now():
		s.terminate()
	case isCertificateExpired:
		s.Close()
	default:
		s.expiryTimer.ResetAt(idleDeadline)
	}
}
