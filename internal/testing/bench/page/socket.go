package page

import (
	"bytes"
	"context"
	"net"
	"net/http"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/pagelink"
	"ringtalk/internal/network/wsconn"
)

// socketReader is the TCP connection under a WebSocket. The messages that were decoded since its previous Read
// arrived together, and it passes them to the downlink as one piece of data.
type socketReader struct {
	*wsconn.Stream
	connection *connection
	messages   []pagelink.Message
}

// runSocket dials url and reads until the connection ends. It runs on a goroutine of its own.
func (c *connection) runSocket(url string) {
	reader := &socketReader{connection: c}
	transport := &http.Transport{TLSClientConfig: c.page.config.TLS, DialContext: reader.dial, DisableKeepAlives: true}
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}
	//nolint:bodyclose // The WebSocket library owns the body.
	socket, _, err := websocket.Dial(c.lifetime, url, options)
	if err != nil {
		c.post(c.close)
		return
	}
	context.AfterFunc(c.lifetime, func() { _ = socket.CloseNow() })
	socket.SetReadLimit(-1)
	c.post(func() {
		server := reader.RemoteAddr().(*net.TCPAddr).AddrPort()
		c.link.socket = socket
		c.link.uplink, c.link.downlink = newTCPLink(c.page, netem.Uplink, server), newTCPLink(c.page, netem.Downlink, server)
	})
	reader.readMessages(socket)
	c.post(func() { c.link.downlink.send(client.Now(), 1, c.close) })
}

func (c *connection) post(operation func()) {
	_ = c.page.config.Loop.Post(func() { c.page.Invoke(operation) }) // The loop stops only at the end of the run.
}

func (r *socketReader) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialed, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err == nil {
		r.Stream, err = wsconn.NewStream(dialed)
	}
	if err != nil {
		return nil, err
	}
	r.SetNonBlocking()
	return r, nil
}

func (r *socketReader) readMessages(socket *websocket.Conn) {
	var buffer bytes.Buffer
	for {
		messageType, content, err := socket.Reader(context.Background())
		if buffer.Reset(); err == nil {
			_, err = buffer.ReadFrom(content)
		}
		if err != nil {
			return
		}
		isBinary := messageType == websocket.MessageBinary
		r.messages = append(r.messages, pagelink.Message{IsBinary: isBinary, Content: bytes.Clone(buffer.Bytes())})
	}
}

func (r *socketReader) Read(buffer []byte) (int, error) {
	if len(r.messages) > 0 {
		c, messages, arrivedAt, size := r.connection, r.messages, client.Now(), 1
		for _, received := range messages {
			size += len(received.Content)
		}
		r.messages = nil
		c.post(func() { c.link.downlink.send(arrivedAt, size, func() { c.link.receiveSocketMessages(messages) }) })
	}
	return r.Stream.Read(buffer)
}
