// Package repair is the policy for requesting or repeating frames that are overdue.
//
// During a silence a node cannot know whether its link drops datagrams or queues them. It therefore never
// stops trying, and bounds the bytes instead: most datagrams of an attempt are tiny probes, a copy has only
// the frames nearest to their deadline, and a Budget limits both.
package repair

import (
	"math"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// The phases of an episode, relative to the last useful instant. journal/repair-policy.md has the measurements.
const (
	// finalPhase is how long before that instant attempts stop waiting for answers. Despite jitter, an
	// attempt at its start is in time.
	finalPhase = 27 * time.Millisecond
	// Late timers add at most maxMargin to it, and the listeners of urgent frames in another site add urgentLead.
	maxMargin  = 12 * time.Millisecond
	urgentLead = 6 * time.Millisecond
	// Until maxFinalLateness after that instant, an attempt can save all frames but the first.
	maxFinalLateness = 26 * time.Millisecond
	// Nine in ten outages that have lasted until then end within maxOutageLateness.
	maxOutageLateness = 8 * wire.FrameDuration
	// The recovery phase surrounds the last instant at which an attempt keeps the listener's gap below 200 ms. It starts
	// recoveryLead before it, so that a copy can follow its train despite jitter.
	recoveryLead     = 45 * time.Millisecond
	recoveryDuration = 3 * wire.FrameDuration
	// From then on, and for failoverDuration, a precaution on a lossy link asks for probes too. If the source has failed, nothing else
	// ends a run of losses before the gap reaches 1 s.
	failoverDuration = 600 * time.Millisecond

	finalInterval = 13 * time.Millisecond
	// At the least intensity, attempts wait for their answer and for minimalInterval. That doubles maxBackoffCount times.
	minimalInterval = 4 * wire.FrameDuration
	maxBackoffCount = 3
	// trainInterval gives the consecutive gaps of one run of losses a single train.
	trainInterval = 250 * time.Millisecond
)

// The sizes of attempts.
const (
	urgentProbeCount = 6
	roundProbeCount  = 2
	// At the least intensity, one NACK asks for all probes. The server knows whether it has crossed the frames.
	minimalProbeCount = 12
	// The final phase starts with a train of probes. On a link that loses runs of three datagrams on
	// average, one run in 10^5 outlasts 30, and an episode has more than that before the last useful instant.
	trainProbeCount     = 14
	trainRequestCount   = 9
	trainExtraCopyCount = 3
	// The recovery phase starts with a longer train, which few episodes need. On a link that loses runs of five datagrams
	// on average, one run in 10^6 outlasts it together with the earlier attempts.
	recoveryProbeCount   = 64
	recoveryRequestCount = 40
	maxProbesPerRequest  = 15
	// A link that has lost more than ordinaryRunLength datagrams in a row gets proportionally longer attempts.
	ordinaryRunLength = 5
	maxRunLength      = 2 * ordinaryRunLength

	// copyFrameCount is two batches, because the second could not be requested after the answer.
	copyFrameCount   = 8
	outageFrameCount = 12
	allFrames        = wire.SequenceLimit
	// ExtraCopyFrameCount is the size of the copies of Attempt.ExtraCopyCount.
	ExtraCopyFrameCount = 4
)

// Intensity limits the datagrams of attempts that may be needless. Proof of a loss raises it by one step.
type Intensity uint8

// The values of Intensity.
const (
	Full    Intensity = iota // About 50 datagrams per gap.
	Reduced                  // About 10.
	Minimal                  // One NACK, at growing intervals.
)

// Situation is what a node knows when a frame is overdue.
type Situation struct {
	// Slack is the time until the last instant at which an attempt can save the first missing frame. It is
	// negative afterwards.
	Slack time.Duration
	// GapSlack is the time until the last instant at which an attempt can keep the gap below 200 ms. It applies only
	// with HasRecoveryPhase.
	GapSlack         time.Duration
	HasRecoveryPhase bool
	// RoundTrip is how long the answer to an attempt takes.
	RoundTrip time.Duration
	// RoundTime separates the attempts while there is slack.
	RoundTime time.Duration
	// TimerLateness is by how much this node's timers have recently been late at most.
	TimerLateness time.Duration
	// IsUrgent means that the frames have further links ahead, so that an early repair is worth more.
	IsUrgent  bool
	Intensity Intensity
	// LossRunLength is the most datagrams that the link has recently lost in a row.
	LossRunLength int
	// IsQueueUncertain means that only one late batch suggests a queue.
	IsQueueUncertain bool
	// IsRequest means that the peer sends the datagrams, and omits those that its own evidence or load rules out.
	IsRequest bool
	// IsPrecaution means that the attempt is needed only if another one, which is under way, fails.
	IsPrecaution bool
}

// Attempt is the datagrams that travel toward the listener, and what follows them.
type Attempt struct {
	// ProbeCount probes precede the copy. The arrival of one proves that the frames were dropped.
	ProbeCount int
	// The copy has up to FrameCount frames, after the SkippedCount missing ones that it could not save.
	// There is none if FrameCount is zero.
	SkippedCount, FrameCount uint32
	// RequestCount is among how many NACKs a listener divides them, since its uplink loses datagrams too.
	RequestCount int
	// ExtraCopyCount of the other NACKs ask for a short copy. Jitter reorders the NACKs, so a single copy
	// could precede the probes and be lost in their place.
	ExtraCopyCount int
}

// GetTimeUntilFinalPhase returns when the attempts stop waiting for answers. It is negative afterwards.
func (s *Situation) GetTimeUntilFinalPhase() time.Duration {
	lead := finalPhase + min(s.TimerLateness/4, maxMargin)
	if s.IsUrgent {
		lead += urgentLead
	} else if !s.IsPrecaution && s.Intensity != Minimal {
		lead += finalInterval // Only the last answers to a train may outlast a run of losses.
	}
	return s.Slack - lead
}

// Episode is the attempts to repair one gap through one peer. The zero value has made none.
type Episode struct {
	// NextAttempt is when the next attempt is due, or zero before the first.
	NextAttempt         clock.Time
	minimalAttemptCount int
	// nextTrainAt is when another final phase may start with a train.
	nextTrainAt clock.Time
	// recoveryAt is the start of the recovery phase. It stays when the first missing frame expires.
	recoveryAt       clock.Time
	hasRecoveryTrain bool
	// isLossProven lifts the bounds of one attempt only, since the link may stall afterwards.
	isLossProven bool
	// provableAt is when the answer to that attempt is due. Until then, arrivals say nothing about it.
	provableAt clock.Time
}

// Restart begins the episode of the next gap.
func (e *Episode) Restart() { *e = Episode{nextTrainAt: e.nextTrainAt} }

// ProveLoss records that a datagram has overtaken the frames, so they are not in a queue.
func (e *Episode) ProveLoss(now clock.Time, budget *Budget) {
	if now >= e.provableAt {
		// A copy may follow that datagram.
		e.isLossProven, e.NextAttempt = true, min(e.NextAttempt, now.Add(wire.FrameDuration))
		budget.Refill()
	}
}

// PlanAttempt returns the attempt to make now, charges it to budget, and sets NextAttempt.
func (e *Episode) PlanAttempt(now clock.Time, situation Situation, budget *Budget) Attempt {
	if e.hasProof() && situation.Intensity != Full {
		situation.Intensity--
	}
	lateness := max(-situation.Slack, 0)
	attempt, interval := e.planPhase(now, &situation, budget)
	attempt.SkippedCount = uint32(lateness / wire.FrameDuration)
	switch {
	case situation.Intensity == Minimal:
		interval = e.limitToMinimal(&attempt, &situation)
	case situation.IsPrecaution:
		attempt.ProbeCount, interval = 0, max(interval, 2*lateness)
	case situation.Intensity == Reduced:
		attempt.ProbeCount, interval = min(attempt.ProbeCount, roundProbeCount), max(interval, lateness)
	default:
		runLength := min(max(situation.LossRunLength, ordinaryRunLength), maxRunLength)
		attempt.ProbeCount = attempt.ProbeCount * runLength / ordinaryRunLength
		attempt.RequestCount = attempt.RequestCount * runLength / ordinaryRunLength
	}
	interval = min(interval, e.extendForRecovery(now, &attempt, &situation, budget))
	switch {
	case e.isLossProven:
		attempt.FrameCount, e.isLossProven, e.provableAt = allFrames, false, now.Add(situation.RoundTrip)
	case attempt.FrameCount == 0:
		attempt.ProbeCount = max(attempt.ProbeCount, 1)
	}
	budget.charge(attempt.ProbeCount, attempt.FrameCount)
	for range attempt.ExtraCopyCount {
		budget.charge(0, ExtraCopyFrameCount)
	}
	e.NextAttempt = now.Add(interval)
	return attempt
}

// extendForRecovery enlarges an attempt of the recovery phase, and returns the longest time until the next. That phase
// may exceed the budget, so a link that is known to queue has none.
func (e *Episode) extendForRecovery(now clock.Time, attempt *Attempt, situation *Situation, budget *Budget) time.Duration {
	// The answer to the first attempt may show that the link works.
	start := now.Add(max(situation.GapSlack-recoveryLead, min(situation.RoundTrip+finalInterval, situation.GapSlack-finalInterval)))
	if e.recoveryAt == 0 || now >= e.recoveryAt && situation.Slack > recoveryDuration {
		e.recoveryAt, e.hasRecoveryTrain = start, false
	}
	switch {
	case !situation.HasRecoveryPhase || situation.Intensity == Minimal || budget.isQueueing():
		return math.MaxInt64
	case situation.IsPrecaution:
		if situation.IsRequest && situation.LossRunLength > 0 && now >= e.recoveryAt && now.Sub(e.recoveryAt) < failoverDuration {
			attempt.ProbeCount = maxProbesPerRequest
		}
		return math.MaxInt64
	case now.Sub(e.recoveryAt) >= recoveryDuration:
		return math.MaxInt64
	case now < e.recoveryAt:
		return e.recoveryAt.Sub(now)
	case !e.hasRecoveryTrain && now >= budget.nextRecoveryTrainAt && situation.permitsRecoveryTrain():
		// One train ends the run of losses for all groups and parents.
		attempt.ProbeCount, attempt.RequestCount = recoveryProbeCount, recoveryRequestCount
		e.hasRecoveryTrain, budget.nextRecoveryTrainAt = true, now.Add(recoveryDuration)
	case !e.hasRecoveryTrain:
		// A server omits the probes for which it has no room, but a talker's would all wait in its link's queue.
		attempt.ProbeCount, attempt.RequestCount, e.hasRecoveryTrain = maxProbesPerRequest, 1, !situation.IsRequest
	}
	attempt.FrameCount = max(attempt.FrameCount, copyFrameCount)
	return 2 * finalInterval
}

// permitsRecoveryTrain requires the more evidence of runs of losses, the more a needless train would cost. It would add to
// a busy server's load, or delay a talker's frames for all of its listeners.
func (s *Situation) permitsRecoveryTrain() bool {
	return s.LossRunLength >= ordinaryRunLength || s.Intensity == Full && (s.IsRequest || s.LossRunLength > 0)
}

// limitToMinimal reduces attempt, and returns the time until the next. Only a link that has lost datagrams, or whose
// queue is uncertain, gets probes at once. The second attempt has them anyway, because a queue rarely explains so long a
// silence, and single copies would not end a run of losses before the gap exceeds 200 ms.
func (e *Episode) limitToMinimal(attempt *Attempt, situation *Situation) time.Duration {
	e.minimalAttemptCount++
	mayBeLoss := situation.LossRunLength > 0 || situation.IsQueueUncertain
	isProbed := e.minimalAttemptCount == 2 || e.minimalAttemptCount == 1 && situation.IsRequest && mayBeLoss
	if attempt.ProbeCount = 0; isProbed && !situation.IsPrecaution {
		attempt.ProbeCount = minimalProbeCount
	}
	return max(minimalInterval, situation.RoundTrip) << min(e.minimalAttemptCount-1, maxBackoffCount)
}

func (e *Episode) hasProof() bool { return e.isLossProven || e.provableAt != 0 }

// planPhase returns the attempt that the slack calls for, and the time until the next.
//
// While there is slack, one attempt per round suffices. Most silences end by themselves, and an outage is
// the more likely to have ended the later an attempt is, so the others are concentrated at the last useful
// instant. After it, attempts save later frames. At last they become rare probes, because the link or the
// talker may be gone.
func (e *Episode) planPhase(now clock.Time, situation *Situation, budget *Budget) (Attempt, time.Duration) {
	attempt := Attempt{ProbeCount: roundProbeCount, RequestCount: 1}
	untilFinalPhase, lateness := situation.GetTimeUntilFinalPhase(), -situation.Slack
	switch {
	case untilFinalPhase > 0:
		// At the least intensity, a precaution has no further attempt before the last useful instant.
		isLastAttempt := situation.IsPrecaution && situation.IsRequest && situation.Intensity == Minimal && untilFinalPhase < minimalInterval
		if budget.HasSurplus() || isLastAttempt && budget.getRemainingBytes() > 0 {
			attempt.FrameCount = copyFrameCount
		}
		if budget.HasSurplus() && situation.IsUrgent {
			attempt.ProbeCount = urgentProbeCount
		}
		if untilFinalPhase < situation.RoundTime+finalInterval {
			return attempt, untilFinalPhase
		}
		return attempt, situation.RoundTime
	case lateness >= budget.getMaxCopyLateness() || budget.getRemainingBytes() <= 0:
		attempt.ProbeCount = 1
		return attempt, max(lateness/3, wire.FrameDuration)
	case lateness >= maxFinalLateness:
		if attempt.ProbeCount = 1; budget.HasSurplus() {
			attempt.FrameCount = outageFrameCount
		}
		return attempt, 2 * finalInterval
	}
	attempt.FrameCount = copyFrameCount
	if situation.Intensity != Full || situation.IsPrecaution {
		return attempt, 2 * finalInterval
	}
	if now >= e.nextTrainAt {
		attempt.ProbeCount, attempt.RequestCount, e.nextTrainAt = trainProbeCount, trainRequestCount, now.Add(trainInterval)
		if situation.IsRequest {
			attempt.ExtraCopyCount = trainExtraCopyCount
		}
	}
	return attempt, finalInterval
}
