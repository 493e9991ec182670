package pagelink

import (
	"sync"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
)

const (
	// A repeated repair takes repairRoundCost from a budget to which each flush adds one. Repairs thus at most double a
	// server's datagrams, also when its own link is what loses them.
	repairRoundCost = 4
	maxRepairBudget = 4000
	// precautionReserve is the part of the budget that precautions leave to repairs.
	precautionReserve = maxRepairBudget / 2
	// maxInboxBytes bounds the packets that wait for a driver, as a socket's buffer would.
	maxInboxBytes = machine.ReceiveBufferBytes
)

// Driver runs the datagram paths of the links of one event loop: their timers, encryption and output. That is the loop
// which produces their audio, so a batch stays on one core, and the server's own loop only sorts the input.
type Driver struct {
	server *Server
	loop   *eventloop.Loop
	sender *eventloop.RemoteSender
	// runCall is run. It is kept to save an allocation.
	runCall func()
	// repairBudget is in datagrams. It, taken and the buffer packet belong to the loop.
	repairBudget int
	taken        driverInput
	packet       []byte

	mutex       sync.Mutex
	pending     driverInput
	isScheduled bool
}

// driverInput is the work that other goroutines and the loop's other calls leave for a driver.
type driverInput struct {
	// dueLinks need Link.advance.
	dueLinks []*Link
	packets  []inboundPacket
	contents []byte
}

type inboundPacket struct {
	link  *Link
	route eventloop.Route
	size  int
}

// NewDriver returns a driver that runs on loop, which may be the server's own.
func (s *Server) NewDriver(loop *eventloop.Loop) *Driver {
	d := &Driver{server: s, loop: loop, sender: s.port.NewRemoteSender(loop), repairBudget: maxRepairBudget}
	d.runCall = d.run
	return d
}

// scheduleLink is safe for concurrent use, and never blocks.
func (d *Driver) scheduleLink(link *Link) {
	d.mutex.Lock()
	d.pending.dueLinks = append(d.pending.dueLinks, link)
	d.unlockAndSchedule()
}

// queuePacket copies packet. It is safe for concurrent use, and never blocks.
func (d *Driver) queuePacket(link *Link, route eventloop.Route, packet []byte) {
	d.mutex.Lock()
	if len(d.pending.contents) < maxInboxBytes {
		d.pending.packets = append(d.pending.packets, inboundPacket{link, route, len(packet)})
		d.pending.contents = append(d.pending.contents, packet...)
	}
	d.unlockAndSchedule()
}

func (d *Driver) unlockAndSchedule() {
	wasScheduled := d.isScheduled
	d.isScheduled = true
	if d.mutex.Unlock(); !wasScheduled {
		d.loop.PostAsync(d.runCall)
	}
}

func (d *Driver) run() {
	input := &d.taken
	d.mutex.Lock()
	*input, d.pending, d.isScheduled = d.pending, *input, false
	d.mutex.Unlock()

	d.loop.CountEvents(len(input.packets))
	contents := input.contents
	for _, packet := range input.packets {
		packet.link.receivePacket(packet.route, contents[:packet.size:packet.size])
		contents = contents[packet.size:]
	}
	d.repairBudget = min(d.repairBudget+len(input.dueLinks), maxRepairBudget)
	for _, link := range input.dueLinks {
		link.advance()
	}
	clear(input.packets)
	clear(input.dueLinks)
	*input = driverInput{input.dueLinks[:0], input.packets[:0], input.contents[:0]}
}
