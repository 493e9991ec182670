package pagelink

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/rtpconn"
)

// A repeated repair takes repairRoundCost from a budget to which each flush adds one. Repairs thus at most double a
// server's datagrams, also when its own link is what loses them.
const (
	repairRoundCost = 4
	maxRepairBudget = 4000
)

// Server is the machine of a server's UDP port. It handles the pages' datagrams, and passes all others to the node.
// Unless a method says otherwise, it belongs to the port's loop.
type Server struct {
	node       machine.Machine
	port       *eventloop.Port
	getAddress func() netip.AddrPort
	endpoint   *rtpconn.Endpoint
	scheduler  *clock.Scheduler
	// repairBudget is in datagrams.
	repairBudget int
	// isAdvancing says that Advance will take dueLinks without being woken.
	isAdvancing atomic.Bool
	stats       struct {
		sentCount, receivedCount atomic.Uint64
		linkCount                atomic.Int64
	}

	mutex sync.Mutex
	// dueLinks has the links that need Link.advance, and spareLinks is the buffer that replaces it.
	dueLinks, spareLinks []*Link
}

// Stats describes the datagram paths of a server's pages.
type Stats struct {
	SentCount, ReceivedCount uint64
	// LinkCount is the number of links that use datagrams now.
	LinkCount int64
}

// NewServer returns the machine to attach to port. getAddress returns the address at which pages reach port.
func NewServer(port *eventloop.Port, node machine.Machine, getAddress func() netip.AddrPort) (*Server, error) {
	endpoint, err := rtpconn.NewEndpoint(port, port.Post)
	return &Server{
		node: node, port: port, getAddress: getAddress, endpoint: endpoint,
		scheduler: clock.NewScheduler(eventloop.Now()), repairBudget: maxRepairBudget,
	}, err
}

// Stats is safe for concurrent use.
func (s *Server) Stats() Stats {
	return Stats{s.stats.sentCount.Load(), s.stats.receivedCount.Load(), s.stats.linkCount.Load()}
}

// HandleDatagram implements machine.Machine.
func (s *Server) HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte) {
	if !s.isAdvancing.Load() {
		s.isAdvancing.Store(true)
	}
	s.scheduler.SetTime(now)
	if s.endpoint.HandleDatagram(source, datagram) {
		s.stats.receivedCount.Add(1)
	} else {
		s.node.HandleDatagram(now, source, datagram)
	}
}

// Advance implements machine.Machine.
func (s *Server) Advance(now clock.Time) {
	s.isAdvancing.Store(true)
	s.node.Advance(now)
	s.scheduler.Advance(now)
	s.isAdvancing.Store(false)
	s.mutex.Lock()
	links := s.dueLinks
	s.dueLinks = s.spareLinks
	s.mutex.Unlock()
	s.repairBudget = min(s.repairBudget+len(links), maxRepairBudget)
	for _, link := range links {
		link.advance()
	}
	clear(links)
	s.spareLinks = links[:0]
}

// NextDeadline implements machine.Machine.
func (s *Server) NextDeadline() clock.Time {
	return min(s.node.NextDeadline(), s.scheduler.NextDeadline())
}

// scheduleLink is safe for concurrent use, and never blocks.
func (s *Server) scheduleLink(link *Link) {
	s.mutex.Lock()
	s.dueLinks = append(s.dueLinks, link)
	isFirst := len(s.dueLinks) == 1
	s.mutex.Unlock()
	if isFirst && !s.isAdvancing.Load() {
		s.port.RequestAdvance()
	}
}
