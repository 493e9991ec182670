package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

const (
	// confirmationTimeout is how long an answered initiation is remembered, and so the longest round trip of a
	// handshake. At the full admission rate, maxAnsweredCount shortens it to 3 s.
	confirmationTimeout = 15 * time.Second
	maxAnsweredCount    = 3000
	// maxEarlyBytes bounds the data packets buffered for one handshake before its confirmation.
	maxEarlyBytes = 4096
	// rejectionLogInterval is the minimum time between two log records about rejected peers.
	rejectionLogInterval = time.Second
)

// acceptor performs the responder's side of all inbound handshakes.
type acceptor struct {
	endpoint *Endpoint
	// sessions finds the inbound session that a repeated handshake continues.
	sessions map[dialID]*Session
	// newestSessions has the open inbound session that each handset has established last.
	newestSessions map[wire.ID]*Session

	// handshakesByRemote holds the elements of the queues and of answered.
	handshakesByRemote map[remoteIndex]*inboundHandshake
	// unconfirmed holds, by local index, the elements of answered that await their confirmation.
	unconfirmed map[uint32]*inboundHandshake
	// The queues, in order of precedence.
	urgent, inProcess, searching, queued []*inboundHandshake
	answered                             []*inboundHandshake

	admissionTimer     *clock.Timer
	expiryTimer        *clock.Timer
	nextAdmissionAt    clock.Time
	nextInvitationAt   clock.Time
	nextInProcessAt    clock.Time
	nextOrdinaryAt     clock.Time
	nextRejectionLogAt clock.Time
	cookieKey          [32]byte
}

// dialID identifies one Dial call of one peer.
type dialID struct {
	peerID wire.ID
	secret [dialSecretSize]byte
}

type inboundHandshake struct {
	remote             remoteIndex
	initiation         []byte
	peerVersion        wire.ProtocolVersion
	isQueued, isUrgent bool
	// queuedAt and heardAt are when the first accepted copy of the initiation, and the latest one, arrived.
	queuedAt, heardAt clock.Time
	localIndex        uint32
	state             *noise.HandshakeState
	response          []byte
	firstSentAt       clock.Time
	lastSentAt        clock.Time
	earlyDatagrams    []earlyDatagram
	earlyBytes        int
}

// earlyDatagram is a data packet that arrived before the confirmation.
type earlyDatagram struct {
	content   []byte
	arrivedAt clock.Time
}

func newAcceptor(e *Endpoint) *acceptor {
	a := &acceptor{
		endpoint:           e,
		sessions:           map[dialID]*Session{},
		newestSessions:     map[wire.ID]*Session{},
		handshakesByRemote: map[remoteIndex]*inboundHandshake{},
		unconfirmed:        map[uint32]*inboundHandshake{},
	}
	a.admissionTimer = e.env.Scheduler.NewTimer(a.admitInitiations)
	a.expiryTimer = e.env.Scheduler.NewTimer(a.expireHandshakes)
	e.readEntropy(a.cookieKey[:])
	return a
}

func (e *Endpoint) findInboundHandshake(localIndex uint32) *inboundHandshake {
	if e.acceptor == nil {
		return nil
	}
	return e.acceptor.unconfirmed[localIndex]
}

func (h *inboundHandshake) bufferEarlyDatagram(datagram []byte, arrivedAt clock.Time) bool {
	if h.earlyBytes+len(datagram) > maxEarlyBytes {
		return false
	}
	h.earlyBytes += len(datagram)
	h.earlyDatagrams = append(h.earlyDatagrams, earlyDatagram{bytes.Clone(datagram), arrivedAt})
	return true
}

func (a *acceptor) answerInitiation(h *inboundHandshake) {
	e := a.endpoint
	h.localIndex, h.firstSentAt = e.allocateIndex(), e.now()
	if err := a.buildResponse(h); err != nil {
		e.CountDrop(DropMalformed)
		delete(a.handshakesByRemote, h.remote)
		return
	}
	a.unconfirmed[h.localIndex] = h
	a.answered = append(a.answered, h)
	a.expireHandshakes()
	a.sendResponse(h)
}

func (a *acceptor) buildResponse(h *inboundHandshake) (err error) {
	e := a.endpoint
	h.state = e.newHandshakeState(false, h.initiation[:cookieOffset])
	if _, _, _, err := h.state.ReadMessage(nil, h.initiation[ephemeralOffset:]); err != nil {
		return err
	}
	fields := appendTime(append(binary.BigEndian.AppendUint32(nil, h.localIndex), e.instanceID[:]...), e.now())
	version := min(h.peerVersion, e.ProtocolVersion())
	fields = appendQueueTime(appendVersionField(fields, version), version, e.now().Sub(h.queuedAt))
	h.response, _, _, err = h.state.WriteMessage(
		appendPrefix(nil, packetResponse, h.remote.index),
		append(fields, e.config.Credentials.Certificate.Marshal()...))
	return err
}

// sendResponse sends nothing if the handshake is still queued or already confirmed.
func (a *acceptor) sendResponse(h *inboundHandshake) {
	if h.response == nil {
		a.endpoint.CountDrop(DropReplayed)
		return
	}
	h.lastSentAt = a.endpoint.now()
	a.endpoint.sendDatagram(h.remote.address, h.response)
}

func (a *acceptor) expireHandshakes() {
	for len(a.answered) > 0 {
		deadline := a.answered[0].firstSentAt.Add(confirmationTimeout)
		if deadline > a.endpoint.now() && len(a.answered) <= maxAnsweredCount {
			a.expiryTimer.ResetAt(deadline)
			return
		}
		h := popFirst(&a.answered)
		delete(a.handshakesByRemote, h.remote)
		delete(a.unconfirmed, h.localIndex)
	}
}

func (e *Endpoint) handleConfirmation(source netip.AddrPort, index uint32, message []byte) {
	if h := e.findInboundHandshake(index); h != nil {
		e.acceptor.confirmHandshake(h, message)
	} else if keys := e.keysByIndex[index]; keys != nil {
		// The dialer has received nothing under these keys yet.
		e.CountDrop(DropReplayed)
		keys.session.beginDatagram()
	} else {
		e.reportUnknownSession(source, index)
	}
}

// confirmHandshake processes at most one confirmation per admitted initiation, so the admission
// rate also bounds the cost of confirmations.
func (a *acceptor) confirmHandshake(h *inboundHandshake, message []byte) {
	e := a.endpoint
	state, earlyDatagrams := h.state, h.earlyDatagrams
	h.state, h.response, h.earlyDatagrams = nil, nil, nil
	delete(a.unconfirmed, h.localIndex)
	payload, receive, send, err := state.ReadMessage(nil, message)
	if err != nil || parseHandshakeVersion(binary.BigEndian.Uint32(payload[dialSecretSize:])) != h.peerVersion {
		e.CountDrop(DropUnauthenticated)
		return
	}
	keys := e.newSessionKeys(h.localIndex, h.remote.index, send, receive)
	peer, err := e.verifyPeer(payload[confirmationFieldsSize:], state.PeerStatic())
	if versionErr := e.checkProtocolVersion(peer, h.peerVersion); err == nil && versionErr != nil {
		err = fmt.Errorf("%w: %w", ErrUnauthorized, versionErr) // A cause that the peer's release can report.
	}
	if err != nil {
		a.rejectPeer(h.remote.address, keys, err)
		return
	}
	a.establishSession(h, keys, peer, payload)
	for _, datagram := range earlyDatagrams {
		e.handleData(h.remote.address, h.localIndex, datagram.content, datagram.arrivedAt)
	}
}

func (a *acceptor) establishSession(h *inboundHandshake, keys *sessionKeys, peer identity.Identity, fields []byte) {
	e := a.endpoint
	id := dialID{peer.ID, [dialSecretSize]byte(fields)}
	handshakeNumber := binary.BigEndian.Uint32(fields[dialSecretSize:])
	s := a.sessions[id]
	if s == nil {
		s = e.newSession(h.remote.address)
		s.dialSecret, s.acceptorInstanceID, s.peerKnownSince = id.secret, e.instanceID, e.now()
		s.peerClock = newPeerClock(parseTime(fields[dialSecretSize+counterSize:]), h.firstSentAt, h.lastSentAt, e.now())
		a.sessions[id] = s
		if !peer.IsServer() {
			a.supersedeSession(peer.ID, s)
		}
	} else if handshakeNumber <= s.handshakeNumber {
		// The dialer has abandoned this handshake and completed a later one.
		e.CountDrop(DropReplayed)
		return
	}
	// The confirmation proves that the response reached the source of the initiation.
	s.address, s.candidate, s.handshakeNumber = h.remote.address, nil, handshakeNumber
	s.installKeys(keys)
	s.setPeer(peer, h.peerVersion)
	s.peerCertificate = fields[confirmationFieldsSize:]
	s.beginDatagram()
	s.completeHandshake()
}

// supersedeSession shortens the idle timeout of the handset's previous session. After a restart of the handset, that
// session would get a second copy of every frame and notice.
func (a *acceptor) supersedeSession(handset wire.ID, newest *Session) {
	if previous := a.newestSessions[handset]; previous != nil {
		previous.idleTimeout = SilenceLimit
		previous.expiryTimer.ResetIfEarlier(previous.lastReceived.Add(SilenceLimit))
	}
	a.newestSessions[handset] = newest
}

// removeSession runs when an inbound session ends.
func (a *acceptor) removeSession(s *Session) {
	delete(a.sessions, dialID{s.peer.ID, s.dialSecret})
	if a.newestSessions[s.peer.ID] == s {
		delete(a.newestSessions, s.peer.ID)
	}
}

// rejectPeer sends the reason under keys, which authenticates it, and keeps no state.
func (a *acceptor) rejectPeer(address netip.AddrPort, keys *sessionKeys, reason error) {
	e := a.endpoint
	e.CountDrop(DropUnauthorized)
	if e.now() >= a.nextRejectionLogAt {
		a.nextRejectionLogAt = e.now().Add(rejectionLogInterval)
		e.env.Logger.Warn("rejected a handshake", "address", address, "error", reason)
	}
	buffer := appendRecord(newDatagramBuffer(), wire.KindSessionReject, encodeRejection(reason))
	e.sendEncrypted(address, keys, packetData, buffer)
}
