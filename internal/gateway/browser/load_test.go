package browser

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/wsconn"
)

func TestOnlySustainedLoadRefusesAndOnlySpareSockets(t *testing.T) {
	acceptor := wsconn.NewAcceptor(100)
	gateway := New(Config{Port: &eventloop.Port{}, Acceptor: acceptor})
	isRefused := func(query string) bool {
		response := httptest.NewRecorder()
		gateway.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/browser/socket"+query, nil))
		return response.Code == http.StatusServiceUnavailable
	}
	var typicalLoad float64
	applySamples := func(utilization, nodeLoad float64, count int) {
		for range count {
			gateway.AddLoad(machine.Load{Utilization: utilization})
			gateway.applyLoadSample(0, nodeLoad, typicalLoad)
		}
	}
	applySamples(0.3, 0.3, 20)
	applySamples(1, 1, 2)
	require.False(t, isRefused("?spare"))
	applySamples(0.95, 0.3, 20)
	require.True(t, isRefused("?spare"))
	require.False(t, isRefused(""))
	applySamples(0.4, 0.3, 20)
	require.False(t, isRefused("?spare"))
	refusal := wsconn.Refusal{Kind: wsconn.KindPage, Reason: wsconn.ReasonLoad}
	require.EqualValues(t, 1, acceptor.Stats().RefusalCounts[refusal])

	require.False(t, isRefused("?spare&moving"))
	require.False(t, gateway.load.isShedding.Load())
	applySamples(0.4, 0.7, 20)
	require.True(t, gateway.load.isShedding.Load(), "before admission refuses presses")
	require.True(t, isRefused("?spare&moving"))
	require.False(t, isRefused("?spare"))

	typicalLoad = 0.75
	applySamples(0.4, 0.7, 20)
	require.False(t, gateway.load.isShedding.Load(), "the other servers are busier")
	require.False(t, isRefused("?spare&moving"))
	applySamples(0.4, 0.95, 20)
	require.True(t, gateway.load.isShedding.Load())
}

func TestOneBusyLoopFillsAServerWithIdleCores(t *testing.T) {
	gateway := New(Config{Acceptor: wsconn.NewAcceptor(100)})
	nodeLoad := machine.Load{Utilization: 0.1, NominalDatagramRate: 100_000}
	require.Equal(t, nodeLoad, gateway.AddLoad(nodeLoad))
	gateway.applyLoadSample(0.9, 0, 0)
	require.Greater(t, gateway.AddLoad(nodeLoad).Utilization, 0.8)
	gateway.applyLoadSample(0.9, 0, 0)
	require.True(t, gateway.load.isCongested.Load())
}

func TestOnlyWidespreadLateAudioIsCongestion(t *testing.T) {
	const pageCount = 1000
	meter := loadMeter{sampledAt: time.Now()}
	isCongestedAfter := func(sampleCount int, keepaliveCount int64) bool {
		for range sampleCount {
			meter.keepaliveCount.Store(keepaliveCount)
			meter.addLoad(meter.sampledAt.Add(loadSampleInterval), machine.Load{}, hostLoad{}, pageCount, 0)
		}
		return meter.congestedUntil.After(meter.sampledAt)
	}
	require.False(t, isCongestedAfter(40, pageCount/4), "lossy links")
	require.False(t, isCongestedAfter(1, pageCount), "one failover")
	require.True(t, isCongestedAfter(3, pageCount))
	require.False(t, isCongestedAfter(8, 0))
}

func TestWebSocketsCountInTheLoad(t *testing.T) {
	start, socketCount := time.Now(), dominantSocketCount*coreCount
	meter := loadMeter{loopShare: 0.4, sampledAt: start}
	meter.standbyCount.Store(int64(socketCount / 2))
	nodeLoad := machine.Load{Utilization: 0.6, NominalDatagramRate: 50_000 * float64(coreCount)}
	load := meter.addLoad(start.Add(time.Second), nodeLoad, hostLoad{}, socketCount, 3000)
	require.InDelta(t, 3000, load.SocketWriteRate, 1)
	require.Less(t, load.NominalDatagramRate, nodeLoad.NominalDatagramRate/2)
	require.InDelta(t, 0.6+0.2/float64(coreCount), load.Utilization, 0.01, "the reserve")
}

func TestBusyHostCountsOnlyInAdmission(t *testing.T) {
	var meter loadMeter
	host := hostLoad{packetRate: 9000, busyShare: maxHostBusyShare, coreCount: 2}
	load := meter.addLoad(time.Now(), machine.Load{Utilization: 0.2}, host, minSignificantSocketCount, 0)
	require.Equal(t, machine.Load{Utilization: 0.2, HostUtilization: 1, LinkPacketRate: 9000}, load)
	require.Less(t, meter.latest, saturatedUtilization)

	host.coreCount = 1
	load = meter.addLoad(time.Now(), machine.Load{Utilization: 0.2}, host, minSignificantSocketCount, 0)
	require.InDelta(t, maxHostBusyShare, load.HostUtilization, 0.001, "one thread carries the frames")
}

func TestGatewayIsCongestedOnlyIfItIsLateOnSaturatedCores(t *testing.T) {
	for host, isCongested := range map[hostLoad]bool{
		{busyShare: 1}: false, {busyShare: 0.5, contentionDelay: time.Second}: false, {busyShare: 1, contentionDelay: time.Second}: true,
	} {
		var meter loadMeter
		now := time.Now()
		meter.addLoad(now, machine.Load{Utilization: 0.2}, host, minSignificantSocketCount, 0)
		require.Equal(t, isCongested, meter.congestedUntil.After(now), "%+v", host)
	}
}
