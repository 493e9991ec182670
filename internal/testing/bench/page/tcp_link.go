package page

import (
	"net/netip"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/netem"
)

const (
	// segmentBytes is the most data in one packet, and overheadBytes what TCP and TLS add beyond a UDP header.
	segmentBytes  = 1400
	overheadBytes = 46
	// minRetransmissionTimeout is that of Linux, which adds it to the round trip.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// tcpLink delays the messages of one direction of a connection as TCP would. A lost packet is sent again when
// the sender hears of a later one, or else after a timeout that doubles, and all later messages wait for it.
// Congestion control and the loss of acknowledgements are not modeled.
type tcpLink struct {
	page      *Page
	direction netem.Direction
	server    netip.AddrPort
	timer     *client.Timer
	packets   []packet
	// delay is the least one-way delay so far.
	delay time.Duration
}

type packet struct {
	size int
	// dueAt is the time of arrival or, if isLost, of the retransmission.
	dueAt     client.Time
	isLost    bool
	lossCount int
	// deliver is nil unless the packet completes its data.
	deliver func()
}

func newTCPLink(page *Page, direction netem.Direction, server netip.AddrPort) *tcpLink {
	l := &tcpLink{page: page, direction: direction, server: server}
	l.timer = page.NewTimer(l.advance)
	return l
}

// send calls deliver when size bytes that were written at sentAt have arrived.
func (l *tcpLink) send(sentAt client.Time, size int, deliver func()) {
	for ; size > 0; size -= segmentBytes {
		l.packets = append(l.packets, packet{size: min(size, segmentBytes) + overheadBytes})
		l.transmitPacket(sentAt, len(l.packets)-1)
	}
	l.packets[len(l.packets)-1].deliver = deliver
	l.armTimer()
}

func (l *tcpLink) transmitPacket(now client.Time, index int) {
	sent := &l.packets[index]
	delivery := l.page.config.Transmit(l.direction, l.server, sent.size, sent.isLost)
	if sent.isLost = delivery.Count == 0; sent.isLost {
		sent.dueAt = now.Add((2*l.delay + minRetransmissionTimeout) << sent.lossCount)
		sent.lossCount++
		return
	}
	if l.delay == 0 || delivery.Delays[0] < l.delay {
		l.delay = delivery.Delays[0]
	}
	sent.dueAt = now.Add(delivery.Delays[0])
	for earlier := range l.packets[:index] {
		if lost := &l.packets[earlier]; lost.isLost {
			lost.dueAt = min(lost.dueAt, sent.dueAt.Add(l.delay))
		}
	}
}

func (l *tcpLink) advance() {
	now := l.page.invokedAt
	for index := range l.packets {
		if l.packets[index].isLost && l.packets[index].dueAt <= now {
			l.transmitPacket(now, index)
		}
	}
	for len(l.packets) > 0 && l.packets[0].dueAt <= now && !l.packets[0].isLost {
		deliver := l.packets[0].deliver
		if l.packets = l.packets[1:]; deliver != nil {
			deliver()
		}
	}
	l.armTimer()
}

func (l *tcpLink) armTimer() {
	if len(l.packets) == 0 {
		return
	}
	dueAt := l.packets[0].dueAt
	for _, pending := range l.packets {
		if pending.isLost {
			dueAt = min(dueAt, pending.dueAt)
		}
	}
	l.timer.ResetAt(dueAt)
}
