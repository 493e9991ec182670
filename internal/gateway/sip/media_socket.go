package sip

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/srtp/v3"

	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/gateway/sip/signaling"
)

const (
	// maxMediaDatagramSize holds the longest Opus packet, which has 120 ms at 510 kbit/s.
	maxMediaDatagramSize = 8192
	// sourceTimeout is how long the latched source must be silent before another stream may replace it.
	sourceTimeout = 500 * time.Millisecond
)

// mediaSocket exchanges the datagrams of one stream with one caller. It is safe for concurrent use.
type mediaSocket struct {
	socket *signaling.UDPSocket

	mutex sync.Mutex
	// offered is the caller's address in the SDP offer.
	offered netip.AddrPort
	// signalling is the source of the INVITE, which is the caller's public address if it is behind NAT.
	signalling netip.Addr
	// latched is the source of the latest accepted packet, which had latchedSSRC and arrived at receivedAt.
	latched     netip.AddrPort
	latchedSSRC uint32
	receivedAt  time.Time
	// local is the address at which that packet arrived, and before it the advertised one.
	local             netip.Addr
	inbound, outbound protection
}

// protection is the SRTP state of one direction. The zero value means plain RTP.
type protection struct {
	key     media.Key
	context *srtp.Context
}

func (p *protection) setKey(key media.Key) {
	if key != p.key {
		*p = protection{key, key.NewContext()}
	}
}

// bindMediaSockets binds an even port for RTP and the next one for RTCP, which includes floor control.
func bindMediaSockets(config *Config) (audio, control *mediaSocket, err error) {
	ports := config.MediaPorts
	bindPort := func(port int) (*mediaSocket, error) {
		socket, err := signaling.ListenUDP(netip.AddrPortFrom(config.Listen.Addr(), uint16(port)))
		return &mediaSocket{socket: socket, local: config.Advertise}, err
	}
	pairCount := (int(ports.Last) - int(ports.First) + 1) / 2
	firstPair := rand.IntN(pairCount)
	for attempt := range pairCount {
		port := int(ports.First) + 2*((firstPair+attempt)%pairCount)
		if audio, err = bindPort(port); err != nil {
			continue
		}
		if control, err = bindPort(port + 1); err == nil {
			return audio, control, nil
		}
		audio.socket.Close()
	}
	return nil, nil, fmt.Errorf("no free pair in media_ports %d to %d: %w", ports.First, ports.Last, err)
}

// setRemoteAddress sets the caller's addresses. An invalid offered address disables the stream.
func (m *mediaSocket) setRemoteAddress(offered netip.AddrPort, signalling netip.Addr) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if offered != m.offered || signalling != m.signalling {
		m.offered, m.signalling, m.latched = offered, signalling, netip.AddrPort{}
	}
}

func (m *mediaSocket) setKeys(inbound, outbound media.Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.inbound.setKey(inbound)
	m.outbound.setKey(outbound)
}

// decryptDatagram returns nil for a datagram that is forged or replayed, or whose key is still to be answered.
func (m *mediaSocket) decryptDatagram(datagram []byte) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.inbound.context != nil {
		datagram, _ = m.inbound.context.DecryptRTP(nil, datagram, nil) // It returns nil with an error.
	} else if m.outbound.context != nil {
		return nil
	}
	return datagram
}

// receivePackets calls handle for each datagram from the caller that parse accepts, until the
// socket is closed. The packet is valid only during the call.
func receivePackets[Packet any](
	m *mediaSocket, parse func([]byte) (_ Packet, ssrc uint32, isValid bool), handle func(Packet),
) {
	buffer := make([]byte, maxMediaDatagramSize)
	for {
		size, source, local, err := m.socket.ReadDatagram(buffer)
		if err != nil {
			return
		}
		if packet, ssrc, isValid := parse(m.decryptDatagram(buffer[:size])); isValid && m.latchSource(source, local, ssrc) {
			handle(packet)
		}
	}
}

// latchSource accepts the offered address, and one other port of the caller's IP addresses at a time.
// A stream that keeps its SSRC changes the port at once, as after a NAT's rebinding.
func (m *mediaSocket) latchSource(source netip.AddrPort, local netip.Addr, ssrc uint32) (isAccepted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isCallerHost := m.offered.IsValid() && (source.Addr() == m.offered.Addr() || source.Addr() == m.signalling)
	isLatchFree := !m.latched.IsValid() || time.Since(m.receivedAt) >= sourceTimeout
	isAccepted = source == m.offered || source == m.latched || isCallerHost && (isLatchFree || ssrc == m.latchedSSRC)
	if isAccepted {
		m.latched, m.local, m.latchedSSRC, m.receivedAt = source, local, ssrc, time.Now()
	}
	return isAccepted
}

func (m *mediaSocket) getReceiveTime() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.receivedAt
}

// sendPacket sends to the latched address, or else to the offered one. If they differ only in the port it
// sends to both: the caller may be behind a NAT whose address it knows, or may receive on a separate socket.
func (m *mediaSocket) sendPacket(packet interface{ Marshal() ([]byte, error) }) {
	datagram, err := packet.Marshal()
	m.mutex.Lock()
	offered, destination, local := m.offered, cmp.Or(m.latched, m.offered), m.local
	if err == nil && m.outbound.context != nil {
		datagram, err = m.outbound.context.EncryptRTP(nil, datagram, nil)
	}
	m.mutex.Unlock()
	if err != nil || destination.Addr().IsUnspecified() { // That address means call hold, but would reach this host.
		return
	}
	m.socket.WriteDatagram(datagram, destination, local)
	if destination != offered && destination.Addr() == offered.Addr() {
		m.socket.WriteDatagram(datagram, offered, local)
	}
}
