// Package tunnel carries a handset's datagrams to one server over a WebSocket, one per binary message,
// for networks that block UDP. The datagrams keep their own encryption and authentication.
package tunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/httpapi"
)

const (
	// Path is that of the Handler on a server's HTTP listener.
	Path = "/v1/tunnel"
	// maxQueuedDatagrams is over a second of a talker's output. Further datagrams are lost.
	maxQueuedDatagrams = 64
	// closeTimeout is how long Close lets the queued datagrams leave.
	closeTimeout = time.Second
)

// httpClient does not verify the HTTPS certificate, whose CA a handset does not have. The request has no
// secret, and the handshake inside the tunnel authenticates the server as it does over UDP.
var httpClient = sync.OnceValue(func() *http.Client {
	transport := httpapi.NewTransport()
	transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
	transport.DialContext = addNAT64Fallback(transport.DialContext)
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: refuseRedirect}
})

// Client is the handset's end of a tunnel. Its methods are safe for concurrent use.
type Client struct {
	// queue has the datagrams to send. A nil element ends the tunnel.
	queue   chan []byte
	aborted context.Context
	abort   context.CancelFunc
}

// NewClient returns a client that queues datagrams until Run has connected. It ends with ctx.
func NewClient(ctx context.Context) *Client {
	c := &Client{queue: make(chan []byte, maxQueuedDatagrams)}
	c.aborted, c.abort = context.WithCancel(ctx)
	return c
}

// Run connects to the server at baseURL and calls receive for each datagram, until the tunnel ends.
func (c *Client) Run(baseURL string, receive func(datagram []byte)) error {
	defer c.abort()
	//nolint:bodyclose // The WebSocket library owns the body.
	connection, _, err := websocket.Dial(c.aborted, strings.TrimRight(baseURL, "/")+Path, &websocket.DialOptions{
		HTTPClient: httpClient(),
	})
	if err != nil {
		return err
	}
	defer func() { _ = connection.CloseNow() }()
	connection.SetReadLimit(machine.MaxDatagramSize)
	go c.writeQueue(connection)
	for {
		_, datagram, err := connection.Read(c.aborted)
		if err != nil {
			return err
		}
		receive(datagram)
	}
}

func (c *Client) writeQueue(connection *websocket.Conn) {
	defer c.abort()
	for {
		select {
		case <-c.aborted.Done():
			return
		case datagram := <-c.queue:
			if datagram == nil {
				_ = connection.Close(websocket.StatusNormalClosure, "") // The server has then read everything.
				return
			}
			if connection.Write(c.aborted, websocket.MessageBinary, datagram) != nil {
				return
			}
		}
	}
}

// Send queues a copy of datagram, or drops it if the queue is full.
func (c *Client) Send(datagram []byte) {
	select {
	case c.queue <- bytes.Clone(datagram):
	default:
	}
}

// Close ends the tunnel after the queued datagrams. It does not wait.
func (c *Client) Close() {
	c.Send(nil)
	time.AfterFunc(closeTimeout, c.abort)
}
