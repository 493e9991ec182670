package admission

import (
	"time"

	"ringtalk/internal/network/transport"
)

const (
	// A sample shows a queue if at least minDelayedShare of at least minTimedCount datagrams waited. Each
	// peer times one datagram per second, so a few bad radio links cannot reach that share.
	minTimedCount   = 8
	minDelayedShare = 0.8
	// A sample shows loss if minLossShare of the datagrams from handsets, and of those from servers, are
	// missing. The latter alone are the trace of a partition.
	minLossShare    = 0.05
	minMissingCount = 5
	// minCongestedRate is the least rate at which a link counts as full rather than faulty.
	minCongestedRate = 2000
	// While bursts explain less than minStreamShare of the datagrams, a queue or drops are those of trains, of a start or
	// of a fault, and no limit would end them.
	minStreamShare = 0.15
	// minCongestedDelay is the estimated delay of a limited link that counts as a queue before any sample shows one.
	minCongestedDelay = 10 * time.Millisecond
)

func isLossy(missingCount int64, receivedCount uint64) bool {
	return missingCount >= minMissingCount && computeLossShare(missingCount, receivedCount) >= minLossShare
}

func computeLossShare(missingCount int64, receivedCount uint64) float64 {
	missing := float64(max(missingCount, 0))
	return missing / max(missing+float64(receivedCount), 1)
}

// hasLoss reports whether datagrams of both handsets and servers were lost between start and end.
func hasLoss(start, end *transport.Stats) bool {
	received, missing := end.DatagramsReceived-start.DatagramsReceived, end.DatagramsMissing-start.DatagramsMissing
	serverReceived := end.ServerDatagrams - start.ServerDatagrams
	serverMissing := end.ServerDatagramsMissing - start.ServerDatagramsMissing
	return isLossy(missing-serverMissing, received-serverReceived) && isLossy(serverMissing, serverReceived)
}

// continuesLoss applies to the sample after one with hasLoss. It requires no loss from servers, which may send too few
// datagrams for every sample of a full link to lack minMissingCount of them.
func continuesLoss(start, end *transport.Stats, carriedRate float64) bool {
	return carriedRate >= minCongestedRate &&
		isLossy(end.DatagramsMissing-start.DatagramsMissing, end.DatagramsReceived-start.DatagramsReceived)
}

// measureLink reports whether most peers had delay or loss at once, and whether they had both, from the counters
// at the start and at the end of a period of length elapsed. carriedRate is in packets per second, sent plus received.
// linkRate is machine.Load.LinkPacketRate.
func measureLink(
	start, end *transport.Stats, elapsed time.Duration, linkRate float64,
) (carriedRate float64, isCongested, isFull bool) {
	received, missing := end.DatagramsReceived-start.DatagramsReceived, end.DatagramsMissing-start.DatagramsMissing
	hasQueue := hasDelay(start, end)
	isLosing := hasLoss(start, end)
	// A full link loses at least that share of the sent datagrams, which come in bursts.
	sent, lossShare := float64(end.DatagramsSent-start.DatagramsSent), computeLossShare(missing, received)
	carriedShare := 1 - lossShare*sent/max(sent+float64(received), 1)
	carriedRate = max(float64(end.LinkDatagrams-start.LinkDatagrams)*carriedShare/elapsed.Seconds(), linkRate*(1-lossShare/2))
	isCongested = (hasQueue || isLosing) && carriedRate >= minCongestedRate
	return carriedRate, isCongested, isCongested && hasQueue && isLosing
}
