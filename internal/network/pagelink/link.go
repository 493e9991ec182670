package pagelink

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/rtpconn"
	"ringtalk/internal/network/wsconn"
)

const (
	// While maxUnreadBytes wait for Read, the link accepts nothing, and the page's messages wait in its WebSocket.
	maxUnreadBytes = 64 << 10
	// unreadMessageOverhead makes empty messages count against that limit.
	unreadMessageOverhead = 32
	// socketReadTimeout is never reached: Read has the timeout, because datagrams may carry all messages.
	socketReadTimeout = 24 * time.Hour
)

// Link is the gateway's end of a link. One goroutine may use Read, and any the rest. Only Read, Ping and
// MarkAuthenticated block.
type Link struct {
	server *Server
	socket *wsconn.Socket
	// isReadable and isWritable each hold a signal that unread has changed.
	isReadable, isWritable chan struct{}
	// readTimer belongs to Read. It is nil before the first call.
	readTimer *time.Timer
	// session belongs to the server's loop. It and driver are nil before the offer.
	session *rtpconn.Session
	driver  *Driver

	mutex  sync.Mutex
	stream Stream
	// channel and timer are nil until the handshake is complete. timer fires at deadline.
	channel                                                     *rtpconn.Channel
	route                                                       eventloop.Route
	timer                                                       *clock.Timer
	deadline                                                    Millis
	isDue, isClosed, isCounted, hasSocketOutput, hasFingerprint bool
	unread                                                      []Message
	unreadBytes                                                 int
	readErr                                                     error
	// isReadWaiting says that Read has returned all messages, and that its caller has finished with them.
	isReadWaiting bool
	deliveredAt   clock.Time
	handleInline  func(Message) bool
}

// NewLink returns a link that takes over socket. It is safe for concurrent use.
func (s *Server) NewLink(socket *wsconn.Socket) *Link {
	l := &Link{server: s, socket: socket, isReadable: make(chan struct{}, 1), isWritable: make(chan struct{}, 1)}
	l.stream, l.deadline = *NewStream(GatewayRole, (*linkOutput)(l)), Never
	return l
}

// MarkAuthenticated protects the socket's slot, and offers the page the datagram path, which driver will run.
// It waits for the server's loop. Call it at most once, before Close.
func (l *Link) MarkAuthenticated(driver *Driver) {
	l.socket.MarkAuthenticated()
	port := l.server.port
	var offer rtpconn.Offer
	err := port.Loop().Call(func() {
		l.driver, l.session = driver, l.server.endpoint.OpenSession(rtpconn.Handler{
			OnOpen: func(channel *rtpconn.Channel, address netip.AddrPort) {
				route := port.FindRoute(address)
				driver.loop.PostAsync(func() { l.openPath(channel, route) })
			},
			OnPacket: func(source netip.AddrPort, packet []byte) { driver.queuePacket(l, port.FindRoute(source), packet) },
		})
		offer = l.session.BuildOffer(l.server.getAddress())
	})
	if err == nil {
		l.mutex.Lock()
		defer l.unlock()
		(*linkOutput)(l).WriteSocket(Control{Offer: &offer}.Encode())
	}
}

// useSession runs operation on the server's loop, if the link has a session by then.
func (l *Link) useSession(operation func(*rtpconn.Session)) {
	l.server.port.Loop().PostAsync(func() {
		if l.session != nil {
			operation(l.session)
		}
	})
}

// SetInlineHandler offers handle each message that arrives while Read is waiting, which saves a wake-up. Read returns
// those that it does not take. handle must not block, call the link, or retain the content.
func (l *Link) SetInlineHandler(handle func(Message) (isTaken bool)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handleInline = handle
}

// SetReadLimit makes a message of more than byteCount bytes end the connection.
func (l *Link) SetReadLimit(byteCount int64) { l.socket.SetReadLimit(byteCount) }

// Ping is that of the WebSocket, which a browser answers also while the page's scripts are frozen.
func (l *Link) Ping(ctx context.Context) error { return l.socket.Ping(ctx) }

// UsesDatagrams reports whether the link repairs losses itself, instead of TCP.
func (l *Link) UsesDatagrams() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stream.UsesDatagrams()
}

// IsSlow is that of Stream.
func (l *Link) IsSlow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stream.IsSlow()
}

// Queue adds a copy of content to the next Flush.
func (l *Link) Queue(messageType websocket.MessageType, content []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stream.Queue(Message{messageType == websocket.MessageBinary, content})
}

// Flush sends the queued messages.
func (l *Link) Flush() {
	l.mutex.Lock()
	defer l.unlock()
	l.flushLocked()
}

// RequestCopies is that of Stream.
func (l *Link) RequestCopies() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stream.RequestCopies()
}

// FlushAudio is Flush after Stream.AnnounceNext and, unless deadline is zero, Stream.SetDeadline.
func (l *Link) FlushAudio(nextAt, deadline clock.Time) {
	l.mutex.Lock()
	defer l.unlock()
	if deadline != 0 {
		l.stream.SetDeadline(ConvertToMillis(deadline))
	}
	l.stream.AnnounceNext(ConvertToMillis(nextAt))
	l.flushLocked()
}

func (l *Link) flushLocked() {
	if l.stream.Flush(ConvertToMillis(eventloop.Now())); l.stream.NextDeadline() != Never {
		l.scheduleAdvance()
	}
}

// Send is Queue followed by Flush.
func (l *Link) Send(messageType websocket.MessageType, content []byte) {
	l.Queue(messageType, content)
	l.Flush()
}

// Read returns the next message. An error, such as the timeout or the failure of a write, is final.
func (l *Link) Read(timeout time.Duration) (websocket.MessageType, []byte, error) {
	if l.readTimer == nil {
		l.readTimer = time.NewTimer(timeout)
		go l.readSocket()
	}
	for l.readTimer.Reset(timeout); ; {
		if message, isPresent, err := l.takeMessage(); isPresent || err != nil {
			return message.GetType(), message.Content, err
		}
		select {
		case <-l.isReadable:
		case <-l.readTimer.C:
			l.mutex.Lock()
			remainingTime := timeout - eventloop.Now().Sub(l.deliveredAt) // An inline message counts too.
			l.mutex.Unlock()
			if remainingTime <= 0 {
				return 0, nil, os.ErrDeadlineExceeded
			}
			l.readTimer.Reset(remainingTime)
		}
	}
}

func (l *Link) takeMessage() (message Message, isPresent bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReadWaiting = len(l.unread) == 0; l.isReadWaiting {
		return Message{}, false, l.readErr
	}
	if l.unreadBytes >= maxUnreadBytes {
		sendSignal(l.isWritable)
	}
	message, l.unread[0], l.unread = l.unread[0], Message{}, l.unread[1:]
	l.unreadBytes -= len(message.Content) + unreadMessageOverhead
	return message, true, nil
}

func (l *Link) readSocket() {
	for isOpen := true; isOpen; {
		messageType, content, err := l.socket.Read(socketReadTimeout)
		message := Message{messageType == websocket.MessageBinary, content}
		l.mutex.Lock()
		if l.readErr = cmp.Or(l.readErr, err); l.readErr != nil {
			sendSignal(l.isReadable)
		} else if control := l.stream.ReceiveSocketMessage(message); control.Fingerprint != "" && !l.hasFingerprint {
			l.hasFingerprint = true
			l.useSession(func(session *rtpconn.Session) { session.SetPeerFingerprint(control.Fingerprint) })
		}
		for l.unreadBytes >= maxUnreadBytes && l.readErr == nil {
			l.mutex.Unlock()
			<-l.isWritable
			l.mutex.Lock()
		}
		isOpen = l.readErr == nil
		l.mutex.Unlock()
	}
}

// Abort closes the TCP connection after the flushed messages, which makes Read fail.
func (l *Link) Abort() {
	l.mutex.Lock()
	l.stream.FallBack(ConvertToMillis(eventloop.Now()))
	l.readErr, l.isClosed, l.unread = cmp.Or(l.readErr, net.ErrClosed), true, nil
	l.scheduleAdvance()
	l.unlock()
	l.socket.Abort()
	sendSignal(l.isReadable)
	sendSignal(l.isWritable)
}

// Close releases the link. Call it once, after the last Read.
func (l *Link) Close() {
	l.Abort()
	l.useSession((*rtpconn.Session).Close)
	l.socket.Close()
}

// unlock releases the mutex, and then writes what the stream has passed to the socket.
func (l *Link) unlock() {
	hasSocketOutput := l.hasSocketOutput
	l.hasSocketOutput = false
	if l.mutex.Unlock(); hasSocketOutput {
		l.socket.Flush()
	}
}

// scheduleAdvance requires the mutex.
func (l *Link) scheduleAdvance() {
	if !l.isDue && l.channel != nil {
		l.isDue = true
		l.driver.scheduleLink(l)
	}
}

// openPath and the following methods belong to the driver's loop.
func (l *Link) openPath(channel *rtpconn.Channel, route eventloop.Route) {
	l.mutex.Lock()
	defer l.unlock()
	l.channel, l.route, l.timer = channel, route, l.driver.loop.Scheduler().NewTimer(l.handleTimer)
	l.stream.OpenPath(l.readMillis())
	l.advanceStream()
}

func (l *Link) readMillis() Millis { return ConvertToMillis(l.driver.loop.Scheduler().Now()) }

func (l *Link) receivePacket(route eventloop.Route, packet []byte) {
	l.mutex.Lock()
	defer l.unlock()
	if l.isClosed || l.channel == nil || l.unreadBytes >= maxUnreadBytes {
		return
	}
	if datagram := l.channel.Open(packet); datagram != nil {
		l.route = route
		l.stream.ReceiveDatagram(l.readMillis(), datagram)
		l.advanceStream()
	}
}

func (l *Link) handleTimer() {
	l.mutex.Lock()
	defer l.unlock()
	l.deadline = Never
	l.advanceStream()
}

func (l *Link) advance() {
	l.mutex.Lock()
	defer l.unlock()
	l.isDue = false
	l.advanceStream()
}

func (l *Link) advanceStream() {
	deadline := Never
	if !l.isClosed {
		l.stream.Advance(l.readMillis())
		deadline = l.stream.NextDeadline()
	}
	switch deadline {
	case l.deadline:
	case Never:
		l.timer.Stop()
	default:
		l.timer.ResetAt(deadline.ConvertToTime())
	}
	l.deadline = deadline
	if l.isCounted != l.stream.UsesDatagrams() {
		if l.isCounted = !l.isCounted; l.isCounted {
			l.server.stats.linkCount.Add(1)
		} else {
			l.server.stats.linkCount.Add(-1)
		}
	}
}

// linkOutput is the Output of a link's stream. Its callers hold the mutex.
type linkOutput Link

func (o *linkOutput) WriteSocket(message Message) {
	o.hasSocketOutput = true
	o.socket.Queue(message.GetType(), message.Content)
}

func (o *linkOutput) SendDatagram(datagram []byte) {
	o.server.stats.sentCount.Add(1)
	o.socket.CountWrite()
	o.driver.packet = o.channel.Seal(o.driver.packet[:0], datagram)
	o.driver.sender.SendDatagram(o.route, o.driver.packet)
}

func (o *linkOutput) Deliver(message Message) {
	o.deliveredAt = eventloop.Now()
	if o.isReadWaiting && len(o.unread) == 0 && o.handleInline != nil && o.handleInline(message) {
		return
	}
	o.unread = append(o.unread, Message{message.IsBinary, slices.Clone(message.Content)})
	o.unreadBytes += len(message.Content) + unreadMessageOverhead
	sendSignal(o.isReadable)
}

func (o *linkOutput) AllowsRepeatedRepair() bool {
	if o.driver.repairBudget < repairRoundCost {
		return false
	}
	o.driver.repairBudget -= repairRoundCost
	return true
}

func (o *linkOutput) AllowsPrecaution() bool {
	return o.driver.repairBudget > precautionReserve && o.AllowsRepeatedRepair()
}

// GetType returns the type of m on a WebSocket.
func (m Message) GetType() websocket.MessageType {
	if m.IsBinary {
		return websocket.MessageBinary
	}
	return websocket.MessageText
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
