package pagelink

import (
	"net/netip"
	"sync/atomic"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/rtpconn"
)

// Server is the machine of a server's UDP port. It answers the pages' connectivity checks and handshakes, passes their
// packets to each link's Driver, and all other datagrams to the node. Unless a method says otherwise, it belongs to the
// port's loop.
type Server struct {
	machine.Machine
	port       *eventloop.Port
	getAddress func() netip.AddrPort
	endpoint   *rtpconn.Endpoint
	stats      struct {
		sentCount, receivedCount atomic.Uint64
		linkCount                atomic.Int64
	}
}

// Stats describes the datagram paths of a server's pages.
type Stats struct {
	SentCount, ReceivedCount uint64
	// LinkCount is the number of links that use datagrams now.
	LinkCount int64
}

// NewServer returns the machine to attach to port. getAddress returns the address at which pages reach port.
func NewServer(port *eventloop.Port, node machine.Machine, getAddress func() netip.AddrPort) (*Server, error) {
	endpoint, err := rtpconn.NewEndpoint(port, port.Loop().PostAsync, port.GetContentionDelay)
	return &Server{Machine: node, port: port, getAddress: getAddress, endpoint: endpoint}, err
}

// Stats is safe for concurrent use.
func (s *Server) Stats() Stats {
	return Stats{s.stats.sentCount.Load(), s.stats.receivedCount.Load(), s.stats.linkCount.Load()}
}

// HandleDatagram implements machine.Machine.
func (s *Server) HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte) {
	if s.endpoint.HandleDatagram(source, datagram) {
		s.stats.receivedCount.Add(1)
	} else {
		s.Machine.HandleDatagram(now, source, datagram)
	}
}
