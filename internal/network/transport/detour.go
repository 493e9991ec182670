package transport

import (
	"net/netip"

	"ringtalk/internal/base/wire"
)

// detourTable has the destinations whose datagrams another node carries. Sessions are encrypted end to end, so they
// are the same on either path, and their clock bounds hold on both.
type detourTable struct {
	senders map[netip.AddrPort]func(datagram []byte)
	// isBypassed is true during SendDirectly, and isReceiving during HandleDetouredDatagram.
	isBypassed, isReceiving bool
}

func (t *detourTable) findSender(destination netip.AddrPort) func(datagram []byte) {
	if len(t.senders) == 0 || t.isBypassed {
		return nil
	}
	return t.senders[destination]
}

// SetDetour passes all datagrams for destination to send, or again to the network if send is nil. send must neither
// retain the datagram nor use the endpoint.
func (e *Endpoint) SetDetour(destination netip.AddrPort, send func(datagram []byte)) {
	if send == nil {
		delete(e.detours.senders, destination)
		return
	}
	if e.detours.senders == nil {
		e.detours.senders = map[netip.AddrPort]func([]byte){}
	}
	e.detours.senders[destination] = send
}

// HandleDetouredDatagram is HandleDatagram for a datagram that arrived inside a message. It may modify datagram.
func (e *Endpoint) HandleDetouredDatagram(source netip.AddrPort, datagram []byte) {
	if e.detours.isReceiving {
		e.CountDrop(DropMalformed) // Detours are not nested.
		return
	}
	e.detours.isReceiving = true
	e.dispatchDatagram(source, datagram)
	e.detours.isReceiving = false
}

// SendDirectly sends an unfragmented message in a datagram of its own, which takes no detour.
func (s *Session) SendDirectly(kind wire.Kind, payload []byte) {
	s.flushNow()
	s.Send(kind, payload)
	s.endpoint.detours.isBypassed = true
	s.flushNow()
	s.endpoint.detours.isBypassed = false
}
