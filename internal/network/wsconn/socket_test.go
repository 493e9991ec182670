package wsconn

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

// openSockets returns both ends of count WebSockets over TLS, through a listener for one HTTP connection.
func openSockets(t *testing.T, count int) (sockets []*Socket, peers []*websocket.Conn) {
	acceptor, accepted := NewAcceptor(count), make(chan *Socket)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := acceptor.Accept(w, r, KindPage); err == nil {
			accepted <- socket
		}
	}))
	server.Listener = NewListener(server.Listener, 1)
	server.StartTLS()
	t.Cleanup(server.Close)
	for range count {
		//nolint:bodyclose // Dial closes the body.
		peer, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{HTTPClient: server.Client()})
		require.NoError(t, err)
		peer.SetReadLimit(-1)
		socket := <-accepted
		t.Cleanup(func() {
			socket.Close()
			_ = peer.CloseNow()
		})
		sockets, peers = append(sockets, socket), append(peers, peer)
	}
	require.Equal(t, count, acceptor.Stats().OpenCounts[KindPage])
	return sockets, peers
}

func TestWritesToPeerThatDoesNotReadReturnAndArriveInOrder(t *testing.T) {
	sockets, peers := openSockets(t, 2)
	sizes := []int{0, 125, 126, 65535, 65536, 16 << 20, 1}
	for index, size := range sizes {
		sockets[0].Send(websocket.MessageBinary, bytes.Repeat([]byte{byte(index)}, size))
	}
	for index, size := range sizes {
		_, content, err := peers[0].Read(t.Context())
		require.NoError(t, err)
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), content), "message of %d bytes", size)
	}
}

func TestPeerThatFallsTooFarBehindIsDisconnected(t *testing.T) {
	sockets, _ := openSockets(t, 1)
	content := make([]byte, 1<<20)
	for range 2 * maxBacklogBytes / len(content) {
		sockets[0].Send(websocket.MessageBinary, content)
	}
	_, _, err := sockets[0].Read(time.Minute)
	require.ErrorContains(t, err, "closed")
}
