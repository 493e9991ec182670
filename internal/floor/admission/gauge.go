package admission

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// sampleInterval is a multiple of the period at which the handsets' refreshes arrive together.
	sampleInterval = 250 * time.Millisecond
	// windowSize is twice the samples that a garbage collection, or a stall and its repairs, can distort.
	windowSize = 13
	// sustainedSampleCount consecutive samples outlast the queue after a collection or a stall.
	sustainedSampleCount = 3
	// minNominalShare is the least share of the nominal rate that counts as capacity. A server that is
	// busy at a lower rate is busy with something else than calls, and refusing presses would not help.
	minNominalShare = 0.2
	// Beyond ownPacketsPerDatagram, a write and its acknowledgement, the packets are those of the host's other servers.
	ownPacketsPerDatagram = 2
	// pagePacketsPerDatagram is what a page's stream over TCP costs the link, over datagramsPerStream. An idle gateway
	// measures less, and would admit more bursts than its link carries.
	pagePacketsPerDatagram = 1.25
	// maxPacketsPerDatagram keeps the traffic of other programs from leaving a server no capacity at all.
	maxPacketsPerDatagram = 10
	// maxRunQueueDelay is the wait for a processor that frames can afford at each server.
	maxRunQueueDelay = 40 * time.Millisecond
	// startupShare is what a burst costs beyond its rate during startSampleCount samples. The overhead contains the
	// usual rate of starts, so only those above it count.
	startupShare = 1.5
	// growthShare is the overhead of the bursts that are too recent for its median, over their rate.
	growthShare = 0.5
	// headroomDuration is how long a server keeps capacity for a preferred burst that did not fit.
	headroomDuration = 10 * time.Second
)

// sample describes one sampleInterval. Rates are datagrams per second, sent plus received.
type sample struct {
	machine.Load
	elapsed      time.Duration
	datagramRate float64
	// linkDatagramRate has the datagrams that crossed the link: those of pages, and none within the process.
	linkDatagramRate float64
	// bulkRate is the part of datagramRate that is no load, since refusing a press would not reduce it.
	bulkRate       float64
	hasLinkBacklog bool
	// hasStalled says that a timer was late.
	hasStalled        bool
	hasMassHandshakes bool
	contentionDelay   time.Duration
	Usage
}

// window holds the latest values of a measurement. The zero value is empty.
type window struct {
	values     [windowSize]float64
	addedCount int
	// sustained is the least of the latest sustainedSampleCount values.
	latest, lowerQuartile, median, sustained float64
}

func (w *window) add(value float64) {
	w.values[w.addedCount%windowSize] = value
	w.addedCount++
	copied := w.values
	sorted := copied[:min(w.addedCount, windowSize)]
	slices.Sort(sorted)
	w.latest, w.lowerQuartile, w.median, w.sustained = value, sorted[len(sorted)/4], sorted[len(sorted)/2], value
	for age := range min(w.addedCount, sustainedSampleCount) {
		w.sustained = min(w.sustained, w.values[(w.addedCount-1-age)%windowSize])
	}
}

// getLevel follows a sustained rise at once, and a fall only with the median.
func (w *window) getLevel() float64 { return max(w.median, w.sustained) }

// gauge keeps this server's budget. It counts the bursts at once, and takes everything else as a median, so that only
// a sustained change moves the budget.
type gauge struct {
	latest sample
	// overhead is the datagram rate that the streams do not explain.
	utilization, processorCapacity, overhead window
	// lateness is that of the sample timer, in seconds.
	lateness window
	// packetsPerDatagram is the link's packet rate over the datagram rate. TCP and other servers of the host raise it.
	packetsPerDatagram window
	// ownLinkRate is linkDatagramRate, and foreignLinkRate the rest of the link's packet rate.
	ownLinkRate, foreignLinkRate window
	bursts                       ledger
	// recoverySampleCount counts down from windowSize after a stall that the load does not explain.
	recoverySampleCount int
	// These have the values of bursts.rate and bursts.startingRate during the samples of overhead.
	usualBurstRate, usualStartingRate window
	contention                        contentionLimit
	// linkCapacity is zero unless the link is known to have a limit.
	linkCapacity float64

	// Ordinary presses leave room for the headroomRate of a preferred burst that did not fit.
	headroomRate  float64
	headroomUntil clock.Time
}

func (g *gauge) addSample(now clock.Time, next sample) {
	offeredRate := next.LinkPacketRate + next.LinkDropRate
	g.packetsPerDatagram.add(min(max(max(offeredRate, next.linkDatagramRate)/max(next.datagramRate, 1), 1), maxPacketsPerDatagram))
	g.ownLinkRate.add(next.linkDatagramRate)
	g.foreignLinkRate.add(max(offeredRate-next.linkDatagramRate, 0))
	capacity := g.estimateCapacity(next, next.Utilization)
	if next.SharesOnlyCore {
		capacity *= usableSharedCoreShare
	}
	// The host's utilization contains the neighbors, so it needs no further margin for them.
	if hostCapacity := g.estimateCapacity(next, next.HostUtilization); next.HostUtilization > next.Utilization && hostCapacity < capacity {
		capacity, next.Bottleneck = hostCapacity, "host"
	}
	// Handshakes take the time that calls leave, so they do not show the capacity for calls unless they saturate the server.
	if next.hasMassHandshakes && max(next.Utilization, next.HostUtilization) < outlierLimit {
		capacity = max(capacity, g.processorCapacity.median)
	}
	g.bursts.addSample(next.Streams, next.hasLinkBacklog)
	g.contention.addSample(now, next, float64(g.bursts.rate))
	g.latest, g.recoverySampleCount = next, max(g.recoverySampleCount-1, 0)
	if next.hasStalled && next.Utilization < ordinaryLimit {
		g.recoverySampleCount = windowSize
	}
	g.processorCapacity.add(capacity)
	if next.elapsed > sampleInterval*3/2 { // A server that falls behind takes fewer samples.
		g.processorCapacity.add(capacity)
	}
	g.utilization.add(max(next.Utilization, next.HostUtilization))
	g.overhead.add(next.datagramRate - next.bulkRate - float64(g.bursts.rate))
	g.usualBurstRate.add(float64(g.bursts.rate))
	g.usualStartingRate.add(float64(g.bursts.startingRate))
	if now >= g.headroomUntil {
		g.headroomRate = 0
	}
}

// estimateCapacity returns the datagram rate at which utilization, a value of measured, would be 1.
func (g *gauge) estimateCapacity(measured sample, utilization float64) float64 {
	// Wake-ups dominate the time of an idle server, so its utilization understates its capacity.
	hostShare := min(ownPacketsPerDatagram/g.packetsPerDatagram.median, 1)
	capacity := hostShare * measured.NominalDatagramRate * max(1-utilization, minNominalShare)
	if utilization > 0 {
		capacity = max(capacity, measured.datagramRate/utilization)
	}
	return capacity
}

// getRunQueueLoad returns the utilization that the wait for a processor shows. A process that its neighbors starve is
// rarely busy, but its timers are late in every sample, which a stall of the host does not cause. It does not
// limit the capacity: one such server would refuse the presses of every group that it carries.
func (g *gauge) getRunQueueLoad() float64 {
	return min(g.lateness.sustained/maxRunQueueDelay.Seconds(), 1)
}

// selectLimit returns the lower of two limits, where zero means none.
func selectLimit(first, second float64) float64 {
	if first == 0 || second == 0 {
		return first + second
	}
	return min(first, second)
}

// setLinkLimit takes the link's limit in packets per second, or zero for none.
func (g *gauge) setLinkLimit(packetRate float64) {
	packetsPerDatagram := g.packetsPerDatagram.median
	if g.latest.LinkPacketRate > 0 {
		packetsPerDatagram = max(packetsPerDatagram, pagePacketsPerDatagram)
	}
	g.linkCapacity = usableLinkShare * packetRate / packetsPerDatagram
}

// getOwnLinkShare returns the share of the link's packets that are this server's datagrams.
func (g *gauge) getOwnLinkShare() float64 {
	own := max(g.ownLinkRate.median, 1)
	return max(own/(own+g.foreignLinkRate.median), 1.0/maxPacketsPerDatagram)
}

// computeLinkInterval returns the time that a link of packetRate has for each of this server's datagrams, or zero for no
// limit. They get what the other traffic leaves, and at least their present share.
func (g *gauge) computeLinkInterval(packetRate float64) time.Duration {
	if packetRate == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / max(packetRate-g.foreignLinkRate.getLevel(), packetRate*g.getOwnLinkShare()))
}

func (g *gauge) getCapacity() float64 { return selectLimit(g.getProcessorCapacity(), g.linkCapacity) }

// getOwnCapacity omits the limit of shared cores. Listeners that left for it would only move among the same servers.
func (g *gauge) getOwnCapacity() float64 { return selectLimit(g.getMeasuredCapacity(), g.linkCapacity) }

func (g *gauge) getProcessorCapacity() float64 {
	return selectLimit(g.getMeasuredCapacity(), g.contention.rate)
}

func (g *gauge) getMeasuredCapacity() float64 {
	capacity := g.processorCapacity.getLevel()
	if g.latest.SharesOnlyCore && g.utilization.sustained >= ordinaryLimit {
		capacity = min(capacity, g.processorCapacity.latest) // The median dates from before the neighbors became busy.
	}
	return capacity
}

// hasReached reports whether the latest sample, repairs included, reached that share of the capacity.
func (g *gauge) hasReached(share float64) bool {
	capacity := g.getCapacity()
	return capacity > 0 && g.latest.datagramRate >= share*capacity
}

func (g *gauge) reserveHeadroom(now clock.Time, datagramRate float64) {
	g.headroomRate, g.headroomUntil = max(g.headroomRate, datagramRate), now.Add(headroomDuration)
}

// getCommittedRate returns the datagram rate that is in use or reserved. The overhead is negative after streams that
// cost less than datagramsPerStream.
func (g *gauge) getCommittedRate() float64 {
	// One large burst has little overhead, and those that are starting have startupShare.
	growthRate := float64(g.bursts.rate-max(g.bursts.maxRate, g.bursts.startingRate)) - g.usualBurstRate.median
	if rate := float64(g.bursts.rate) + g.getOverhead() + growthShare*max(growthRate, 0); !g.contention.isSaturated || rate > g.contention.rate {
		return max(rate, 0)
	}
	return g.contention.rate
}

// getOverhead leaves out the backlog and the repairs that follow a stall. They use the spare capacity for one or two
// seconds, and end whether or not presses are refused. A limited link drops them instead, which causes further repairs.
func (g *gauge) getOverhead() float64 {
	if g.recoverySampleCount > 0 && g.linkCapacity == 0 {
		return g.overhead.lowerQuartile
	}
	return g.overhead.getLevel()
}

func (g *gauge) getLoadEstimate() loadEstimate {
	capacity := g.getCapacity()
	if capacity == 0 {
		return loadEstimate{}
	}
	startingRate := float64(g.bursts.startingRate) - g.usualStartingRate.median
	incidentRate := max(g.latest.IncidentRate, g.headroomRate)
	// The start of one large burst is no surge, and has used the headroom that was kept for it. It only queues briefly.
	if largestRate := float64(g.bursts.maxStartingRate); largestRate >= reportStep*capacity {
		startingRate, incidentRate = startingRate-largestRate, max(g.latest.IncidentRate-largestRate, g.headroomRate)
	}
	return loadEstimate{
		load:     g.getCommittedRate() / capacity,
		capacity: capacity,
		startup:  startupShare * max(startingRate, 0) / capacity,
		headroom: incidentRate / capacity,
	}
}
