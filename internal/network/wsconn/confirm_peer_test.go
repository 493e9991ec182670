package wsconn

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConfirmPeerLeavesResponsesIntact(t *testing.T) {
	type connectionKey struct{}
	for _, startServer := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			assert.NoError(t, ConfirmPeer(request.Context(), request.Context().Value(connectionKey{}).(net.Conn)))
			_, _ = io.WriteString(writer, "content")
		}))
		server.Listener = NewListener(server.Listener, 1)
		server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		}
		startServer(server)
		t.Cleanup(server.Close)
		for range 2 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
			require.NoError(t, err)
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			assert.Equal(t, "content", string(body))
			require.NoError(t, response.Body.Close())
		}
	}
}
