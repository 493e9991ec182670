package browser

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/wsconn"
)

func TestOnlySustainedLoadRefusesAndOnlySpareSockets(t *testing.T) {
	acceptor := wsconn.NewAcceptor(100)
	gateway := New(Config{Acceptor: acceptor})
	isRefused := func(query string) bool {
		response := httptest.NewRecorder()
		gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/browser/socket"+query, nil))
		return response.Code == http.StatusServiceUnavailable
	}
	applySamples := func(utilization float64, count int) {
		for range count {
			gateway.applyLoadSample(utilization)
		}
	}
	applySamples(0.4, 20)
	applySamples(1, 2)
	require.False(t, isRefused("?spare"))
	applySamples(0.9, 20)
	require.True(t, isRefused("?spare"))
	require.False(t, isRefused(""))
	applySamples(0.4, 20)
	require.False(t, isRefused("?spare"))
	refusal := wsconn.Refusal{Kind: wsconn.KindPage, Reason: wsconn.ReasonLoad}
	require.EqualValues(t, 1, acceptor.Stats().RefusalCounts[refusal])
}
