package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
)

const (
	// readTimeout closes the WebSocket of a page that has stopped sending its ping every second.
	readTimeout = 5 * time.Second
	// maxMessageSize bounds one message from a page whose credentials no server has accepted yet.
	// Afterwards the largest is the upload of a burst.
	maxMessageSize              = 128 << 10
	maxAuthenticatedMessageSize = 1 << 20
	// maxQueuedMessages holds the unexpired frames of 50 bursts. A page that falls further behind is
	// disconnected.
	maxQueuedMessages = 1024
)

var errSlowPage = fmt.Errorf("more than %d messages are waiting for the page", maxQueuedMessages)

type queuedMessage struct {
	messageType websocket.MessageType
	content     []byte
}

// page is one WebSocket. Its send methods never block and are safe for concurrent use.
type page struct {
	gateway       *Gateway
	socket        *websocket.Conn
	remoteAddress string
	outgoing      chan queuedMessage
	disconnect    context.CancelCauseFunc
	// delegationRequest is the latest one that was sent.
	delegationRequest atomic.Pointer[identity.DelegationRequest]
}

func newPage(gateway *Gateway, socket *websocket.Conn, remoteAddress string) *page {
	socket.SetReadLimit(maxMessageSize)
	return &page{
		gateway: gateway, socket: socket, remoteAddress: remoteAddress,
		outgoing: make(chan queuedMessage, maxQueuedMessages),
	}
}

// serve runs the page until it disconnects, and returns the cause.
func (p *page) serve(ctx context.Context) error {
	defer p.socket.CloseNow() //nolint:errcheck // The peer may have closed the connection already.
	ctx, p.disconnect = context.WithCancelCause(ctx)
	defer p.disconnect(nil)
	session, err := p.receiveHello(ctx)
	if err != nil {
		rejection := gatewayMessage{"type": "rejected", "error": err.Error(), "rejection": classifyRejection(err)}
		return errors.Join(err, wsjson.Write(ctx, p.socket, rejection))
	}
	defer session.floors.close()
	defer session.cancelDownload()
	go func() { p.disconnect(p.writeMessages(ctx)) }()
	go func() { p.disconnect(session.handset.Run(ctx)) }()
	go func() { p.disconnect(session.reportGatewayState(ctx)) }()
	for ctx.Err() == nil {
		if err := p.receiveMessage(ctx, session); err != nil {
			p.disconnect(err)
		}
	}
	return context.Cause(ctx)
}

func (p *page) receiveHello(ctx context.Context) (*session, error) {
	request, err := p.newDelegationRequest()
	if err == nil {
		err = wsjson.Write(ctx, p.socket, request)
	}
	if err != nil {
		return nil, err
	}
	_, content, err := p.readMessage(ctx)
	if err != nil {
		return nil, err
	}
	hello, err := parsePageMessage(content)
	if err != nil {
		return nil, err
	}
	credentials, err := p.readCredentials(hello)
	if err != nil {
		return nil, err
	}
	// The page needs a clock sample before the first frame or lease.
	p.sendPong(hello.SentAt)
	return startSession(p, credentials, hello)
}

func (p *page) receiveMessage(ctx context.Context, session *session) error {
	messageType, content, err := p.readMessage(ctx)
	if err != nil {
		return err
	}
	if messageType == websocket.MessageBinary {
		return session.transmitFrame(content)
	}
	message, err := parsePageMessage(content)
	if err != nil {
		return err
	}
	return session.handleMessage(ctx, message)
}

func (p *page) readMessage(ctx context.Context) (websocket.MessageType, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return p.socket.Read(ctx)
}

func (p *page) writeMessages(ctx context.Context) error {
	for {
		select {
		case message := <-p.outgoing:
			if err := p.socket.Write(ctx, message.messageType, message.content); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *page) sendPong(sentAt float64) {
	p.sendMessage(gatewayMessage{"type": "pong", "sentAt": sentAt, "now": convertToMillis(client.Now())})
}

func (p *page) sendMessage(message gatewayMessage) {
	content, err := json.Marshal(message)
	if err != nil {
		p.disconnect(err)
		return
	}
	p.queueMessage(queuedMessage{websocket.MessageText, content})
}

func (p *page) sendFrame(frame Frame) {
	p.queueMessage(queuedMessage{websocket.MessageBinary, frame.Append(nil)})
}

func (p *page) queueMessage(message queuedMessage) {
	select {
	case p.outgoing <- message:
	default:
		p.disconnect(errSlowPage)
	}
}
