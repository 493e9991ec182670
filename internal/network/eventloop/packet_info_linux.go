//go:build !portable

package eventloop

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// packetInfoMessage is the control message with a datagram's local address: IP_PKTINFO on an IPv4
// socket, and IPV6_PKTINFO on an IPv6 socket, also for its IPv4 datagrams.
type packetInfoMessage struct {
	header unix.Cmsghdr
	// info holds an in_pktinfo or an in6_pktinfo.
	info unix.Inet6Pktinfo
}

func enablePacketInfo(descriptor int, isIPv4Socket bool) error {
	if isIPv4Socket {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func (m *packetInfoMessage) getIPv4Info() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&m.info))
}

// encodeSource returns the size of the message.
func (m *packetInfoMessage) encodeSource(source netip.Addr, isIPv4Socket bool) (size int) {
	if isIPv4Socket {
		m.header.Level, m.header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.CmsgLen(unix.SizeofInet4Pktinfo)
		*m.getIPv4Info() = unix.Inet4Pktinfo{Spec_dst: source.As4()}
	} else {
		m.header.Level, m.header.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		size = unix.CmsgLen(unix.SizeofInet6Pktinfo)
		m.info = unix.Inet6Pktinfo{Addr: source.As16()}
	}
	m.header.SetLen(size)
	return size
}

func (m *packetInfoMessage) decodeDestination() netip.Addr {
	if m.header.Level == unix.IPPROTO_IP {
		return netip.AddrFrom4(m.getIPv4Info().Addr)
	}
	return netip.AddrFrom16(m.info.Addr).Unmap()
}
