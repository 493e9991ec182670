package sip

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"ringtalk/internal/gateway/sip/media"
	"ringtalk/internal/gateway/sip/signaling"
)

const (
	// maxMediaDatagramSize holds the longest Opus packet, which has 120 ms at 510 kbit/s.
	maxMediaDatagramSize = 8192
	// staleStreamTimeout is how long before the answer a call's ports are observed. It exceeds the longest packet.
	staleStreamTimeout = 150 * time.Millisecond
	// maxStaleStreams bounds mediaSocket.staleStreams.
	maxStaleStreams = 64
)

// evidence orders the reasons to take a packet as the caller's.
type evidence int

const (
	evidenceNone evidence = iota
	// evidenceHost is a source on one of the caller's IP addresses, which another phone behind its NAT may have too.
	evidenceHost
	// evidencePort is such a source with the offered port, which most NATs preserve.
	evidencePort
	// evidenceAddress is the offered address itself, and evidenceKey a packet that SRTP has authenticated.
	evidenceAddress
	evidenceKey
)

// streamID identifies the packets of one sender.
type streamID struct {
	source netip.AddrPort
	ssrc   uint32
}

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
	// latchEvidence is the strongest evidence of the latched stream since the latest SDP.
	latchEvidence evidence
	// awaitsAnswer is true until the caller is told the port. The streams that arrive before belong to earlier calls.
	awaitsAnswer bool
	staleStreams []streamID
	// foreignUses are other accounts' earlier calls on this pair of ports. A NAT may since have changed their sources.
	foreignUses []portUse
	// onLatch, if not nil, receives each new source or SSRC of the accepted stream.
	onLatch func(streamID)
	// audio is the call's RTP socket if this one is for floor control, and otherwise nil.
	audio *mediaSocket
	// local is the address at which that packet arrived, and before it the advertised one.
	local             netip.Addr
	inbound, outbound protection
}

// protection is the SRTP state of one direction. The zero value means plain RTP.
type protection struct {
	key     media.Key
	context *srtp.Context
	// ssrc is that of the latest authentic packet.
	ssrc uint32
	// continuations have the key of context and the rollover counters of the previous key, until a packet has shown
	// whether the caller keeps its counter, as RFC 3711 requires in section 3.3.1, or restarts it.
	continuations []*srtp.Context
}

func (p *protection) setKey(key media.Key) {
	if key == p.key {
		return
	}
	previous := *p
	if *p = (protection{key: key, context: key.NewContext(), ssrc: p.ssrc}); previous.context == nil || p.context == nil {
		return
	}
	if len(previous.continuations) > 0 {
		previous.context = previous.continuations[0]
	}
	if counter, exists := previous.context.ROC(p.ssrc); exists {
		for _, candidate := range []uint32{counter, counter + 1} {
			continuation := key.NewContext()
			continuation.SetROC(p.ssrc, candidate)
			p.continuations = append(p.continuations, continuation)
		}
	}
}

func (p *protection) decryptPacket(datagram []byte) []byte {
	var header rtp.Header
	for _, candidate := range append(slices.Clip(p.continuations), p.context) {
		if packet, err := candidate.DecryptRTP(nil, datagram, &header); err == nil {
			p.context, p.ssrc, p.continuations = candidate, header.SSRC, nil
			return packet
		}
	}
	return nil
}

// bindMediaSockets binds the first free one of candidates for RTP, and the next port for RTCP, which includes floor control.
func bindMediaSockets(config *Config, candidates []uint16) (audio, control *mediaSocket, err error) {
	ports := config.MediaPorts
	bindPort := func(port uint16) (*mediaSocket, error) {
		socket, err := signaling.ListenUDP(netip.AddrPortFrom(config.Listen.Addr(), port))
		return &mediaSocket{socket: socket, local: config.Advertise, awaitsAnswer: true}, err
	}
	for _, port := range candidates {
		if audio, err = bindPort(port); err != nil {
			continue
		}
		if control, err = bindPort(port + 1); err == nil {
			control.audio = audio
			return audio, control, nil
		}
		audio.socket.Close()
	}
	return nil, nil, fmt.Errorf("no free pair in media_ports %d to %d: %w", ports.First, ports.Last, err)
}

// setRemoteAddress sets the caller's addresses. An invalid offered address disables the stream. Each SDP may start a new
// stream, whose source a NAT can change although the addresses stay the same.
func (m *mediaSocket) setRemoteAddress(offered netip.AddrPort, signalling netip.Addr) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latchEvidence = evidenceNone; offered != m.offered || signalling != m.signalling {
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
		return m.inbound.decryptPacket(datagram)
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

// acceptStreams precedes the answer, which tells the caller the port.
func (m *mediaSocket) acceptStreams() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.awaitsAnswer = false
}

// latchSource accepts one stream of the caller's IP addresses. Only equal or stronger evidence of this call replaces it,
// and never silence: the phone of an earlier call may still send to the port. A stream that keeps its SSRC changes its
// source at once, as after a NAT's rebinding.
func (m *mediaSocket) latchSource(source netip.AddrPort, local netip.Addr, ssrc uint32) (isAccepted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stream := streamID{source, ssrc}
	if m.awaitsAnswer && len(m.staleStreams) < maxStaleStreams && !slices.Contains(m.staleStreams, stream) {
		m.staleStreams = append(m.staleStreams, stream)
	}
	found := m.rateStream(stream)
	isLatchedStream := m.latched.IsValid() && (source == m.latched || ssrc == m.latchedSSRC)
	isAccepted = found != evidenceNone && (isLatchedStream || found > m.latchEvidence || found >= evidenceAddress)
	if isAccepted && m.onLatch != nil && stream != (streamID{m.latched, m.latchedSSRC}) {
		m.onLatch(stream)
	}
	if isAccepted {
		m.latched, m.local, m.latchedSSRC, m.receivedAt = source, local, ssrc, time.Now()
		m.latchEvidence = max(m.latchEvidence, found)
	}
	return isAccepted
}

// rateStream requires m.mutex.
func (m *mediaSocket) rateStream(stream streamID) evidence {
	source := stream.source
	switch {
	case m.awaitsAnswer, !m.offered.IsValid(), source.Addr() != m.offered.Addr() && source.Addr() != m.signalling:
		return evidenceNone
	case m.inbound.context != nil:
		return evidenceKey
	case source == m.offered:
		return evidenceAddress
	case slices.Contains(m.staleStreams, stream), m.audio != nil && m.audio.isStaleSender(stream):
		return evidenceNone
	case m.mayBeForeign(stream):
		return evidenceNone
	case source.Port() == m.offered.Port():
		return evidencePort
	}
	return evidenceHost
}

// mayBeForeign reports whether stream may belong to one of foreignUses. Two phones can have the same fixed SSRC, and
// then only a source port that this call has offered, and the earlier one never had, identifies the caller.
// It requires m.mutex.
func (m *mediaSocket) mayBeForeign(stream streamID) bool {
	port := stream.source.Port()
	return slices.ContainsFunc(m.foreignUses, func(use portUse) bool {
		return use.SSRC == stream.ssrc && (port != m.offered.Port() || use.hasPhonePort(port))
	})
}

// isStaleSender reports whether the floor messages of stream come from the sender of a stale or foreign RTP stream.
func (m *mediaSocket) isStaleSender(stream streamID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isFromNextPort := func(source netip.AddrPort) bool {
		return source != m.latched && stream.source == netip.AddrPortFrom(source.Addr(), source.Port()+1)
	}
	return slices.ContainsFunc(m.foreignUses, func(use portUse) bool { return isFromNextPort(use.Source) }) ||
		slices.ContainsFunc(m.staleStreams, func(stale streamID) bool {
			return isFromNextPort(stale.source) || stale.source != m.latched && stale.ssrc == stream.ssrc && stale.ssrc != m.latchedSSRC
		})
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
