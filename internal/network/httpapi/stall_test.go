package httpapi

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startPausedServer returns the URL of a listener whose connections the kernel accepts, and nobody reads.
func startPausedServer(t *testing.T, scheme string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return scheme + "://" + listener.Addr().String()
}

// startServer answers HealthPath at once, and other requests with name after delay.
func startServer(t *testing.T, name string, delay time.Duration, header http.Header) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != HealthPath {
			time.Sleep(delay)
			maps.Copy(writer.Header(), header)
			_, _ = io.WriteString(writer, `"`+name+`"`)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallLeavesOnlyAStalledServer(t *testing.T) {
	t.Parallel()
	const slowRequestDuration = 2 * (probeInterval + probeHeadStart + probeGracePeriod)
	partialHeader := http.Header{PartialViewHeader: {"cut off"}}
	var group sync.WaitGroup
	for expected, urls := range map[string][]string{
		"after paused servers": {
			startPausedServer(t, "http"), startPausedServer(t, "https"), startServer(t, "after paused servers", 0, nil),
		},
		"partial view": {startServer(t, "partial view", 0, partialHeader), startPausedServer(t, "http")},
		"slow":         {startServer(t, "slow", slowRequestDuration, nil), startServer(t, "second", 0, nil)},
	} {
		caller, err := NewCaller(CallerConfig{URLs: urls})
		require.NoError(t, err)
		group.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), RequestTimeout/2)
			defer cancel()
			var name string
			assert.NoError(t, caller.Call(ctx, http.MethodPost, "/v1/change", nil, &name), expected)
			assert.NoError(t, ctx.Err(), expected)
			assert.Equal(t, expected, name)
		})
	}
	group.Wait()
}
