package harness

import (
	"context"
	"net"
	"net/netip"
)

// MaxDatagramSize is the size of a client's receive buffer, in bytes.
const MaxDatagramSize = 1500

// ListenUDP opens a UDP socket on the client's address.
func (c *Client) ListenUDP() (*net.UDPConn, error) {
	return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.Address, 0)))
}

// NewTCPDialer returns a dialer that connects from the client's address.
func (c *Client) NewTCPDialer() *net.Dialer {
	return &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.Address, 0))}
}

// ReceiveDatagrams calls handle for each datagram of socket on a new goroutine, and closes socket
// when ctx ends. Every system's clients receive on one goroutine per socket, because on loopback
// the sender's CPU time includes waking the receiver.
func ReceiveDatagrams(ctx context.Context, socket *net.UDPConn, handle func(source netip.AddrPort, datagram []byte)) {
	context.AfterFunc(ctx, func() { socket.Close() })
	go func() {
		buffer := make([]byte, MaxDatagramSize)
		for {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			handle(source, buffer[:size])
		}
	}()
}
