// Package transport provides authenticated, encrypted sessions over unreliable datagrams.
//
// An Endpoint is deterministic and does no I/O; nothing in this package is safe for concurrent
// use. Handlers and observers may call any method except HandleDatagram and Advance.
// docs/transport.md specifies the protocol.
package transport

import (
	"cmp"
	"io"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// Config configures an Endpoint.
type Config struct {
	// Credentials is required.
	Credentials *identity.Credentials
	// AcceptInbound makes the endpoint answer handshakes. Servers and relays set it.
	AcceptInbound bool
	// Authorize is called in every handshake, inbound or dialed, with the verified identity of the
	// peer. An error rejects the peer, and its text is sent to a dialing peer. Nil accepts all.
	Authorize func(identity.Identity) error
	// ProtocolVersion is the version to announce. Zero means wire.CurrentProtocolVersion; only tests of
	// mixed versions set another.
	ProtocolVersion wire.ProtocolVersion
}

// Endpoint holds all sessions of one node. It implements machine.Machine.
type Endpoint struct {
	env      machine.Environment
	config   Config
	isServer bool
	// minServerVersion is the argument of RequireServerVersion, or zero.
	minServerVersion wire.ProtocolVersion
	// encryptingSender is env.Sender, or nil if that cannot encrypt.
	encryptingSender machine.EncryptingSender
	// instanceID tells peers whether this endpoint, and so its clock, is the one they knew.
	instanceID  [instanceIDSize]byte
	linkMonitor linkMonitor
	linkQueue   linkQueue
	output      outputQueue
	detours     detourTable
	stats       Stats

	handlers             handlerTable
	establishedObservers []func(*Session)
	closedObservers      []func(*Session)
	addressObservers     []func(*Session)
	rejectedObservers    []func(*Session, error)

	stamp       Stamp
	hasRevision func(*Session, Stamp) bool

	// hasPendingHints is true until ReportLostSessions has told all of its peers.
	hasPendingHints bool

	lastReceived   clock.Time
	leastRoundTrip roundTripRecord
	// sessions maps every open session to its creation order.
	sessions       map[*Session]uint64
	createdCount   uint64
	keysByIndex    map[uint32]*sessionKeys
	dialersByIndex map[uint32]*dialer
	// dialersByRemote is keyed by the acceptor's index alone, because a peer with several interfaces
	// may answer from another address than the dialed one.
	dialersByRemote map[uint32][]*dialer
	// acceptor is nil until the first inbound handshake.
	acceptor *acceptor
	// ordinaryInterval is the mean time between two inbound handshakes that are not urgent.
	ordinaryInterval time.Duration
	// nextSharedRetryAt belongs to dialer.trySpendRetry.
	nextSharedRetryAt clock.Time
	// urgentUntil is until when this endpoint's own handshakes are urgent.
	latenessReport latenessReport
	urgentUntil    clock.Time
	loopback       loopback

	// unflushed lists the sessions that received a datagram buffer since the last flush.
	unflushed   []*Session
	freeBuffers [][]byte
	// These buffers keep arguments of interface methods from escaping to the heap.
	nonceBuffer    [machine.NonceSize]byte
	encryption     machine.Encryption
	tagBuffer      [32]byte
	protoBuffer    []byte
	messageBuffers [][]byte
}

// remoteIndex is an index that the peer at address chose.
type remoteIndex struct {
	address netip.AddrPort
	index   uint32
}

// NewEndpoint returns an endpoint without sessions.
func NewEndpoint(env machine.Environment, config Config) *Endpoint {
	config.ProtocolVersion = cmp.Or(config.ProtocolVersion, wire.CurrentProtocolVersion)
	e := &Endpoint{
		env:              env,
		config:           config,
		isServer:         config.Credentials.IsServer(),
		ordinaryInterval: admissionInterval,
		sessions:         map[*Session]uint64{},
		keysByIndex:      map[uint32]*sessionKeys{},
		dialersByIndex:   map[uint32]*dialer{},
		dialersByRemote:  map[uint32][]*dialer{},
	}
	e.encryptingSender, _ = env.Sender.(machine.EncryptingSender)
	e.readEntropy(e.instanceID[:])
	e.Handle(wire.KindSessionClose, FromAnyone, (*Session).handleClose)
	e.Handle(wire.KindSessionReject, FromAnyone, (*Session).handleReject)
	e.Handle(wire.KindPathChallenge, FromAnyone, (*Session).handlePathChallenge)
	e.Handle(wire.KindPathResponse, FromAnyone, (*Session).handlePathResponse)
	e.Handle(wire.KindStamp, FromServers, (*Session).handleStamp)
	e.Handle(wire.KindFragment, FromAnyone, (*Session).handleFragment)
	e.Handle(wire.KindFragmentAck, FromAnyone, (*Session).handleFragmentAck)
	return e
}

// HandleDatagram implements machine.Machine. The clock bounds require that now was read after the
// datagram arrived.
func (e *Endpoint) HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte) {
	e.env.Scheduler.SetTime(now)
	e.stats.DatagramsReceived++
	e.chargeDatagram(source, datagram)
	e.stats.BytesReceived += uint64(len(datagram))
	e.dispatchDatagram(source, datagram)
}

func (e *Endpoint) dispatchDatagram(source netip.AddrPort, datagram []byte) {
	if len(datagram) > machine.MaxDatagramSize {
		e.CountDrop(DropOversized)
		return
	}
	packetType, index, ok := parsePrefix(datagram)
	if !ok {
		e.CountDrop(DropMalformed)
		return
	}
	switch packetType {
	case packetData, packetDataWithClock:
		e.handleData(source, index, datagram, e.now())
	case packetInitiation:
		e.handleInitiation(remoteIndex{source, index}, datagram)
	case packetConfirmation:
		e.handleConfirmation(source, index, datagram[prefixSize:])
	case packetResponse, packetCookie, packetRefusal:
		e.handleInitiationReply(packetType, index, datagram[prefixSize:])
	case packetUnknownSession:
		e.handleUnknownSession(index)
	}
}

// Advance implements machine.Machine: it runs the due timers of the node's scheduler, then flushes
// every session.
func (e *Endpoint) Advance(now clock.Time) {
	e.env.Scheduler.Advance(now)
	e.flushSessions()
}

// NextDeadline implements machine.Machine.
func (e *Endpoint) NextDeadline() clock.Time { return e.env.Scheduler.NextDeadline() }

// OnEstablished adds an observer that runs after every handshake, including repeated handshakes
// of one session. The peer may have lost all state of the session.
func (e *Endpoint) OnEstablished(observer func(*Session)) {
	e.establishedObservers = append(e.establishedObservers, observer)
}

// OnClosed adds an observer that runs once when a session ends: inside Close or CloseSessions,
// or when an inbound session expires or its peer closes it. A dialed session never ends by itself.
func (e *Endpoint) OnClosed(observer func(*Session)) {
	e.closedObservers = append(e.closedObservers, observer)
}

// OnAddressChange adds an observer that runs when the peer of a session has proved a new address.
func (e *Endpoint) OnAddressChange(observer func(*Session)) {
	e.addressObservers = append(e.addressObservers, observer)
}

// OnRejected adds an observer that runs each time either side rejects the handshake of a dialed
// session. The session continues to dial. The error wraps ErrWrongVersion, ErrUnauthorized,
// ErrUnexpectedPeer or one of the errors of package identity.
func (e *Endpoint) OnRejected(observer func(*Session, error)) {
	e.rejectedObservers = append(e.rejectedObservers, observer)
}

// LastReceived returns when the latest authentic data packet of any session arrived, or zero.
func (e *Endpoint) LastReceived() clock.Time { return e.lastReceived }

// Credentials returns the credentials that new handshakes use.
func (e *Endpoint) Credentials() *identity.Credentials { return e.config.Credentials }

// SetCredentials replaces the credentials. Dialed sessions repeat their handshake to present the
// new certificate, and carry messages meanwhile.
func (e *Endpoint) SetCredentials(credentials *identity.Credentials) {
	e.config.Credentials = credentials
	for _, session := range e.listSessions((*Session).IsDialed) {
		session.dialer.restart()
	}
}

// SetAcceptInbound changes Config.AcceptInbound. Existing sessions are not affected.
func (e *Endpoint) SetAcceptInbound(accept bool) { e.config.AcceptInbound = accept }

// CloseSessions closes every session, inbound or dialed, whose peer is known and matches.
func (e *Endpoint) CloseSessions(matches func(identity.Identity) bool) {
	for _, session := range e.listSessions(func(s *Session) bool { return !s.peer.ID.IsZero() && matches(s.peer) }) {
		session.Close()
	}
}

// listSessions returns the matching sessions in creation order.
func (e *Endpoint) listSessions(matches func(*Session) bool) []*Session {
	sessions := slices.DeleteFunc(slices.Collect(maps.Keys(e.sessions)), func(s *Session) bool { return !matches(s) })
	slices.SortFunc(sessions, func(a, b *Session) int { return cmp.Compare(e.sessions[a], e.sessions[b]) })
	return sessions
}

// allocateIndex returns a random index that no keys and no handshake of this endpoint use.
func (e *Endpoint) allocateIndex() uint32 {
	for {
		index := e.env.Random.Uint32()
		if e.keysByIndex[index] == nil && e.dialersByIndex[index] == nil && e.findInboundHandshake(index) == nil {
			return index
		}
	}
}

// readEntropy fills secret. Like crypto/rand.Read, it treats a failure as fatal.
func (e *Endpoint) readEntropy(secret []byte) {
	mustSucceed(io.ReadFull(e.env.Entropy, secret))
}

func (e *Endpoint) sendDatagram(destination netip.AddrPort, datagram []byte) {
	if send := e.detours.findSender(destination); send != nil {
		send(datagram)
		return
	}
	e.stats.countSent(len(datagram))
	e.chargeDatagram(destination, datagram)
	e.env.Sender.SendDatagram(destination, datagram)
}

func (e *Endpoint) now() clock.Time { return e.env.Scheduler.Now() }
