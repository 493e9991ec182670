package browser

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/pagelink"
)

const (
	// readTimeout closes the WebSocket of a page that has stopped sending its ping every 4 or 8 s.
	readTimeout = 15 * time.Second
	// maxMessageSize bounds one message from a page whose credentials no server has accepted yet.
	// Afterwards the largest is the upload of a burst.
	maxMessageSize              = 128 << 10
	maxAuthenticatedMessageSize = 1 << 20
)

// page is one link. Its send methods never block and are safe for concurrent use.
type page struct {
	gateway       *Gateway
	socket        *pagelink.Link
	remoteAddress string
	// isConsole is set by the hello.
	isConsole bool
	// receivedAt is the client.Time of the page's latest message.
	receivedAt atomic.Int64
	// linkDelay is the time.Duration that getLinkDelay returns.
	linkDelay  atomic.Int64
	isProbing  atomic.Bool
	disconnect context.CancelCauseFunc
	// delegationRequest is the latest one that was sent. It belongs to the goroutine that reads.
	delegationRequest     *identity.DelegationRequest
	delegationRequestedAt atomic.Pointer[time.Time]
}

// serve runs the page until it disconnects.
func (p *page) serve() {
	defer p.socket.Close()
	var ctx context.Context
	ctx, p.disconnect = context.WithCancelCause(p.gateway.lifetime)
	context.AfterFunc(ctx, p.socket.Abort)
	p.socket.SetReadLimit(maxMessageSize)
	if session, err := p.receiveHello(ctx); err != nil {
		p.sendMessage(gatewayMessage{"type": "rejected", "error": err.Error(), "rejection": classifyRejection(err)})
		p.disconnect(err)
	} else {
		session.run(ctx)
	}
	p.gateway.config.Logger.Debug("browser page disconnected",
		"remote_address", p.remoteAddress, "cause", context.Cause(ctx))
}

func (p *page) receiveHello(ctx context.Context) (*session, error) {
	if err := p.requestDelegation(); err != nil {
		return nil, err
	}
	hello, err := p.readControlMessage()
	if err == nil && hello.Type == "locate" {
		if err = p.answerLocate(ctx, hello); err == nil {
			hello, err = p.readControlMessage()
		}
	}
	if err != nil {
		return nil, err
	}
	credentials, err := p.readCredentials(hello)
	if err != nil {
		return nil, err
	}
	p.receivedAt.Store(int64(client.Now()))
	// The page needs a clock sample before the first frame or lease.
	p.sendPong(hello.SentAt)
	p.isConsole = credentials.Role != identity.RoleCrew
	return startSession(p, credentials, hello)
}

func (p *page) readControlMessage() (pageMessage, error) {
	_, content, err := p.socket.Read(readTimeout)
	if err != nil {
		return pageMessage{}, err
	}
	return parsePageMessage(content)
}

func (p *page) receiveMessage(ctx context.Context, session *session) error {
	messageType, content, err := p.socket.Read(readTimeout)
	if err != nil {
		return err
	}
	p.receivedAt.Store(int64(client.Now()))
	if messageType == websocket.MessageBinary {
		return session.receiveFrame(content)
	}
	message, err := parsePageMessage(content)
	if err != nil {
		return err
	}
	return session.handleMessage(ctx, message)
}

func (p *page) sendEvent(event EventFields) { p.sendMessage(eventMessage{"event", &event}) }

func (p *page) sendPong(sentAt float64) {
	p.sendMessage(pongMessage{"pong", sentAt, convertToMillis(client.Now()), p.gateway.load.stalls.isStalling.Load()})
}

func (p *page) sendMessage(message any) {
	p.queueMessage(message)
	p.socket.Flush()
}

func (p *page) queueMessage(message any) {
	content, err := json.Marshal(message)
	if err != nil {
		p.disconnect(err)
		return
	}
	p.socket.Queue(websocket.MessageText, content)
}
