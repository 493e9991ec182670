package rtpconn

import (
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"
	"github.com/pion/srtp/v3"
	"github.com/pion/transport/v5/packetio"

	"ringtalk/internal/base/pacing"
)

const (
	// flightInterval replaces the default of 1 s, for which a lossy link would stay on TCP. It doubles.
	flightInterval   = 250 * time.Millisecond
	handshakeTimeout = 20 * time.Second
	// lingerTime lets the DTLS server repeat its last flight, which nothing acknowledges.
	lingerTime = 5 * time.Second
	// maxWaitingBytes holds several flights.
	maxWaitingBytes = 16 << 10
	maxRecordSize   = 1100
)

// silentLogger keeps the library from writing what a peer can trigger to standard error.
var silentLogger = &logging.DefaultLoggerFactory{Writer: io.Discard}

// IsHandshake reports whether datagram is a record of DTLS 1.2 (RFC 7983).
func IsHandshake(datagram []byte) bool {
	const firstContentType, lastContentType = 20, 23
	return len(datagram) > 0 && datagram[0] >= firstContentType && datagram[0] <= lastContentType
}

// HandshakeConfig describes one end of a handshake. Its functions are called on another goroutine.
type HandshakeConfig struct {
	IsClient        bool
	Certificate     *Certificate
	PeerFingerprint string
	// Gate delays the start, unless it is nil.
	Gate *pacing.Gate
	// Send takes ownership of datagram.
	Send func(datagram []byte)
	// Done is called once.
	Done func(*Channel, error)
}

// Handshake is a DTLS handshake that yields the keys of SRTP (RFC 5764). Its connection is then discarded, so an
// established Channel has no goroutine. It is safe for concurrent use.
type Handshake struct {
	*packetio.Buffer
	config   HandshakeConfig
	cancel   context.CancelFunc
	isSilent atomic.Bool
}

// StartHandshake runs a handshake on a goroutine of its own. Close cancels it.
func StartHandshake(config HandshakeConfig) *Handshake {
	h := &Handshake{Buffer: packetio.NewBuffer(), config: config}
	h.SetLimitSize(maxWaitingBytes)
	var ctx context.Context
	ctx, h.cancel = context.WithCancel(context.Background())
	go h.run(ctx)
	return h
}

// Close cancels the handshake. It always succeeds.
func (h *Handshake) Close() error {
	h.cancel()
	return h.Buffer.Close()
}

// HandleDatagram passes on a datagram for which IsHandshake holds.
func (h *Handshake) HandleDatagram(datagram []byte) {
	_, _ = h.Write(datagram, nil) // A full or closed buffer loses it.
}

func (h *Handshake) run(ctx context.Context) {
	defer h.cancel()
	if gate := h.config.Gate; gate != nil && !gate.Wait(ctx, math.MaxInt64) {
		h.config.Done(nil, ctx.Err())
		return
	}
	connection, err := h.openConnection()
	if err != nil {
		h.config.Done(nil, err)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err = connection.HandshakeContext(ctx); err != nil {
		h.config.Done(nil, err)
	} else if h.config.Done(deriveChannel(connection, h.config.IsClient)); !h.config.IsClient {
		time.Sleep(lingerTime)
	}
	h.isSilent.Store(true) // The alert of Close would make a browser end the session.
	_ = connection.Close()
}

func (h *Handshake) openConnection() (*dtls.Conn, error) {
	options := []dtls.Option{
		dtls.WithCertificates(h.config.Certificate.pair),
		dtls.WithInsecureSkipVerify(true), // verifyPeer replaces the check of the chain.
		dtls.WithVerifyPeerCertificate(h.verifyPeer),
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256),
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret),
		dtls.WithFlightInterval(flightInterval), dtls.WithMTU(maxRecordSize), dtls.WithLoggerFactory(silentLogger),
	}
	var clientOptions []dtls.ClientOption
	serverOptions := []dtls.ServerOption{
		dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true), // ICE has done that.
	}
	for _, option := range options {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	if h.config.IsClient {
		return dtls.ClientWithOptions(handshakeConn{h}, &net.UDPAddr{}, clientOptions...)
	}
	return dtls.ServerWithOptions(handshakeConn{h}, &net.UDPAddr{}, serverOptions...)
}

func (h *Handshake) verifyPeer(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 0 || !strings.EqualFold(computeFingerprint(certificates[0]), h.config.PeerFingerprint) {
		return fmt.Errorf("the peer's certificate lacks the fingerprint %q", h.config.PeerFingerprint)
	}
	return nil
}

func deriveChannel(connection *dtls.Conn, isClient bool) (*Channel, error) {
	state, hasState := connection.ConnectionState()
	if profile, _ := connection.SelectedSRTPProtectionProfile(); !hasState || profile != dtls.SRTP_AEAD_AES_128_GCM {
		return nil, fmt.Errorf("the peer has selected the SRTP profile %d, expected AES-GCM", profile)
	}
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err := config.ExtractSessionKeysFromDTLS(&state, isClient); err != nil {
		return nil, err
	}
	return newChannel(config.Keys)
}

// handshakeConn is the net.PacketConn under a handshake.
type handshakeConn struct{ *Handshake }

func (c handshakeConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := c.Read(buffer, nil)
	return size, &net.UDPAddr{}, err
}

func (c handshakeConn) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	if !c.isSilent.Load() {
		c.config.Send(slices.Clone(datagram))
	}
	return len(datagram), nil
}

func (handshakeConn) LocalAddr() net.Addr                    { return &net.UDPAddr{} }
func (c handshakeConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (handshakeConn) SetWriteDeadline(time.Time) error       { return nil }
