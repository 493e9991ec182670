package signaling

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// UDPSocket can reply from the local address that a peer used. On all interfaces, the kernel would otherwise choose
// the source by the route, and a NAT or a connected socket would drop the reply.
type UDPSocket struct {
	*net.UDPConn
	// control is nil for a socket that is bound to one address.
	control []byte
}

// ListenUDP binds a socket to address.
func ListenUDP(address netip.AddrPort) (*UDPSocket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	socket := &UDPSocket{UDPConn: connection}
	if address.Addr().IsUnspecified() {
		const maxControlSize = 128
		socket.control = make([]byte, maxControlSize)
		// A host without IPv6 gives an IPv4 socket. Without either option, the kernel chooses the source.
		if ipv6.NewPacketConn(connection).SetControlMessage(ipv6.FlagDst, true) != nil {
			_ = ipv4.NewPacketConn(connection).SetControlMessage(ipv4.FlagDst, true)
		}
	}
	return socket, nil
}

// GetPort returns the local port.
func (s *UDPSocket) GetPort() uint16 { return s.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

// ReadDatagram returns an invalid local address if the socket has only one. It is not safe for concurrent use.
func (s *UDPSocket) ReadDatagram(buffer []byte) (size int, remote netip.AddrPort, local netip.Addr, err error) {
	size, controlSize, _, remote, err := s.ReadMsgUDPAddrPort(buffer, s.control)
	if err == nil && controlSize > 0 {
		var version4 ipv4.ControlMessage
		var version6 ipv6.ControlMessage
		if version6.Parse(s.control[:controlSize]) == nil && version6.Dst != nil {
			local, _ = netip.AddrFromSlice(version6.Dst)
		} else if version4.Parse(s.control[:controlSize]) == nil {
			local, _ = netip.AddrFromSlice(version4.Dst)
		}
	}
	return size, unmapAddress(remote), local.Unmap(), err
}

// WriteDatagram sends from local if the host can, and otherwise from any address. A failure equals packet loss.
func (s *UDPSocket) WriteDatagram(datagram []byte, remote netip.AddrPort, local netip.Addr) {
	if s.control != nil && local.IsValid() && local.Is4() == remote.Addr().Is4() {
		control := (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
		if local.Is4() {
			control = (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
		}
		if _, _, err := s.WriteMsgUDPAddrPort(datagram, control, remote); err == nil {
			return
		}
	}
	_, _ = s.WriteToUDPAddrPort(datagram, remote)
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
