package admission

import (
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

const (
	// An interface is full if it drops minDropShare of the outgoing packets in sustainedSampleCount consecutive samples.
	// Its limit is then burstLimitRatio times the rate that it sent, which bursts exceed, and admission keeps the mean
	// below that rate. From overloadDropShare on, the mean itself is the limit, and two samples suffice.
	minDropShare, overloadDropShare = 0.003, 0.1
	burstLimitRatio                 = 1.4
)

// dropLimit estimates the rate from which the host's interface drops outgoing packets. The incoming ones show no
// symptom of that, and a train whose packets it drops seems fast. The zero value knows no limit.
type dropLimit struct {
	// The limit is in outgoing packets per second, of all processes.
	learnedLimit
	sendRates, dropShares window
	// packetsPerSend is the link's packet rate in both directions over the outgoing one.
	packetsPerSend window
	// peakRate is the highest send rate with drops. Refusals lower the traffic, and a few drops that continue then have
	// another cause.
	peakRate float64
}

// getLimit returns the limit in packets per second, sent plus received, or zero.
func (d *dropLimit) getLimit() float64 { return d.rate * d.packetsPerSend.lowerQuartile }

// addSample takes hasStreams, which says that bursts explain minStreamShare of the server's usual traffic.
func (d *dropLimit) addSample(now clock.Time, next machine.Load, hasStreams bool) {
	previousShare := d.dropShares.latest
	d.sendRates.add(next.LinkSendRate)
	d.packetsPerSend.add(max(next.LinkPacketRate, 1) / max(next.LinkSendRate, 1))
	d.dropShares.add(next.LinkDropRate / max(next.LinkSendRate+next.LinkDropRate, minCongestedRate))
	share := d.dropShares.sustained
	if min(previousShare, d.dropShares.latest) >= overloadDropShare {
		share = overloadDropShare
	}
	if share < minDropShare || d.dropShares.addedCount < sustainedSampleCount || !hasStreams {
		if d.growLimit(now, d.sendRates.getLevel()); !d.isRecent(now) {
			d.peakRate = 0
		}
		return
	}
	sendRate, overload := max(d.sendRates.median, next.LinkSendRate, minCongestedRate), min(share/overloadDropShare, 1)
	d.peakRate = max(d.peakRate, sendRate)
	d.lowerLimit(now, overload*sendRate+(1-overload)*burstLimitRatio*d.peakRate)
}
