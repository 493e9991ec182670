package page

import (
	"context"
	"slices"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/pagelink"
	"ringtalk/internal/network/rtpconn"
)

// link is web/src/core/link/link.ts. It implements pagelink.Output.
type link struct {
	connection *connection
	stream     *pagelink.Stream
	// socket and its directions are nil until it is open, and path until the gateway's offer.
	socket           *websocket.Conn
	uplink, downlink *tcpLink
	path             *rtpPath
	// flushTimer stands for the microtask that sends the messages of one task.
	flushTimer *client.Timer
	unread     []pagelink.Message
}

func newLink(c *connection) *link {
	l := &link{connection: c}
	l.stream, l.flushTimer = pagelink.NewStream(pagelink.PageRole, l), c.page.NewTimer(l.advance)
	return l
}

func (l *link) readMillis() pagelink.Millis {
	return pagelink.ConvertToMillis(clock.Time(l.connection.page.invokedAt))
}

func (l *link) send(message pagelink.Message) {
	l.stream.Queue(message)
	l.flushTimer.ResetAt(0)
}

// advance sends what is due. Like the page, it has no timer but the tick.
func (l *link) advance() {
	if !l.connection.isClosed() {
		l.stream.Flush(l.readMillis())
		l.stream.Advance(l.readMillis())
	}
}

func (l *link) receiveSocketMessages(messages []pagelink.Message) {
	for _, message := range messages {
		if offer := l.stream.ReceiveSocketMessage(message).Offer; offer != nil && !l.connection.isClosed() {
			l.openPath(*offer)
		}
	}
	l.dispatchMessages()
}

func (l *link) openPath(offer rtpconn.Offer) {
	page := l.connection.page
	path, fingerprint, err := openRTPPath(page, offer, pathHandler{
		OnOpen: func() { page.Invoke(func() { l.stream.OpenPath(l.readMillis()) }) },
		OnPayload: func(payload []byte) {
			datagram := slices.Clone(payload)
			page.Invoke(func() {
				l.stream.ReceiveDatagram(l.readMillis(), datagram)
				l.dispatchMessages()
			})
		},
	})
	if err != nil {
		page.config.OnError(err)
		return
	}
	l.path = path
	context.AfterFunc(l.connection.lifetime, func() { _ = page.config.Loop.Post(path.close) })
	l.WriteSocket(pagelink.Control{Fingerprint: fingerprint}.Encode())
}

func (l *link) dispatchMessages() {
	if len(l.unread) > 0 {
		l.connection.receiveMessages(l.unread)
		l.unread = l.unread[:0]
	}
	l.advance()
}

func (l *link) WriteSocket(message pagelink.Message) {
	messageType, content := message.GetType(), slices.Clone(message.Content)
	l.uplink.send(l.connection.page.invokedAt, len(content), func() {
		_ = l.socket.Write(context.Background(), messageType, content) // The reader notices a failure.
	})
}

func (l *link) SendDatagram(datagram []byte) { l.path.sendDatagram(datagram) }

// Deliver keeps the content without a copy, because this link never reuses what it passes to the stream.
func (l *link) Deliver(message pagelink.Message) { l.unread = append(l.unread, message) }

func (*link) AllowsRepeatedRepair() bool { return true }

func (*link) AllowsPrecaution() bool { return true }
