package browser

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/wsconn"
)

const massDialCount = 1000

// countRefusals dials massDialCount times at once. A request that is not refused fails later, as no WebSocket.
func countRefusals(gateway *Gateway, query string) int {
	var refusalCount atomic.Int64
	var dials sync.WaitGroup
	for range massDialCount {
		dials.Go(func() {
			response := httptest.NewRecorder()
			gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/browser/socket"+query, nil))
			if response.Code == http.StatusServiceUnavailable {
				refusalCount.Add(1)
			}
		})
	}
	dials.Wait()
	return int(refusalCount.Load())
}

// Admission refuses presses from a load of 0.8. A connection costs 6.5 ms of processor time, so the standbys that pages
// replace after the loss of a site would take several cores.
func TestGatewayNearItsLimitPostponesAMassOfStandbys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const utilization = 0.75
		gateway := New(Config{Acceptor: wsconn.NewAcceptor(10 * massDialCount), Port: &eventloop.Port{}})
		assert.Zero(t, countRefusals(gateway, "?spare"))
		for range 20 {
			gateway.AddLoad(machine.Load{Utilization: utilization})
			gateway.applyLoadSample(0, utilization, utilization)
		}
		assert.Greater(t, countRefusals(gateway, "?spare"), massDialCount/2)
		assert.Zero(t, countRefusals(gateway, ""))
	})
}

func TestOnlyAPageWithAWaitingUserPassesASaturatedGatewayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := New(Config{Acceptor: wsconn.NewAcceptor(10 * massDialCount)})
		gateway.gates = newConnectionGates(func() time.Duration { return time.Second }, gateway.Utilization)
		start := time.Now()
		assert.Zero(t, countRefusals(gateway, "?urgent"))
		assert.Zero(t, time.Since(start))
		firstCount, spareCount := massDialCount-countRefusals(gateway, ""), massDialCount-countRefusals(gateway, "?spare")
		assert.Positive(t, spareCount)
		assert.Less(t, spareCount, firstCount)
		assert.Less(t, massDialCount-countRefusals(gateway, "?second"), firstCount/2)
		assert.Less(t, firstCount, massDialCount/20)
	})
}
