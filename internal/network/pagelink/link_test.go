package pagelink

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/rtpconn"
	"ringtalk/internal/network/wsconn"
)

const testTimeout = 20 * time.Second

// countingNode counts the datagrams that a Server passes on.
type countingNode struct{ datagramCount atomic.Int64 }

func (n *countingNode) HandleDatagram(clock.Time, netip.AddrPort, []byte) { n.datagramCount.Add(1) }
func (*countingNode) Advance(clock.Time)                                  {}
func (*countingNode) NextDeadline() clock.Time                            { return clock.Never }

// testPage has the real sockets of a page whose link has made its offer.
type testPage struct {
	t      *testing.T
	node   countingNode
	link   *Link
	socket *websocket.Conn
	udp    net.Conn
	offer  rtpconn.Offer
}

func startTestPage(t *testing.T) *testPage {
	p := &testPage{t: t}
	loop, err := eventloop.New(eventloop.Config{})
	require.NoError(t, err)
	port, err := loop.Listen(eventloop.PortConfig{Address: netip.MustParseAddrPort("127.0.0.1:0")})
	require.NoError(t, err)
	server, err := NewServer(port, &p.node, port.Address)
	require.NoError(t, err)
	port.Attach(server)
	driverLoop, err := eventloop.New(eventloop.Config{})
	require.NoError(t, err)
	driver := server.NewDriver(driverLoop)
	go func() { _ = driverLoop.Run(t.Context()) }()
	go func() { _ = loop.Run(t.Context()) }()

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	links, acceptor := make(chan *Link, 1), wsconn.NewAcceptor(1)
	go func() {
		_ = http.Serve(wsconn.NewListener(listener, 1), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if socket, err := acceptor.Accept(w, r, wsconn.KindPage); err == nil {
				links <- server.NewLink(socket)
			}
		}))
	}()
	//nolint:bodyclose // Dial closes the body.
	p.socket, _, err = websocket.Dial(t.Context(), "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	p.link = <-links
	t.Cleanup(p.link.Close)
	p.link.MarkAuthenticated(driver)
	control, _ := parseControl(Message{Content: []byte(p.readSocket())})
	p.offer = *control.Offer
	p.udp, err = net.Dial("udp", port.Address().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.udp.Close() })
	return p
}

func (p *testPage) readSocket() string {
	ctx, cancel := context.WithTimeout(p.t.Context(), testTimeout)
	defer cancel()
	_, content, err := p.socket.Read(ctx)
	require.NoError(p.t, err)
	return string(content)
}

func (p *testPage) writeSocket(content string) {
	require.NoError(p.t, p.socket.Write(p.t.Context(), websocket.MessageText, []byte(content)))
}

func (p *testPage) readLink() string {
	_, content, err := p.link.Read(testTimeout)
	require.NoError(p.t, err)
	return string(content)
}

func (p *testPage) readDatagram() []byte {
	buffer := make([]byte, 1500)
	require.NoError(p.t, p.udp.SetReadDeadline(time.Now().Add(testTimeout)))
	size, err := p.udp.Read(buffer)
	require.NoError(p.t, err)
	return buffer[:size]
}

func (p *testPage) writeDatagram(datagram []byte) { _, _ = p.udp.Write(datagram) }

func (p *testPage) sendCheck(password string) (transactionID [stun.TransactionIDSize]byte) {
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(p.offer.User+":page"),
		stun.NewShortTermIntegrity(password))
	p.writeDatagram(request.Raw)
	return request.TransactionID
}

// runHandshake announces the fingerprint of announced, and presents the certificate presented.
func (p *testPage) runHandshake(announced, presented *rtpconn.Certificate) (*rtpconn.Channel, error) {
	p.writeSocket(string(Control{Fingerprint: announced.Fingerprint}.Encode().Content))
	p.writeSocket("first")
	require.Equal(p.t, "first", p.readLink())
	p.sendCheck(p.offer.Password)
	var channel *rtpconn.Channel
	results := make(chan error, 1)
	handshake := rtpconn.StartHandshake(rtpconn.HandshakeConfig{
		Certificate: presented, PeerFingerprint: p.offer.Fingerprint, Send: p.writeDatagram,
		Done: func(opened *rtpconn.Channel, err error) { channel = opened; results <- err },
	})
	for buffer := make([]byte, 1500); len(results) == 0; {
		require.NoError(p.t, p.udp.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
		if size, _ := p.udp.Read(buffer); rtpconn.IsHandshake(buffer[:size]) {
			handshake.HandleDatagram(buffer[:size])
		}
	}
	err := <-results
	return channel, err
}

func newCertificate(t *testing.T) *rtpconn.Certificate {
	certificate, err := rtpconn.NewCertificate()
	require.NoError(t, err)
	return certificate
}

func TestOnlyAuthenticDatagramsReachTheGatewayAndAbortUsesTheSocket(t *testing.T) {
	p, certificate := startTestPage(t), newCertificate(t)
	channel, err := p.runHandshake(certificate, certificate)
	require.NoError(t, err)
	for !p.link.UsesDatagrams() {
		if test, _, err := parseHeader(channel.Open(p.readDatagram())); err == nil {
			p.writeDatagram(channel.Seal(nil, header{flags: flagHasEcho | flagNeedsAck, echo: test.sentAt}.appendTo(nil)))
		}
	}
	sealMessage := func(text string) []byte {
		return channel.Seal(nil, appendMessage(header{firstIndex: 1}.appendTo(nil), Message{Content: []byte(text)}))
	}
	altered := sealMessage("altered")
	altered[len(altered)-1] ^= 1
	p.writeDatagram(altered)
	p.writeDatagram(sealMessage("second"))
	require.Equal(t, "second", p.readLink())
	require.Zero(t, p.node.datagramCount.Load())

	p.link.Send(websocket.MessageText, []byte("last"))
	p.link.Abort()
	require.Equal(t, "last", p.readSocket())
	require.Eventually(t, func() bool { return p.link.server.Stats().LinkCount == 0 }, testTimeout, time.Millisecond)
}

func TestAnotherCertificateThanTheAnnouncedOneIsRefused(t *testing.T) {
	p := startTestPage(t)
	_, err := p.runHandshake(newCertificate(t), newCertificate(t))
	require.ErrorContains(t, err, "BadCertificate")
	p.link.Send(websocket.MessageText, []byte("audio"))
	require.Equal(t, "audio", p.readSocket())
}

func TestOnlyChecksWithThePasswordAreAnsweredAndTheNodeGetsItsOwnDatagrams(t *testing.T) {
	p := startTestPage(t)
	for _, firstByte := range []byte{1, 4, 0x24, 0x44, 0x84, 0xc5} {
		p.writeDatagram(append([]byte{firstByte}, make([]byte, 40)...))
	}
	p.sendCheck("wrong")
	expectedID := p.sendCheck(p.offer.Password)
	var response stun.Message
	require.NoError(t, stun.Decode(p.readDatagram(), &response))
	require.Equal(t, expectedID, response.TransactionID)
	require.EqualValues(t, 6, p.node.datagramCount.Load())
}

func TestUnreadMessagesAreBoundedAndNoneIsLost(t *testing.T) {
	p, text := startTestPage(t), strings.Repeat("a", 1000)
	_, _, err := p.link.Read(time.Millisecond) // It starts the socket's reader.
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	for range 100 {
		p.writeSocket(text)
	}
	for range 100 {
		require.Equal(t, text, p.readLink())
		p.link.mutex.Lock()
		unreadBytes := p.link.unreadBytes
		p.link.mutex.Unlock()
		require.Less(t, unreadBytes, maxUnreadBytes+2*len(text))
	}
}
