package fanout

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// primarySilenceLimit is how long a fan-out server may deliver nothing while its standby does.
	primarySilenceLimit = 150 * time.Millisecond
	// overtakeMemory is how long it counts against a fan-out server that its standby was first.
	overtakeMemory = time.Second
	// lateArrivalAge is the age of an arriving frame from which a loss can hardly be repaired.
	lateArrivalAge = 230 * time.Millisecond
	// bypassDuration is how long the standby then stays active before the primary is tried again.
	bypassDuration = 5 * time.Second
)

// Receiver fills a Buffer from the parents of a Subscription, and requests what is missing.
type Receiver struct {
	*Subscription
	buffer *Buffer
	delay  delayEstimator
	// relayDelay is what the relay in use adds to the direct path; zero without a relay.
	relayDelay time.Duration
	// source is the parent that most recently delivered something new.
	source            wire.ID
	repairTime        time.Duration
	waitLimit         time.Duration
	burstStartedAt    clock.Time
	overtakenAt       clock.Time
	nextLatenessProbe clock.Time
	repair            repairState
}

// NewReceiver subscribes to config.Group.
func NewReceiver(env machine.Environment, config SubscriptionConfig, buffer *Buffer) *Receiver {
	r := &Receiver{Subscription: NewSubscription(env, config), buffer: buffer, waitLimit: PlayoutDeadline}
	r.repair.timer = env.Scheduler.NewTimer(r.requestRepair)
	return r
}

// Close unsubscribes and stops loss repair.
func (r *Receiver) Close() {
	r.repair.timer.Stop()
	r.Subscription.Close()
}

// SetRelayDelay says how much later frames arrive because they pass through a relay.
func (r *Receiver) SetRelayDelay(delay time.Duration) { r.relayDelay = delay }

// ArrivalDelay returns the age by which nearly every frame arrives unless it is lost.
func (r *Receiver) ArrivalDelay() time.Duration {
	return r.delay.getUpperBound() + getBatchingDelay(r.buffer.burst.FramesPerDatagram) + r.relayDelay
}

// RepairTime returns how long one retransmission takes.
func (r *Receiver) RepairTime() time.Duration { return r.repairTime }

// SetWaitLimit says at what age playback stops waiting for a missing frame.
func (r *Receiver) SetWaitLimit(age time.Duration) { r.waitLimit = age }

// HandleBatch stores a decoded batch that the peer of session sent, directly or through a relay.
func (r *Receiver) HandleBatch(session *transport.Session, batch *wire.FrameBatch, origin Origin) Insertion {
	now, sender := r.env.Scheduler.Now(), r.findParent(session.Peer().ID)
	if sender == nil {
		Unsubscribe(r.issueNonce(), session, batch.Group)
	} else {
		sender.lastFrames = now
		r.probeIfLate(now, sender, batch)
		if batch.Flags&wire.BatchRequestsAck != 0 || batch.FirstSequence == 0 && sender.acknowledgedToken != batch.Token {
			sender.acknowledgedToken = batch.Token
			SendRange(session, wire.KindBurstAck, wire.FrameRange{Group: batch.Group, Token: batch.Token})
		}
	}
	batchSize := r.buffer.burst.FramesPerDatagram
	insertion := r.buffer.Insert(now, batch, origin)
	if insertion.StartsBurst {
		r.burstStartedAt, batchSize = now, batch.FramesPerDatagram
		r.delay.restart(session.RoundTripTime(), getBatchingDelay(batchSize))
	}
	r.noteCongestion(now, batch)
	if insertion.New.IsEmpty() {
		if insertion.StartsBurst {
			// The frames have expired, but behind a failed parent or relay no others would follow.
			r.repairTime = session.RoundTripTime()
			r.requestRepair()
		}
		return insertion
	}
	if batch.Flags&(wire.BatchIsRepair|wire.BatchEndsBurst) == 0 {
		r.delay.selectPath(session.Peer().ID)
		r.observeDelay(now, batch.Frames, batchSize, origin)
	}
	if sender != nil {
		r.source = sender.id
		r.bypassFailingPrimary(now, sender)
	}
	r.repairTime = session.RoundTripTime()
	if target := r.getRepairTarget(); target != nil && target != sender {
		r.repairTime = target.getRoundTripTime()
	}
	r.requestRepair()
	return insertion
}

// getBatchingDelay returns how long the first frame of a full batch waits for the last.
func getBatchingDelay(framesPerDatagram uint8) time.Duration {
	return time.Duration(max(framesPerDatagram, 1)-1) * wire.FrameDuration
}

// observeDelay records how long the latest batchSize of frames took on the direct path, apart from
// their wait for each other.
func (r *Receiver) observeDelay(now clock.Time, frames []wire.Frame, batchSize uint8, origin Origin) {
	frames = frames[max(len(frames)-int(max(batchSize, 1)), 0):]
	age := max(now.Sub(frames[0].Capture)-getBatchingDelay(batchSize), now.Sub(frames[len(frames)-1].Capture))
	if origin == FromRelay {
		age -= r.relayDelay
	}
	r.delay.observe(age)
	r.observeQueueing(now, age-r.delay.minimum, r.repairTime)
}

// bypassFailingPrimary runs when sender has delivered new frames. It activates a standby if the
// primary parent is silent, or is overtaken again and again.
func (r *Receiver) bypassFailingPrimary(now clock.Time, sender *parent) {
	if sender.requestedMode != ModeStandby {
		return
	}
	primary := r.getPrimary(now)
	if primary == nil || primary == sender {
		return
	}
	sinceOvertaken := now.Sub(r.overtakenAt)
	isRepeated := sinceOvertaken > primarySilenceLimit && sinceOvertaken < overtakeMemory && r.relayDelay == 0
	if sinceOvertaken > primarySilenceLimit {
		r.overtakenAt = now
	}
	if isRepeated || now.Sub(max(primary.lastFrames, r.burstStartedAt)) > primarySilenceLimit {
		primary.bypass(now)
		r.timer.ResetAt(now)
	}
}

// probeIfLate tests whether a fan-out server, and not the talker, is why its frames are late.
func (r *Receiver) probeIfLate(now clock.Time, sender *parent, batch *wire.FrameBatch) {
	isLate := len(batch.Frames) > 0 && batch.Flags&wire.BatchIsRepair == 0 && now.Sub(batch.Frames[0].Capture) > lateArrivalAge+r.relayDelay/2
	if isLate && r.route.GetDelegated() && now >= r.nextLatenessProbe {
		sender.isSuspect, r.nextLatenessProbe = true, now.Add(maxRetryInterval)
		r.RefreshParent(sender.id)
	}
}

// HandleBurstHint bypasses a replica whose burst does not arrive, so that another forwards it.
func (r *Receiver) HandleBurstHint(hint *wire.BurstHint) {
	now, replica := r.env.Scheduler.Now(), r.findParent(wire.ParseID(hint.Replica))
	isStalled := hint.Token == r.buffer.burst.Token && !r.buffer.HasEnded() && now.Sub(r.buffer.lastArrival) > primarySilenceLimit
	if replica != nil && replica.isUsable(now) && (hint.Token > r.buffer.burst.Token || isStalled) {
		replica.bypassUntil = now.Add(bypassDuration)
		r.RefreshParent(replica.id)
	}
}
