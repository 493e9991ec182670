package admin

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/wsconn"
)

// After a partition, TCP delivers a request whose client has closed its socket, and the close only later. A client
// sends its request after the connection's start or previous response, which bounds the request's delay. If that
// bound is long, a change starts only after a round trip has shown that the socket is still open.

const maxUnconfirmedDelay = time.Second

type connectionKey struct{}

// clientConnection serves one request at a time.
type clientConnection struct {
	net.Conn
	idleSince clock.Time
}

// WithConnection is the http.Server.ConnContext of a Handler.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &clientConnection{connection, eventloop.Now()})
}

// findConnection returns nil for an in-process request.
func (r *request) findConnection() *clientConnection {
	if _, hasConnection := r.writer.(http.Hijacker); !hasConnection {
		return nil
	}
	connection, _ := r.Context().Value(connectionKey{}).(*clientConnection)
	return connection
}

func (r *request) markConnectionIdle() {
	if connection := r.findConnection(); connection != nil {
		connection.idleSince = eventloop.Now()
	}
}

// confirmClient fails if the client of a change that may have been delayed has disconnected.
func (r *request) confirmClient() error {
	connection := r.findConnection()
	if connection == nil || r.Method == http.MethodGet || eventloop.Now().Sub(connection.idleSince) < maxUnconfirmedDelay {
		return nil
	}
	if err := wsconn.ConfirmPeer(r.Context(), connection.Conn); err != nil {
		return fmt.Errorf("the client of %s %s has disconnected: %w", r.Method, r.URL.Path, err)
	}
	return nil
}
