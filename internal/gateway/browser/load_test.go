package browser

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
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
	applySamples(0.3, 20)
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

func TestOneBusyLoopFillsAServerWithIdleCores(t *testing.T) {
	gateway, nodeLoad := New(Config{}), machine.Load{Utilization: 0.1, NominalDatagramRate: 100_000}
	require.Equal(t, nodeLoad, gateway.AddLoad(nodeLoad))
	gateway.applyLoadSample(0.9)
	require.Greater(t, gateway.AddLoad(nodeLoad).Utilization, 0.8)
	require.Less(t, gateway.AddLoad(nodeLoad).NominalDatagramRate, nodeLoad.NominalDatagramRate/2)
	gateway.applyLoadSample(0.4)
	require.InDelta(t, 0.8, gateway.AddLoad(machine.Load{Utilization: 0.6}).Utilization, 0.01, "the reserve")
}
