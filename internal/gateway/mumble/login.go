package mumble

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/gateway/mumble/protocol"
)

const (
	// protocolVersion is 1.3.0, which makes later clients use that release's voice packets.
	protocolVersion = 1<<16 | 3<<8
	loginTimeout    = 20 * time.Second
	// maxLoginMessages may precede Authenticate.
	maxLoginMessages = 8
	// maxPendingConnections await their login. The oldest gives way to a further one.
	maxPendingConnections = 4096
	// clientTimeout ends a silent connection. Clients ping every 5 s.
	clientTimeout = 30 * time.Second

	// A client is read at messagesPerSecond after messageBurst, which covers 10 s of stalled voice. A control message
	// counts controlMessageCost times, because it can cause a request to the servers.
	messagesPerSecond, messageBurst, controlMessageCost = 200, 2000, 20
)

// pendingConnections lists the connections before their login, oldest first. It is safe for concurrent use.
type pendingConnections struct {
	mutex sync.Mutex
	list  list.List
}

func (p *pendingConnections) addConnection(added *connection) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.list.Len() >= maxPendingConnections {
		p.list.Remove(p.list.Front()).(*connection).abort()
	}
	element := p.list.PushBack(added)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.list.Remove(element)
	}
}

func (g *Gateway) serveConnection(ctx context.Context, c *connection) {
	defer c.closeAfterFlush()
	defer context.AfterFunc(ctx, c.abort)()
	removePending := g.pending.addConnection(c)
	login, err := readLogin(c)
	removePending()
	if err != nil {
		g.logger.Debug("connection ended before its login", "source", c.source, "error", err)
		return
	}
	user, cause, err := g.authenticateLogin(c, login)
	var started *session
	if err == nil {
		started, err = user.startSession(c, login.GetPassword())
	}
	if err != nil {
		g.failureLog.Do(func() { g.logger.Warn("Mumble login refused", "source", c.source, "error", err) })
		c.sendMessage(&protocol.Reject{Cause: &cause, Reason: new(formatPlainText(err.Error()))})
		return
	}
	user.logger.Info("Mumble client connected", "source", c.source)
	defer g.watchForUDPVoice(c, user)()
	err = readMessages(ctx, c, started)
	user.update(func() { user.endSession(started, nil) })
	user.logger.Info("Mumble client disconnected", "source", c.source, "reason", err)
}

func readLogin(c *connection) (*protocol.Authenticate, error) {
	deadline := time.Now().Add(loginTimeout)
	if err := c.shakeHands(deadline); err != nil {
		return nil, err
	}
	c.sendMessage(&protocol.Version{Version: new(uint32(protocolVersion)), Release: new(gatewayName)})
	for range maxLoginMessages {
		message, err := c.readMessage(deadline)
		if login, isLogin := message.(*protocol.Authenticate); isLogin || err != nil {
			return login, err
		}
	}
	return nil, fmt.Errorf("no login within %d messages", maxLoginMessages)
}

// authenticateLogin gives an unknown user the answer to a wrong password.
func (g *Gateway) authenticateLogin(
	c *connection, login *protocol.Authenticate,
) (user *account, cause protocol.Reject_Cause, err error) {
	name := login.GetUsername()
	if !login.GetSupportsOpus() {
		return nil, protocol.Reject_WRONG_VERSION, errors.New("the client does not support the Opus codec")
	} else if identity.ValidateName(name) != nil {
		return nil, protocol.Reject_OTHER, errors.New("the user name is not the name of a handset")
	}
	err = g.logins.checkLogin(time.Now(), c.source.Addr(), name, func() error {
		if found, exists := g.accounts.Load(name); exists {
			if user = found.(*account); user.password.Load().matchesPassword(login.GetPassword()) {
				return nil
			}
		}
		cause = protocol.Reject_WRONG_PASSWORD
		return fmt.Errorf("wrong password for user %q, or no such account", name)
	})
	return user, cause, err
}

func readMessages(ctx context.Context, c *connection, s *session) error {
	for limiter := rate.NewLimiter(messagesPerSecond, messageBurst); ; {
		message, err := c.readMessage(time.Now().Add(clientTimeout))
		if errors.Is(err, protocol.ErrSkipped) {
			message = err
		} else if err != nil {
			return err
		}
		cost := controlMessageCost
		if _, isVoice := message.(protocol.Datagram); isVoice {
			cost = 1
		}
		if err := limiter.WaitN(ctx, cost); err != nil {
			return err
		}
		if ping, isPing := message.(*protocol.Ping); isPing {
			c.sendMessage(&protocol.Ping{Timestamp: ping.Timestamp})
		}
		s.update(func() {
			s.noteContact(time.Now())
			s.handleMessage(message)
		})
	}
}
