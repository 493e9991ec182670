// Package signaling has the transports, transactions and dialogs of a SIP user agent server (RFC 3261, sections 12,
// 17 and 18), on the message parser of sipgo. It keeps no state for a request until its handler asks for that, and
// passes the requests of each source in order of arrival.
package signaling

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"
	"golang.org/x/time/rate"
)

const (
	// timerT1 is the first retransmission interval, which doubles up to timerT2.
	timerT1 = 500 * time.Millisecond
	timerT2 = 4 * time.Second
	// TransactionTimeout is how long a message is retransmitted.
	TransactionTimeout = 64 * timerT1
	maxMessageSize     = 65535
)

// flow is a way to a peer.
type flow struct {
	remote netip.AddrPort
	// local is the address that the peer used, if the UDP socket has several.
	local netip.Addr
	// isTLS implies isTCP.
	isTCP, isTLS bool
	// connected is the peer's end of a TCP connection that is used instead of one to remote, while it is open.
	connected netip.AddrPort
}

// Agent serves SIP on one port, over UDP and TCP, and optionally on another over TLS. It is safe for concurrent use.
type Agent struct {
	logger *slog.Logger
	// handshakeLog limits the log records that unauthenticated peers can cause.
	handshakeLog rate.Sometimes
	// Resolver finds the addresses of routes and contacts. It may be replaced before Serve.
	Resolver  Resolver
	advertise netip.AddrPort
	socket    *UDPSocket
	// listener is nil if another program has the TCP port.
	listener *net.TCPListener
	// tlsListener and advertiseTLS are set by ListenTLS.
	tlsListener  net.Listener
	advertiseTLS netip.AddrPort
	tagKey       []byte
	handle       func(*Request)
	lifetime     context.Context
	cancel       context.CancelFunc

	mutex       sync.Mutex
	connections map[netip.AddrPort]*connection
	// transactions has the retained requests, and responses has a channel for each branch of the agent's own.
	transactions map[transactionID]*Request
	responses    map[string]chan<- int
}

// Listen binds address. advertise is the IP address at which peers reach it.
func Listen(address netip.AddrPort, advertise netip.Addr, logger *slog.Logger) (a *Agent, err error) {
	a = &Agent{
		logger:   logger,
		Resolver: net.DefaultResolver, tagKey: []byte(rand.Text()), connections: map[netip.AddrPort]*connection{},
		transactions: map[transactionID]*Request{}, responses: map[string]chan<- int{},
	}
	for attemptsLeft := 10; a.listener == nil; attemptsLeft-- {
		if a.socket, err = ListenUDP(address); err != nil {
			return nil, err
		}
		bound := netip.AddrPortFrom(address.Addr(), a.socket.GetPort())
		a.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(bound))
		if err != nil && (address.Port() != 0 || attemptsLeft == 0) {
			logger.Warn("SIP is served only over UDP", "error", err)
			break
		} else if err != nil {
			a.socket.Close()
		}
	}
	a.advertise = netip.AddrPortFrom(advertise, a.socket.GetPort())
	a.lifetime, a.cancel = context.WithCancel(context.Background())
	return a, nil
}

// Address returns the address at which peers reach the agent.
func (a *Agent) Address() netip.AddrPort { return a.advertise }

// Serve returns after Close or an error of the UDP socket. handle gets each well-formed request other than a CANCEL,
// a retransmission of a retained request, or the ACK of its rejection. It must not block.
func (a *Agent) Serve(handle func(*Request)) error {
	a.handle = handle
	if a.listener != nil {
		go a.acceptConnections(a.listener)
	}
	if a.tlsListener != nil {
		go a.acceptConnections(a.tlsListener)
	}
	buffer := make([]byte, maxMessageSize)
	for {
		size, remote, local, err := a.socket.ReadDatagram(buffer)
		if err != nil {
			return fmt.Errorf("the SIP listener on %s stopped: %w", a.socket.LocalAddr(), err)
		}
		message, err := sip.ParseMessage(bytes.TrimLeft(buffer[:size], "\r\n"))
		a.handleMessage(message, err, flow{remote: remote, local: local})
	}
}

// Close closes the sockets, and ends all retransmissions.
func (a *Agent) Close() error {
	a.cancel()
	err := a.socket.Close()
	if a.listener != nil {
		err = errors.Join(err, a.listener.Close())
	}
	if a.tlsListener != nil {
		err = errors.Join(err, a.tlsListener.Close())
	}
	return err
}

// handleMessage takes the result of the parser, which returns the headers before an error too.
func (a *Agent) handleMessage(message sip.Message, parseErr error, source flow) {
	if message == nil || message.Via() == nil || message.From() == nil || message.To() == nil ||
		message.CallID() == nil || message.CSeq() == nil {
		return
	}
	for _, parameters := range []sip.HeaderParams{message.Via().Params, message.From().Params, message.To().Params} {
		normalizeParameters(parameters)
	}
	if request, isRequest := message.(*sip.Request); isRequest {
		a.handleRequest(a.newRequest(request, source), parseErr)
	} else if parseErr == nil {
		a.handleResponse(message.(*sip.Response))
	}
}

// normalizeParameters prepares lookups: names are case-insensitive, and may have white space around them.
func normalizeParameters(parameters sip.HeaderParams) {
	for index, parameter := range parameters {
		name := strings.ToLower(strings.TrimSpace(parameter.K))
		parameters[index] = sip.HeaderKV{K: name, V: strings.TrimSpace(parameter.V)}
	}
}

// sendMessage does not block. With mayConnect, it opens a TCP connection if there is none.
func (a *Agent) sendMessage(message []byte, destination flow, mayConnect bool) {
	if !destination.isTCP {
		a.socket.WriteDatagram(message, destination.remote, destination.local)
	} else if open := a.findConnection(destination, mayConnect); open != nil {
		open.queueMessage(message)
	}
}
