package transport

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// The least excess delay of delaySampleCount consecutive timed datagrams is that of the link which they share.
	delaySampleCount = 8
	// delaySampleLifetime is the age from which a sample says nothing about the current queue.
	delaySampleLifetime = 250 * time.Millisecond
	// minUnexplainedDelay beyond the usual and the predicted one shows that the link carries less than its known limit.
	minUnexplainedDelay = 12 * time.Millisecond
	// The usual delay is a mean of this many samples, and of fewer for the rarer ones of servers.
	usualSampleCount, usualServerSampleCount = 1024, 64
	// While such a delay is suspected, each server is asked for a clock record once per recordRequestInterval.
	recordRequestInterval = 40 * time.Millisecond
	suspicionDuration     = 5 * time.Second
	// rateWindow is the least period over which the carried rate is measured.
	rateWindow = 150 * time.Millisecond
)

// LinkCongestion describes a queue in the endpoint's link that its known limit does not explain.
type LinkCongestion struct {
	// CarriedRate is in Stats.LinkDatagrams per second.
	CarriedRate float64
	// IsConfirmed says that a datagram of another server has waited too.
	IsConfirmed bool
}

// linkMonitor measures the queueing delay of the endpoint's own link. Handsets share causes of delay that are no queue
// in that link, so the latest datagram of another server must have waited too.
type linkMonitor struct {
	handleCongestion func(LinkCongestion) bool

	delays                       [delaySampleCount]time.Duration
	sampledAt                    [delaySampleCount]clock.Time
	oldestIndex                  int
	serverDelay                  time.Duration
	usualDelay, usualServerDelay meanDelay
	// serverSampledAt is zero in a ring of one server.
	serverSampledAt clock.Time
	suspectedUntil  clock.Time
	// The datagrams that arrive before drainedAt have waited in a queue that has been reported, or behind a train.
	drainedAt clock.Time
	// counts has the start of the previous and of the current rateWindow.
	counts [2]linkCounts
}

// meanDelay averages its first samples with equal weights, and later ones exponentially.
type meanDelay struct {
	mean        time.Duration
	sampleCount int
}

// addSample limits the effect of a stalled peer.
func (m *meanDelay) addSample(delay time.Duration, maxSampleCount int) {
	m.sampleCount = min(m.sampleCount+1, maxSampleCount)
	m.mean += (min(delay, m.mean+2*minUnexplainedDelay) - m.mean) / time.Duration(m.sampleCount)
}

type linkCounts struct {
	countedAt                clock.Time
	linkCount, receivedCount uint64
	missingCount             int64
	delay                    time.Duration
}

// SetCongestionHandler sets the function that decides whether a congestion is plausible. If so, the endpoint seeks a
// confirmation. With one, handle raises the link's interval, and output pauses until the queue has drained.
func (e *Endpoint) SetCongestionHandler(handle func(LinkCongestion) bool) {
	e.linkMonitor.handleCongestion = handle
}

// addDelaySample takes the excess delay of a datagram from s. isRequested says that it was not due.
func (e *Endpoint) addDelaySample(s *Session, excessDelay time.Duration, isRequested bool) {
	m, now := &e.linkMonitor, e.now()
	if m.handleCongestion == nil {
		return
	}
	if s.isPeerServer {
		m.serverDelay, m.serverSampledAt = excessDelay, now
	}
	if !isRequested {
		if m.usualDelay.addSample(excessDelay, usualSampleCount); s.isPeerServer {
			m.usualServerDelay.addSample(excessDelay, usualServerSampleCount)
		}
		m.delays[m.oldestIndex], m.sampledAt[m.oldestIndex] = excessDelay, now
		m.oldestIndex = (m.oldestIndex + 1) % delaySampleCount
	}
	delay, oldestAt := slices.Min(m.delays[:]), m.sampledAt[m.oldestIndex]
	current := linkCounts{now, e.stats.LinkDatagrams, e.stats.DatagramsAccepted, e.stats.DatagramsMissing, delay}
	if now.Sub(m.counts[1].countedAt) >= rateWindow {
		m.counts = [2]linkCounts{m.counts[1], current}
	}
	// A datagram also waits in the socket, for as long as a timer is late.
	minDelay := e.linkQueue.getPeakDelay(now) + e.env.Scheduler.PeakLateness() + minUnexplainedDelay
	if delay < m.usualDelay.mean+minDelay || now.Sub(oldestAt) > delaySampleLifetime || oldestAt < m.drainedAt {
		return
	}
	isConfirmed := m.serverSampledAt == 0 || m.serverSampledAt >= oldestAt && m.serverDelay >= m.usualServerDelay.mean+minDelay
	if !m.handleCongestion(LinkCongestion{current.computeCarriedRate(m.counts[0]), isConfirmed}) {
		return
	}
	if m.suspectedUntil = now.Add(suspicionDuration); isConfirmed {
		e.linkQueue.emptyAt = now.Add(min(delay, maxPredictedDelay))
		m.drainedAt = now.Add(2 * min(delay, maxPredictedDelay))
	}
}

// computeCarriedRate includes the time that the growth of the queue takes. It assumes that the link has lost the same share of the datagrams in both directions.
func (c linkCounts) computeCarriedRate(start linkCounts) float64 {
	received, missing := float64(c.receivedCount-start.receivedCount), float64(max(c.missingCount-start.missingCount, 0))
	elapsed := c.countedAt.Sub(start.countedAt) + min(max(c.delay-start.delay, 0), maxPredictedDelay)
	sent := max(float64(c.linkCount-start.linkCount)-received, 0)
	return (received + sent*(1-missing/max(received+missing, 1))) / elapsed.Seconds()
}

// needsPeerRecord reports whether the next datagram must ask the peer for a clock record.
func (s *Session) needsPeerRecord() bool {
	e := s.endpoint
	return s.isPeerServer && (e.now() < e.linkMonitor.suspectedUntil || e.linkQueue.interval > 0 && e.linkQueue.emptyAt > e.now()) &&
		e.now().Sub(s.recordRequestedAt) >= recordRequestInterval
}
