package eventloop

import (
	"encoding/binary"
	"net/netip"
	"sync"

	"ringtalk/internal/base/machine"
)

// maxShortcutBytes bounds each direction of a shortcut, as a socket's buffer would.
const maxShortcutBytes = machine.ReceiveBufferBytes

// shortcut carries the datagrams between the ports of one loop and a server's port in the same
// process, without a system call. The server sees each port under an address of machine.InProcessPrefix.
type shortcut struct {
	serverAddress       netip.AddrPort
	index               uint32
	toServer, toClients mailbox
	// clients and lastClient belong to the clients' loop.
	clients    map[uint32]*Port
	lastClient uint32
}

// mailbox is one direction of a shortcut.
type mailbox struct {
	receiver *Loop
	deliver  func(client uint32, datagram []byte)
	// drainCall is drain. It is kept to save an allocation.
	drainCall func()
	mutex     sync.Mutex
	// pending has client[4] length[2] and the content of each datagram. drained belongs to the receiver.
	pending, drained []byte
}

const mailboxHeaderSize = 6

// AddShortcut makes the datagrams between the ports of clients and address, which is that of p, stay in memory.
// Call it on the loop of p, before clients has another port. clients may be that loop. A repeated call has no effect.
func (p *Port) AddShortcut(clients *Loop, address netip.AddrPort) {
	if clients.shortcut != nil {
		return
	}
	s := &shortcut{serverAddress: address, index: uint32(len(p.shortcuts)), clients: map[uint32]*Port{}}
	s.toServer.open(p.loop, func(client uint32, datagram []byte) { p.deliver(s.buildAddress(client), datagram) })
	s.toClients.open(clients, func(client uint32, datagram []byte) {
		if port := s.clients[client]; port != nil {
			port.deliver(address, datagram)
		}
	})
	p.shortcuts, clients.shortcut = append(p.shortcuts, s), s
}

// Loop returns the loop of p. It is safe for concurrent use.
func (p *Port) Loop() *Loop { return p.loop }

func (s *shortcut) buildAddress(client uint32) netip.AddrPort {
	address := machine.InProcessPrefix.Addr().As16()
	binary.BigEndian.PutUint64(address[8:], uint64(s.index)<<32|uint64(client))
	return netip.AddrPortFrom(netip.AddrFrom16(address), 1)
}

// trySendInProcess reports whether destination is in this process. It discards a datagram for a port that is gone.
func (p *Port) trySendInProcess(destination netip.AddrPort, datagram []byte, encryption *machine.Encryption) bool {
	switch s := p.loop.shortcut; {
	case p.socket == nil:
	case s != nil && destination == s.serverAddress && len(p.shortcuts) == 0:
		if p.shortcutClient == 0 {
			s.lastClient++
			p.shortcutClient, s.clients[s.lastClient] = s.lastClient, p
		}
		s.toServer.push(p.shortcutClient, encryption.Seal(datagram))
	case machine.IsInProcess(destination):
		address := destination.Addr().As16()
		if index := binary.BigEndian.Uint32(address[8:]); int(index) < len(p.shortcuts) {
			p.shortcuts[index].toClients.push(binary.BigEndian.Uint32(address[12:]), encryption.Seal(datagram))
		}
	default:
		return false
	}
	return true
}

func (p *Port) leaveShortcut() {
	if p.shortcutClient != 0 {
		delete(p.loop.shortcut.clients, p.shortcutClient)
	}
}

func (m *mailbox) open(receiver *Loop, deliver func(client uint32, datagram []byte)) {
	m.receiver, m.deliver, m.drainCall = receiver, deliver, m.drain
}

func (m *mailbox) push(client uint32, datagram []byte) {
	m.mutex.Lock()
	wasEmpty := len(m.pending) == 0
	if len(m.pending) < maxShortcutBytes {
		m.pending = binary.BigEndian.AppendUint32(m.pending, client)
		m.pending = append(binary.BigEndian.AppendUint16(m.pending, uint16(len(datagram))), datagram...)
	}
	m.mutex.Unlock()
	if wasEmpty {
		m.receiver.PostAsync(m.drainCall)
	}
}

func (m *mailbox) drain() {
	m.mutex.Lock()
	m.pending, m.drained = m.drained[:0], m.pending
	m.mutex.Unlock()
	for remainder := m.drained; len(remainder) > 0; {
		end := mailboxHeaderSize + int(binary.BigEndian.Uint16(remainder[4:]))
		m.receiver.CountEvents(1)
		m.deliver(binary.BigEndian.Uint32(remainder), remainder[mailboxHeaderSize:end:end])
		remainder = remainder[end:]
	}
}
