package sip

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
)

const maxMediaDatagramSize = 1500

// mediaSocket exchanges the datagrams of one stream with one caller. It is safe for concurrent use.
type mediaSocket struct {
	socket *net.UDPConn

	mutex sync.Mutex
	// offered is the caller's address in the SDP offer.
	offered netip.AddrPort
	// signalling is the source of the INVITE, which is the caller's public address if it is behind NAT.
	signalling netip.Addr
	// latched is the first source that was accepted.
	latched netip.AddrPort
}

// bindMediaSockets binds an even port for RTP and the next one for RTCP, which includes floor control.
func bindMediaSockets(address netip.Addr, ports PortRange) (audio, control *mediaSocket, err error) {
	bindPort := func(port int) (*mediaSocket, error) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, uint16(port))))
		return &mediaSocket{socket: socket}, err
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

func getLocalPort(socket *net.UDPConn) uint16 {
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

// setRemoteAddress sets the caller's addresses. An invalid offered address disables the stream.
func (m *mediaSocket) setRemoteAddress(offered netip.AddrPort, signalling netip.Addr) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if offered != m.offered || signalling != m.signalling {
		m.offered, m.signalling, m.latched = offered, signalling, netip.AddrPort{}
	}
}

// receivePackets calls handle for each datagram from the caller that parse accepts, until the
// socket is closed. The packet is valid only during the call.
func receivePackets[Packet any](m *mediaSocket, parse func([]byte) (Packet, bool), handle func(Packet)) {
	buffer := make([]byte, maxMediaDatagramSize)
	for {
		size, source, err := m.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if packet, isValid := parse(buffer[:size]); isValid && m.acceptSource(source) {
			handle(packet)
		}
	}
}

// acceptSource accepts the offered address, and the first other port of the caller's IP addresses.
func (m *mediaSocket) acceptSource(source netip.AddrPort) bool {
	source = netip.AddrPortFrom(source.Addr().Unmap(), source.Port())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isCallerHost := source.Addr() == m.offered.Addr() || source.Addr() == m.signalling
	if source == m.offered || (isCallerHost && m.offered.IsValid() && !m.latched.IsValid()) {
		m.latched = source
	}
	return source == m.latched
}

// sendPacket sends to the offered address, or to the latched one if the caller is behind NAT.
func (m *mediaSocket) sendPacket(packet interface{ Marshal() ([]byte, error) }) {
	m.mutex.Lock()
	destination := m.offered
	if m.latched.IsValid() && m.latched.Addr() != m.offered.Addr() {
		destination = m.latched
	}
	m.mutex.Unlock()
	if datagram, err := packet.Marshal(); err == nil {
		_, _ = m.socket.WriteToUDPAddrPort(datagram, destination) // A failure is equivalent to packet loss.
	}
}
