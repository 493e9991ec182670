package admin_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func TestDrainThatAProxyForwardsLateDoesNotUndoItsCancellation(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 3, RangeCount: 1})
	name := f.cluster.Servers()[2].Name
	target, err := url.Parse(f.cluster.ListURLs()[0])
	require.NoError(t, err)
	forwarder, buffered := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			forwarder.ServeHTTP(writer, request)
			return
		}
		buffered <- request.Clone(t.Context())
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	proxied, err := admin.NewClient(httpapi.CallerConfig{URLs: []string{proxy.URL}, Credentials: f.cluster.Operator})
	require.NoError(t, err)
	require.Error(t, proxied.DrainServer(t.Context(), name, nil))
	require.NoError(t, f.CancelDrain(t.Context(), name))

	response := httptest.NewRecorder()
	forwarder.ServeHTTP(response, <-buffered)
	require.Equal(t, http.StatusConflict, response.Code, response.Body.String())
	server, err := f.GetServerStatus(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, "active", server.State)
}
