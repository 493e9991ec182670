package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerWaitsLongerForTheResponseToALargeBody(t *testing.T) {
	t.Parallel()
	const headerTimeout = 3 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path != UploadsPath {
			time.Sleep(headerTimeout + 200*time.Millisecond)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer server.Close()
	transport := NewTransport()
	transport.ResponseHeaderTimeout = headerTimeout
	caller, err := NewCaller(CallerConfig{URLs: []string{server.URL}, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	require.NoError(t, caller.Call(t.Context(), http.MethodPut, "/", make([]byte, largeBodySize), nil))
}
