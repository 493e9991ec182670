package transport

import (
	"encoding/binary"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// clockRecordInterval is the minimum time between clock records, after the initial ones.
	clockRecordInterval = time.Second
	// initialClockRecords is how many consecutive datagrams carry a record after the peer's first
	// record has arrived. Until then, every datagram does.
	initialClockRecords = 4
	// maxEchoDelay limits the error that clock drift adds to a round-trip sample.
	maxEchoDelay = 20 * time.Second
	// significantCorrection is a tightening of a bound which shows that earlier samples were delayed,
	// as they are when many handsets connect at once.
	significantCorrection = 20 * time.Millisecond
	// roundTripSmoothing is the inverse weight of a new sample, as in RFC 6298.
	roundTripSmoothing = 8
	// alignmentInterval separates the instants at which a node receives periodic messages.
	alignmentInterval = 250 * time.Millisecond
)

// clockBound states that, at the instant when the peer's clock read peer, the local clock read at
// least (lower bound) or at most (upper bound) local.
type clockBound struct{ peer, local clock.Time }

// projectLower extends a lower bound to another reading of the peer's clock.
func (b clockBound) projectLower(peer clock.Time) clock.Time {
	elapsed := peer.Sub(b.peer)
	return b.local.Add(elapsed - clock.MaxDrift(elapsed))
}

// projectUpper extends an upper bound to another reading of the peer's clock.
func (b clockBound) projectUpper(peer clock.Time) clock.Time {
	elapsed := peer.Sub(b.peer)
	return b.local.Add(elapsed + clock.MaxDrift(elapsed))
}

// peerClock relates the peer's clock to the local clock. Its bounds rest only on causality (a
// datagram arrives after it was stamped) and on clock.MaxRateErrorPPM, not on symmetric delays.
type peerClock struct {
	nextRecordAt         clock.Time
	initialRecordsLeft   int32
	roundTripSampleCount int32
	lower, upper         clockBound
	// isAnswerExpected says that nothing has arrived since the latest record was sent.
	isAnswerExpected bool
	// hasEcho says that the peer has shown that it received a record.
	hasEcho bool
	// peerBoundExcess is by how much the peer's upper bound, in its latest record, was looser than the mirrored lower.
	peerBoundExcess time.Duration
	// latest holds the send and arrival times of the peer's latest record; zero before the first.
	latest                          clockBound
	roundTripTime, maxRoundTripTime time.Duration
	step                            delayStep
}

// ConvertPeerTime returns what the local clock reads at the instant when the peer's clock reads
// peer. The true value is guaranteed to lie within uncertainty of local. The result is meaningless
// before the first handshake, and for a reading taken before the peer's latest restart.
func (s *Session) ConvertPeerTime(peer clock.Time) (local clock.Time, uncertainty time.Duration) {
	if s.isLoopback() {
		return peer, 0
	}
	earliest, latest := s.peerClock.lower.projectLower(peer), s.peerClock.upper.projectUpper(peer)
	width := latest.Sub(earliest)
	return earliest.Add(width / 2), width.Abs()/2 + 1
}

// AlignSendTime moves the send time of a periodic message earlier, by less than 250 ms, so that the
// message reaches the peer together with those of other nodes and shares their wake-up. The phase
// differs from peer to peer.
func (s *Session) AlignSendTime(sendAt clock.Time) clock.Time {
	// The lower bound pairs the send and arrival times of the fastest recent datagram to the peer.
	arrival := s.peerClock.lower.peer.Add(sendAt.Sub(s.peerClock.lower.local))
	phase := uint64(binary.BigEndian.Uint32(s.peer.ID[:]))
	return sendAt - clock.Time((uint64(arrival)+phase)%uint64(alignmentInterval))
}

// RoundTripTime returns the smoothed round-trip time, or zero before the first handshake.
func (s *Session) RoundTripTime() time.Duration { return s.peerClock.roundTripTime }

// newPeerClock returns the estimate after a handshake in which the peer read peer from its clock
// between the local times firstSentAt and now. A retransmission makes it wide until the first record.
func newPeerClock(peer, firstSentAt, lastSentAt, now clock.Time) peerClock {
	return peerClock{
		initialRecordsLeft: initialClockRecords,
		lower:              clockBound{peer, firstSentAt},
		upper:              clockBound{peer, now},
		roundTripTime:      now.Sub(lastSentAt),
		maxRoundTripTime:   now.Sub(firstSentAt),
	}
}

func (c *peerClock) isRecordDue(now clock.Time) bool { return now >= c.nextRecordAt }

// appendRecord appends the send time, a lower bound on the peer's clock at that time, and the echo:
// the send time of the peer's latest record plus the time since its arrival.
func (c *peerClock) appendRecord(buffer []byte, now clock.Time) []byte {
	var echo clock.Time
	c.isAnswerExpected = true
	if c.latest.local != 0 {
		if delay := now.Sub(c.latest.local); delay <= maxEchoDelay {
			echo = c.latest.peer.Add(delay)
		}
		c.initialRecordsLeft = max(c.initialRecordsLeft-1, 0)
	}
	if c.initialRecordsLeft == 0 {
		c.nextRecordAt = now.Add(clockRecordInterval)
	}
	return c.appendTimes(buffer, now, echo)
}

// appendTimes appends a record. One whose echo is zero makes the peer send a record with its next datagram.
func (c *peerClock) appendTimes(buffer []byte, now, echo clock.Time) []byte {
	// An upper bound on the local clock is, seen from the peer, a lower bound on its own clock.
	mirrored := clockBound{peer: c.upper.local, local: c.upper.peer}
	return appendTime(appendTime(appendTime(buffer, now), mirrored.projectLower(now)), echo)
}

func (c *peerClock) handleRecord(record []byte, now clock.Time) {
	sentAt := parseTime(record)
	lower, upper := clockBound{sentAt, parseTime(record[timeSize:])}, clockBound{sentAt, now}
	if sentAt < c.latest.peer {
		return
	}
	c.latest = upper
	knownLower, knownUpper := c.lower.projectLower(sentAt), c.upper.projectUpper(sentAt)
	// Disjoint intervals mean that a clock broke the rate assumption: only the new one can be right.
	isContradicted := lower.local > knownUpper || upper.local < knownLower
	if isContradicted || lower.local > knownLower {
		c.lower = lower
	}
	if isContradicted || upper.local < knownUpper {
		c.upper = upper
	}
	c.peerBoundExcess = c.lower.projectLower(sentAt).Sub(lower.local)
	if knownUpper.Sub(upper.local) > significantCorrection {
		c.nextRecordAt = now // The peer's lower bound is as loose as this upper bound was.
	}
	if max(knownUpper.Sub(upper.local), lower.local.Sub(knownLower)) > significantCorrection {
		c.roundTripSampleCount = 0
	}
	if echo := parseTime(record[2*timeSize:]); echo > 0 {
		sample := max(now.Sub(echo), 0)
		c.hasEcho = true
		c.addRoundTripSample(sample)
		c.step.addSample(now, sample, c.upper.projectUpper(sentAt).Sub(c.lower.projectLower(sentAt)))
	} else {
		c.nextRecordAt = now // The peer has no recent record.
	}
}

// getExcessDelay returns how much longer the latest record took than the fastest recent one.
func (c *peerClock) getExcessDelay() time.Duration {
	return c.latest.local.Sub(c.upper.projectUpper(c.latest.peer))
}

// addRoundTripSample averages the first samples with equal weights, and later ones exponentially.
// Samples are rare, so it limits the effect of a paused peer and corrects an overestimate quickly.
func (c *peerClock) addRoundTripSample(sample time.Duration) {
	c.maxRoundTripTime = max(c.maxRoundTripTime, sample)
	if c.roundTripSampleCount > 0 {
		sample = min(sample, 2*c.roundTripTime+retransmissionMargin)
		if sample < c.roundTripTime/2 {
			c.roundTripSampleCount = 1
		}
	}
	c.roundTripSampleCount = min(c.roundTripSampleCount+1, roundTripSmoothing)
	c.roundTripTime += (sample - c.roundTripTime) / time.Duration(c.roundTripSampleCount)
}

func appendTime(buffer []byte, value clock.Time) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

func parseTime(field []byte) clock.Time { return clock.Time(binary.BigEndian.Uint64(field)) }
