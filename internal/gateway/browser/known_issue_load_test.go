package browser

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/wsconn"
	"ringtalk/internal/testing/knownissue"
)

// Admission refuses presses from a load of 0.8. A connection costs 6.5 ms of processor time, so the standbys that pages
// replace after the loss of a site take several cores, although they could wait like the handshakes of UDP handsets.
func TestGatewayNearItsLimitPostponesAMassOfStandbys(t *testing.T) {
	const utilization, dialCount = 0.75, 1000
	gateway := New(Config{Acceptor: wsconn.NewAcceptor(10 * dialCount)})
	for range 20 {
		gateway.AddLoad(machine.Load{Utilization: utilization})
		gateway.applyLoadSample(0, utilization, utilization)
	}
	postponedCount := 0
	for range dialCount {
		response := httptest.NewRecorder()
		gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/browser/socket?spare", nil))
		if response.Code == http.StatusServiceUnavailable {
			postponedCount++
		}
	}
	knownissue.ExpectFailure(t, "gateway-1", func(t knownissue.T) { assert.Greater(t, postponedCount, dialCount/2) })
}
