package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestCallerSendsALargeBodyWholeToAServerWithoutUploads(t *testing.T) {
	for _, refusal := range []int{http.StatusNotFound, http.StatusConflict} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == UploadsPath {
				w.WriteHeader(refusal)
				return
			}
			byteCount, _ := io.Copy(io.Discard, r.Body)
			_, _ = fmt.Fprint(w, byteCount)
		}))
		t.Cleanup(server.Close)
		caller, err := NewCaller(CallerConfig{URLs: []string{server.URL}})
		require.NoError(t, err)
		var byteCount int
		require.NoError(t, caller.Call(t.Context(), http.MethodPut, "/", strings.Repeat("x", MaxBodySize), &byteCount))
		require.Equal(t, MaxBodySize+len(`""`), byteCount)
	}
}
