package subscription

import (
	"cmp"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/repair"
	"ringtalk/internal/network/transport"
)

const (
	// timerAllowance covers the lateness of timers on a network without jitter.
	timerAllowance = 4 * time.Millisecond
	// maxInitialArrival limits the effect of a round trip that a delayed handshake has inflated.
	maxInitialArrival = PlayoutDeadline / 2
	// maxArrivalExcess limits the effect of one stall on the estimate of the arrival delay.
	maxArrivalExcess = 60 * time.Millisecond
	// maxDeliveryInterval is the longest time between two batches of a parent that delivers a burst.
	maxDeliveryInterval = 150 * time.Millisecond
	// maxHiddenSilence is how long other replicas may carry a burst before a silent one is probed.
	maxHiddenSilence = 2 * probeSilence
	// minAckInterval separates the acknowledgements of the repetitions of a burst's start.
	minAckInterval = 10 * time.Millisecond
)

// Receiver fills a Buffer from the parents of a Subscription, and requests what is missing.
type Receiver struct {
	*Subscription
	// GetMaxRepairAge returns the age of a missing frame at which the gap in playout reaches its limit. It is nil at a server.
	GetMaxRepairAge func(sequence uint32) time.Duration

	buffer *Buffer
	// arrival is the age at which the last frame of a batch arrives on the direct path, and
	// minArrival its least value in this burst, or zero.
	arrival    path.Delay
	minArrival time.Duration
	// relayDelay is what the relay in use adds to the direct path; zero without a relay.
	relayDelay time.Duration
	// source is the parent that most recently delivered something new, and repairTime its round trip.
	source         wire.ID
	repairTime     time.Duration
	burstStartedAt clock.Time
	// originalArrivedAt is when the latest batch arrived that was no repair.
	originalArrivedAt clock.Time
	// isLatestBatchLate says that the source's latest such batch has waited in a queue.
	isLatestBatchLate bool
	// timelyBatchAt is when the latest one arrived that had not.
	timelyBatchAt clock.Time
	// isStartRegular says that the first batch of the burst was neither delayed nor a repair.
	isStartRegular bool
	repair         repairState
	bridge         bridgeState
}

// NewReceiver returns a receiver that owns subscription.
func NewReceiver(subscription *Subscription, buffer *Buffer) *Receiver {
	r := &Receiver{Subscription: subscription, buffer: buffer}
	r.repair.timer = r.env.Scheduler.NewTimer(r.requestRepair)
	return r
}

// Close unsubscribes and stops loss repair.
func (r *Receiver) Close() {
	r.repair.timer.Stop()
	r.Subscription.Close()
}

// SetPassive makes every parent a standby, which sends only the start of each burst, and suspends repair.
// When that ends, the parents send the frames that can still play.
func (r *Receiver) SetPassive(isPassive bool) {
	if isPassive != r.isPassive {
		r.isPassive = isPassive
		r.timer.ResetAfter(0)
	}
}

// IsPassive returns the latest argument of SetPassive.
func (r *Receiver) IsPassive() bool { return r.isPassive }

// SetRelayDelay says how much later frames arrive because they pass through a relay.
func (r *Receiver) SetRelayDelay(delay time.Duration) { r.relayDelay = delay }

// ArrivalDelay returns the age by which nearly every frame arrives unless it is lost.
func (r *Receiver) ArrivalDelay() time.Duration {
	return r.arrival.UpperBound() + timerAllowance + GetBatchingDelay(r.buffer.burst.FramesPerDatagram) + r.relayDelay
}

// RepairTime returns how long one retransmission takes.
func (r *Receiver) RepairTime() time.Duration { return r.repairTime }

// HandleBatch stores a decoded batch that the peer of session sent, directly or through a relay.
func (r *Receiver) HandleBatch(session *transport.Session, batch *wire.FrameBatch, origin Origin) Insertion {
	now, sender := r.env.Scheduler.Now(), r.findParent(session.Peer().ID)
	batchSize := r.buffer.burst.FramesPerDatagram
	insertion := r.buffer.Insert(now, batch, origin)
	if insertion.StartsBurst {
		r.burstStartedAt, batchSize = now, batch.FramesPerDatagram
		r.isStartRegular = batch.Flags&(wire.BatchIsDelayed|wire.BatchIsRepair) == 0
		// The frames take about one round trip if the talker's link is like this one.
		initial := min(path.GetRoundTrip(session), maxInitialArrival)
		r.arrival.Restart(initial, (initial+GetBatchingDelay(batchSize))/24)
	}
	if insertion.Resumes {
		r.burstStartedAt = now
	}
	if sender == nil {
		Unsubscribe(r.issueNonce(), session, batch.Group)
		r.requestRepair() // The parents may never send this burst's start.
		return insertion
	}
	r.recordDelivery(now, sender, batch)
	sender.ReportBacklog(batch.Flags&wire.BatchSenderHasBacklog != 0)
	sender.ReportLink(batch.Flags&wire.BatchSenderLinkIsFull != 0)
	if batch.Flags&wire.BatchSenderIsNearCapacity != 0 {
		sender.ObserveNearCapacity()
	}
	isAcknowledged := sender.acknowledgedToken == batch.Token
	isJustAcknowledged := isAcknowledged && now.Sub(sender.acknowledgedAt) < minAckInterval
	if batch.Flags&wire.BatchRequestsAck != 0 && !isJustAcknowledged || batch.FirstSequence == 0 && !isAcknowledged {
		sender.acknowledgedToken, sender.acknowledgedAt = batch.Token, now
		SendRange(session, wire.KindBurstAck, wire.FrameRange{Group: batch.Group, Token: batch.Token})
	}
	isNew := insertion.StartsBurst || !insertion.New.IsEmpty()
	if isNew {
		r.activateStandby(now, sender)
		r.updateSource(sender, insertion.StartsBurst)
	}
	if isNew && batch.Flags&wire.BatchIsRepair != 0 {
		r.config.Link.GetBudget(path.Downlink).Refill() // No queue of this link held the originals.
	} else if isNew && now > r.burstStartedAt && insertion.New.First == r.repair.requested {
		r.config.Link.ObserveOriginal(now.Sub(r.repair.overdueAt))
	}
	// The source's latest batch counts even if it has expired. Earlier ones may have waited for the radio to wake.
	isLatest := batch.Token == r.buffer.burst.Token && batch.EndSequence() == r.buffer.nextSequence
	isOriginal := batch.Flags&(wire.BatchIsRepair|wire.BatchEndsBurst) == 0 && len(batch.Frames) > 0
	if isOriginal && sender.Peer() == r.source && isLatest {
		r.observeArrival(now, sender, batch, batchSize, origin)
	}
	if isNew {
		r.requestRepair()
	}
	return insertion
}

// recordDelivery makes a handset probe the replicas if one of them may be unreachable although the burst makes progress: only repairs
// arrive, or a replica has stopped delivering. The others have the frames only until the talker or another listener leaves them.
func (r *Receiver) recordDelivery(now clock.Time, sender *parent, batch *wire.FrameBatch) {
	if now.Sub(sender.deliveredAt) > probeSilence {
		sender.deliveringSince = now
	}
	if sender.deliveredAt = now; batch.Flags&wire.BatchIsRepair == 0 {
		r.originalArrivedAt = now
	}
	if r.route.GetDelegated() || !r.config.Self.IsZero() || sender.GetIntensity() != repair.Full {
		return
	}
	if now.Sub(max(r.originalArrivedAt, r.burstStartedAt)) > maxHiddenSilence {
		r.ProbeParents()
	}
	for _, other := range r.parents {
		deliveryDuration := other.deliveredAt.Sub(max(other.deliveringSince, r.burstStartedAt))
		if deliveryDuration > probeSilence && now.Sub(other.deliveredAt) > maxHiddenSilence {
			other.deliveringSince = other.deliveredAt
			r.ProbeSilence(other.deliveredAt)
		}
	}
}

// updateSource runs when sender has delivered something new.
func (r *Receiver) updateSource(sender *parent, startsBurst bool) {
	source := sender
	if sender.requestedMode == ModeStandby {
		source = cmp.Or(r.getDeliverer(), sender)
	}
	if source.Peer() != r.source || startsBurst {
		r.source, r.minArrival = source.Peer(), 0
	}
	r.repairTime = source.RoundTrip()
}

// GetBatchingDelay returns how long the first frame of a full batch waits for the last.
func GetBatchingDelay(framesPerDatagram uint8) time.Duration {
	return time.Duration(max(framesPerDatagram, 1)-1) * wire.FrameDuration
}

// observeArrival records how long the latest batchSize of frames took on the direct path, apart from
// their wait for each other.
func (r *Receiver) observeArrival(now clock.Time, source *parent, batch *wire.FrameBatch, batchSize uint8, origin Origin) {
	frames := batch.Frames[max(len(batch.Frames)-int(max(batchSize, 1)), 0):]
	age := max(now.Sub(frames[0].Capture)-GetBatchingDelay(batchSize), now.Sub(frames[len(frames)-1].Capture))
	if origin == FromRelay {
		age -= r.relayDelay
	}
	if r.minArrival == 0 || age < r.minArrival && origin != FromRelay {
		r.minArrival = age
	}
	if r.arrival.Mean() > r.minArrival+maxArrivalExcess {
		r.arrival.Restart(0, 0) // The burst began during a stall, which must not count as jitter.
	}
	r.arrival.Observe(min(age, r.minArrival+maxArrivalExcess))
	excess := age - r.minArrival
	switch r.isLatestBatchLate = excess > path.MinQueueingDelay; {
	case !r.isLatestBatchLate:
		r.timelyBatchAt = now
		r.config.Link.GetBudget(path.Downlink).Refill()
	case r.env.Scheduler.HasStalled(wire.FrameDuration) && r.env.Scheduler.PeakLateness() >= excess: // The batch waited for this process.
	case origin != FromRelay:
		source.ObserveQueue(excess, batch.Flags&wire.BatchIsDelayed == 0)
		// A process that keeps stalling cannot compare the replies.
		isStalling := r.config.Link.IsMostlyLate() && r.env.Scheduler.HasStalled(path.OwnStallMemory)
		// A shorter delay costs no frame. All listeners share it, so their probes would cost more than many batches.
		isLasting := now.Sub(r.timelyBatchAt) > probeSilence
		if r.route.GetDelegated() && !source.HasBacklog() && !isStalling && isLasting {
			r.ProbeParents() // The fan-out server may be the cause.
		}
	}
}

// activateStandby runs when sender has new frames. If it is a standby and the primary is
// silent, it delivers until the primary has confirmed its subscription again.
func (r *Receiver) activateStandby(now clock.Time, sender *parent) {
	if sender.requestedMode != ModeStandby || r.isPassive {
		return
	}
	primary := r.getDeliverer()
	if primary != nil && primary != sender && now.Sub(max(primary.deliveredAt, r.burstStartedAt)) > maxDeliveryInterval {
		sender.requestedMode, primary.confirmedMode = ModeAll, min(primary.confirmedMode, ModeStandby)
		r.Refresh()
	}
}

// HandleBurstHint doubts the subscription at a replica whose burst does not arrive. Until that replica
// answers, another one forwards the burst.
func (r *Receiver) HandleBurstHint(hint *wire.BurstHint) {
	now, replica := r.env.Scheduler.Now(), r.findParent(wire.ParseID(hint.Replica))
	if replica == nil || r.isPassive {
		return
	}
	if !replica.isResponsive() {
		isFirstHint := hint.Token > r.bridge.token
		if r.bridge.token = max(r.bridge.token, hint.Token); hint.Token > r.buffer.burst.Token {
			if isFirstHint {
				r.replaceBridge(now)
			}
			r.ProbeParents() // The replica that should forward the burst may have failed.
			r.repeatUnconfirmedRequests(now)
		}
		return
	}
	// Repairs from other parents show nothing about this one.
	isSilent := now.Sub(replica.deliveredAt) > maxDeliveryInterval
	if hint.Token > r.buffer.burst.Token || hint.Token == r.buffer.burst.Token && !r.buffer.HasEnded() && isSilent {
		r.expedite(now)
		replica.unansweredCount = maxUnansweredCount + 1
		r.RefreshParent(replica.Peer())
	}
}

// repeatUnconfirmedRequests ends the backoff of each request for more frames, unless its parent's link is full.
func (s *Subscription) repeatUnconfirmedRequests(now clock.Time) {
	for _, parent := range s.parents {
		if parent.confirmedMode < parent.requestedMode && now.Sub(parent.sentAt) > parent.RoundTrip() && !parent.HasFullLink() {
			s.RefreshParent(parent.Peer())
		}
	}
}
