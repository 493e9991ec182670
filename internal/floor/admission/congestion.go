package admission

import (
	"time"

	"ringtalk/internal/base/clock"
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
	// sustainedSampleCount consecutive samples outlast the queue after a collection or a stall.
	sustainedSampleCount = 3
	// minCongestedRate is the least rate at which a link counts as full rather than faulty.
	minCongestedRate = 2000
	// A limit outlasts the congestion once confirmingSampleCount samples have set it. A noisy host rarely does that.
	confirmingSampleCount = 6
	// It then holds for limitDuration, and afterwards grows by limitGrowth per sample, up to maxLimit.
	limitDuration = 30 * time.Second
	limitGrowth   = 1.0025
	maxLimit      = 1e7
)

// congestionDetector finds a limit that the server's processors do not show, from the delay or loss
// that most of its peers have at once. The zero value knows no limit.
type congestionDetector struct {
	// sampleCount counts the consecutive congested samples, and carriedRate is their highest rate.
	sampleCount int
	carriedRate float64
	// uncongestedRates are those of the samples before them.
	uncongestedRates window
	// limit is in datagrams per second, sent plus received.
	limit     float64
	limitedAt clock.Time
	// limitingSampleCount counts the samples that have set a limit, less than limitDuration apart.
	limitingSampleCount int
}

func isLossy(missingCount int64, receivedCount uint64) bool {
	return missingCount >= minMissingCount && computeLossShare(missingCount, receivedCount) >= minLossShare
}

func computeLossShare(missingCount int64, receivedCount uint64) float64 {
	missing := float64(max(missingCount, 0))
	return missing / max(missing+float64(receivedCount), 1)
}

// addSample takes the counters at the start and at the end of a period of length elapsed.
func (d *congestionDetector) addSample(now clock.Time, start, end *transport.Stats, elapsed time.Duration) {
	received, missing := end.DatagramsReceived-start.DatagramsReceived, end.DatagramsMissing-start.DatagramsMissing
	timed, delayed := end.DatagramsTimed-start.DatagramsTimed, end.DatagramsDelayed-start.DatagramsDelayed
	hasQueue := timed >= minTimedCount && float64(delayed) >= minDelayedShare*float64(timed)
	serverReceived := end.ServerDatagrams - start.ServerDatagrams
	serverMissing := end.ServerDatagramsMissing - start.ServerDatagramsMissing
	hasLoss := isLossy(missing-serverMissing, received-serverReceived) && isLossy(serverMissing, serverReceived)
	// A full link loses at least that share of the sent datagrams, which come in bursts.
	sent := float64(end.DatagramsSent-start.DatagramsSent) * (1 - computeLossShare(missing, received))
	carriedRate := (sent + float64(received)) / elapsed.Seconds()
	if !hasQueue && !hasLoss || carriedRate < minCongestedRate {
		d.sampleCount, d.carriedRate = 0, 0
		d.uncongestedRates.add(carriedRate)
		if d.limitingSampleCount < confirmingSampleCount {
			d.limit = 0
		} else if now.Sub(d.limitedAt) > limitDuration {
			d.limit = min(d.limit*limitGrowth, maxLimit)
		}
		return
	}
	d.sampleCount, d.carriedRate = d.sampleCount+1, max(d.carriedRate, carriedRate)
	if d.isSustained() {
		if now.Sub(d.limitedAt) > limitDuration {
			d.limitingSampleCount = 0
		}
		d.limitingSampleCount++
		d.limit, d.limitedAt = min(max(d.uncongestedRates.latest, d.carriedRate/2), d.carriedRate), now
	}
}

func (d *congestionDetector) isCongested() bool { return d.sampleCount > 0 }

func (d *congestionDetector) isSustained() bool { return d.sampleCount >= sustainedSampleCount }
