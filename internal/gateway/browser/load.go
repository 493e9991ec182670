package browser

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/pacing"
)

const (
	loadSampleInterval = 250 * time.Millisecond
	// sampleWeight is that of the newest sample in the average. One collection or stall then makes no gateway busy.
	sampleWeight = 0.2
	// A gateway's excess is its load above the ring's typical one, or above moderateLoad if that is more. It asks pages to
	// move from sheddingExcess until it is below recoveredExcess, and takes those of others while it has no excess.
	moderateLoad    = 0.5
	sheddingExcess  = 0.15
	recoveredExcess = 0.05
	// From fullUtilization on, it accepts only pages that have no other gateway, and its load counts as 1.
	fullUtilization = 0.9
	// A gateway is congested for congestionDuration after a sample of saturatedUtilization, or of late timers at
	// saturatedHostShare, or after its pages have needed more than maxKeepaliveExcess keepalives each beyond a rate of
	// usualKeepaliveRate per second.
	congestionDuration   = 1500 * time.Millisecond
	saturatedUtilization = 0.85
	saturatedHostShare   = 0.95
	maxKeepaliveExcess   = 2
	usualKeepaliveRate   = 1.5
	// Fewer WebSockets than minSignificantSocketCount cannot overload a server or its host.
	minSignificantSocketCount = 100
	// Several cores count as full from maxHostBusyShare on. A frame passes several threads there, and waits for each.
	maxHostBusyShare = 0.8
	// From sheddingExcess on, one in sheddingDivisor pages is asked to move at each sample.
	sheddingDivisor = 100
	// At most one in maxMovingDivisor is trying to, because each attempt costs a server a TLS handshake.
	maxMovingDivisor = 20
	// From dominantSocketCount WebSockets per core on, their traffic can fill a server, and a slow core handles
	// nominalSocketRate of their writes and datagrams per second.
	dominantSocketCount = 100
	nominalSocketRate   = 16_000
)

// loadMeter holds the load of a gateway's server.
type loadMeter struct {
	mutex sync.Mutex
	// loopShare is the busy share of the gateway's busiest loop.
	loopShare float64
	// latest is the server's utilization with the gateway's reserve, and average its moving average.
	latest, average float64
	// averageLoad and typicalLoad are the moving averages of the results of Node.GetLoad.
	averageLoad, typicalLoad float64
	sampledAt                time.Time
	sampledWrites            uint64
	keepaliveExcess          float64
	congestedUntil           time.Time

	// While isCongested, neither the gateway nor its pages react to late audio, since that would add to the load.
	isShedding, isCongested atomic.Bool
	stalls                  stallMeter
	// keepaliveCount counts those that were due since the latest sample.
	keepaliveCount atomic.Int64
	// standbyCount is the number of sessions that are not their page's primary one.
	standbyCount atomic.Int64
}

// Utilization returns the average utilization of the server, with the gateway's reserve.
func (g *Gateway) Utilization() float64 {
	g.load.mutex.Lock()
	defer g.load.mutex.Unlock()
	return g.load.average
}

// getLoad returns the average share of the server's capacity that is in use.
func (g *Gateway) getLoad() float64 {
	g.load.mutex.Lock()
	defer g.load.mutex.Unlock()
	if g.load.average >= fullUtilization {
		return 1
	}
	return g.load.averageLoad
}

func (g *Gateway) getExcessLoad() float64 {
	load := g.getLoad()
	g.load.mutex.Lock()
	defer g.load.mutex.Unlock()
	return load - max(g.load.typicalLoad, moderateLoad)
}

// AddLoad returns the load of the server with its pages and tunnels, given that of its node and process.
func (g *Gateway) AddLoad(load machine.Load) machine.Load {
	socketCount, writeCount := g.config.Acceptor.GetUsage()
	var host hostLoad
	if socketCount >= minSignificantSocketCount {
		host = g.host.sampleLoad(time.Now())
		host.contentionDelay = g.config.Port.GetContentionDelay()
	}
	return g.load.addLoad(time.Now(), load, host, socketCount, writeCount)
}

func (m *loadMeter) addLoad(
	now time.Time, load machine.Load, host hostLoad, socketCount int, writeCount uint64,
) machine.Load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsedSeconds := max(now.Sub(m.sampledAt), time.Millisecond).Seconds()
	load.SocketWriteRate = float64(writeCount-m.sampledWrites) / elapsedSeconds
	m.sampledAt, m.sampledWrites = now, writeCount

	socketShare := min(float64(socketCount)/float64(dominantSocketCount*coreCount), 1)
	load.NominalDatagramRate -= socketShare * max(load.NominalDatagramRate-float64(nominalSocketRate*coreCount), 0)

	load.LinkPacketRate, load.LinkSendRate, load.LinkDropRate = host.packetRate, host.sendRate, host.dropRate

	utilization := max(load.Utilization, m.loopShare)
	keepaliveCount := float64(m.keepaliveCount.Swap(0)) / float64(max(socketCount, minSignificantSocketCount))
	excess := m.keepaliveExcess + keepaliveCount - usualKeepaliveRate*elapsedSeconds
	// On shared cores the server's own utilization stays low, and a stall alone is no congestion.
	isStarved := host.busyShare >= saturatedHostShare && host.contentionDelay >= time.Duration(pacing.PriorityRedundancy)
	if excess > maxKeepaliveExcess || utilization >= saturatedUtilization || isStarved {
		m.congestedUntil = now.Add(congestionDuration)
	}
	m.keepaliveExcess = min(max(excess, 0), maxKeepaliveExcess)
	// If one of three sites fails, half of the standbys become primary. All cores share that work.
	standbyShare := min(float64(m.standbyCount.Load())/float64(max(socketCount, 1)), 0.5)
	reserve := standbyShare * min(m.loopShare, load.Utilization) / float64(coreCount)
	load.Utilization = min(load.Utilization+reserve, 1)
	load.RaiseUtilization("gateway_loop", m.loopShare)
	m.latest = load.Utilization
	// Unrelated programs can fill the host, so that counts only in admission, which always allows some traffic.
	if load.HostUtilization = host.busyShare; host.coreCount > 1 {
		load.HostUtilization = min(host.busyShare/maxHostBusyShare, 1)
	}
	return load
}

func (g *Gateway) sampleLoad() {
	var nodeLoad, typicalLoad float64
	var hasStalled, hasLinkBacklog bool
	err := g.config.CallNode(func() {
		nodeLoad, typicalLoad = g.config.Node.GetLoad()
		hasLinkBacklog = g.config.Node.HasLinkBacklog()
		hasStalled = g.config.Port.Environment().Scheduler.HasStalled(loadSampleInterval)
	})
	if err != nil {
		return
	}
	if hasLinkBacklog {
		g.load.mutex.Lock()
		g.load.congestedUntil = time.Now().Add(congestionDuration)
		g.load.mutex.Unlock()
	}
	g.applyLoadSample(g.loops.sampleUtilization(), nodeLoad, typicalLoad)
	// The lateness of a saturated server is its load, for which pages move at a limited rate.
	socketCount, _ := g.config.Acceptor.GetUsage()
	g.load.stalls.addSample(hasStalled && socketCount >= minSignificantSocketCount && g.Utilization() < maxStallUtilization)
}

// applyLoadSample asks pages to move, or to stay after all. A page leaves only once another gateway serves it.
func (g *Gateway) applyLoadSample(loopShare, nodeLoad, typicalLoad float64) {
	m := &g.load
	m.mutex.Lock()
	m.loopShare, m.average = loopShare, m.average+sampleWeight*(m.latest-m.average)
	m.averageLoad += sampleWeight * (min(nodeLoad, 1) - m.averageLoad)
	m.typicalLoad += sampleWeight * (min(typicalLoad, 1) - m.typicalLoad)
	isCongested := time.Now().Before(m.congestedUntil)
	m.mutex.Unlock()
	if m.isCongested.Swap(isCongested) != isCongested {
		for _, s := range g.listSessions() {
			s.reportCongestion(isCongested)
		}
	}
	if excess := g.getExcessLoad(); excess < recoveredExcess && m.isShedding.Swap(false) {
		for _, s := range g.listSessions() {
			s.reportBusy(false)
		}
	} else if excess >= sheddingExcess {
		m.isShedding.Store(true)
		shedSessions(g.listSessions())
	}
}

func shedSessions(sessions []*session) {
	totalCount := len(sessions)
	staying := slices.DeleteFunc(sessions, func(s *session) bool { return s.isAskedToMove.Load() })
	if totalCount-len(staying) > totalCount/maxMovingDivisor {
		return
	}
	for _, s := range staying[:(len(staying)+sheddingDivisor-1)/sheddingDivisor] {
		s.reportBusy(true)
	}
}

// reportCongestion adds no write: the message precedes the next one, such as the start of a burst.
func (s *session) reportCongestion(isCongested bool) {
	s.page.queueMessage(gatewayMessage{"type": "congestion", "isCongested": isCongested})
}

func (s *session) reportBusy(isBusy bool) {
	if s.isAskedToMove.Swap(isBusy) != isBusy {
		s.page.sendMessage(gatewayMessage{"type": "busy", "isBusy": isBusy})
	}
}
