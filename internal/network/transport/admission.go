package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/pacing"
)

const (
	// admissionInterval is the mean time between two answered initiations. It limits handshakes to
	// 1,000 per second, which is less than half of a core.
	admissionInterval = time.Millisecond
	// admissionBurst is how many initiations are answered without a pause. It bounds the delay that
	// handshakes add to a frame.
	admissionBurst = 16
	// MaxHandshakeRate is that limit, per second.
	MaxHandshakeRate = float64(time.Second / admissionInterval)
	// inProcessInterval separates the handshakes of the gateway's own handsets. They use no link, so its rate does not
	// apply, and each has a page that has already paid for TLS.
	inProcessInterval = 2 * admissionInterval
	// maxQueuedInitiations bounds each queue of initiations that wait for admission.
	maxQueuedInitiations = 8192
	// maxQueuedSilence is how long an initiation keeps its position without being repeated.
	maxQueuedSilence = 2 * maxQueuedRetryInterval
	// cookieThreshold is the queue length from which a dialer must first prove its address, so that
	// initiations with forged sources cannot fill the queue. It shrinks with the handshake rate, since a
	// cookie also tells the dialer to retransmit slowly.
	cookieThreshold = 256
	cookieLifetime  = 2 * time.Minute
	// backlogShare is the share of cookieThreshold from which a queue counts as a backlog.
	backlogShare = 0.25
)

// ordinaryPace applies to the handshakes that are not urgent, and so to the subscriptions that follow them.
var ordinaryPace = pacing.Pace{Priority: pacing.PriorityService, MinInterval: admissionInterval, MaxInterval: 100 * time.Millisecond}

// inProcessPace applies although the gateway paces its pages too. Most of a page's cost follows a round trip after that
// admission, so an idle gateway admits a whole mass return before it sees any contention.
var inProcessPace = pacing.Pace{Priority: pacing.PriorityService, MinInterval: inProcessInterval, MaxInterval: ordinaryPace.MaxInterval}

// handleInitiation queues an initiation for admission, without any public-key operation.
func (e *Endpoint) handleInitiation(remote remoteIndex, datagram []byte) {
	if !e.config.AcceptInbound {
		e.CountDrop(DropUnauthorized)
		return
	}
	if e.checkCompatibility(datagram[versionOffset:]) != nil {
		e.CountDrop(DropIncompatible)
		e.sendDatagram(remote.address,
			buildVersionedHeader(packetRefusal, remote.index, e.config.Credentials.OverlayID))
		return
	}
	peerVersion, padding := cutVersionField(datagram[initiationSize:])
	if _, _, isPadded := cutQueueTime(padding, peerVersion); !isPadded {
		e.CountDrop(DropMalformed)
		return
	}
	if e.acceptor == nil {
		e.acceptor = newAcceptor(e)
	}
	a := e.acceptor
	handshake, isUrgent := a.handshakesByRemote[remote], datagram[urgencyOffset] == urgencyHigh
	if handshake != nil && (!handshake.isQueued || handshake.isUrgent || !isUrgent) {
		if handshake.heardAt = e.now(); handshake.isQueued && !handshake.isUrgent && e.GetRetryDelay() > 0 {
			a.sendCookie(remote) // The wait may be long, and the dialer would otherwise try further servers.
		} else {
			a.sendResponse(handshake)
		}
		return
	}
	queue, isLong := &a.queued, e.hasHandshakeBacklog(1)
	switch {
	case isUrgent:
		queue, isLong = &a.urgent, len(a.urgent) >= cookieThreshold
	case machine.IsInProcess(remote.address):
		queue, isLong = &a.inProcess, len(a.inProcess) >= cookieThreshold
	case datagram[machine.SenderOffset] == senderSearching:
		queue = &a.searching
	}
	if isLong && !a.requireCookie(remote, datagram) || len(*queue) >= maxQueuedInitiations {
		e.CountDrop(DropOverloaded)
		return
	}
	if handshake == nil {
		handshake = &inboundHandshake{remote: remote, initiation: bytes.Clone(datagram[:urgencyOffset]), isQueued: true}
		handshake.peerVersion, handshake.queuedAt = peerVersion, e.now()
		a.handshakesByRemote[remote] = handshake
	}
	handshake.isUrgent, handshake.heardAt = isUrgent, e.now()
	*queue = append(*queue, handshake)
	a.admissionTimer.ResetIfEarlier(a.getAdmissionTime())
}

// SetHandshakeRate limits the handshakes that are not urgent to rate per second, which must be positive.
func (e *Endpoint) SetHandshakeRate(rate float64) {
	e.ordinaryInterval = max(time.Duration(float64(time.Second)/rate), admissionInterval)
}

// getOrdinaryInterval returns the interval of SetHandshakeRate, or a longer one while calls need the processors.
func (e *Endpoint) getOrdinaryInterval() time.Duration {
	return max(e.ordinaryInterval, ordinaryPace.ComputeInterval(e.env.Scheduler.ContentionDelay()))
}

// HasHandshakeBacklog reports whether a further handshake that is not urgent would wait for more than about 60 ms.
func (e *Endpoint) HasHandshakeBacklog() bool { return e.hasHandshakeBacklog(backlogShare) }

// HasWaitingPeers reports whether peers wait in a handshake backlog, or are yet to be told of their lost sessions.
func (e *Endpoint) HasWaitingPeers() bool {
	return e.hasPendingHints || e.HasHandshakeBacklog()
}

// hasHandshakeBacklog reports whether the ordinary queue has reached that share of its cookie threshold.
func (e *Endpoint) hasHandshakeBacklog(share float64) bool {
	return e.acceptor != nil &&
		float64(e.acceptor.countOrdinary())*float64(e.getOrdinaryInterval()) >= share*float64(cookieThreshold*admissionInterval)
}

// countOrdinary returns the number of queued initiations that share the rate of SetHandshakeRate.
func (a *acceptor) countOrdinary() int { return len(a.searching) + len(a.queued) }

// requireCookie reports whether initiation carries the cookie of its source, and sends it if not.
func (a *acceptor) requireCookie(remote remoteIndex, initiation []byte) bool {
	hasCookie := hmac.Equal(a.computeCookie(remote), initiation[cookieOffset:ephemeralOffset])
	if !hasCookie {
		a.sendCookie(remote)
	}
	return hasCookie
}

func (a *acceptor) computeCookie(remote remoteIndex) []byte {
	period := uint64(a.endpoint.now()) / uint64(cookieLifetime)
	mac := hmac.New(sha256.New, a.cookieKey[:])
	mac.Write(
		remote.address.AppendTo(binary.BigEndian.AppendUint64(appendPrefix(nil, packetCookie, remote.index), period)))
	return mac.Sum(nil)[:cookieSize]
}

func (a *acceptor) sendCookie(remote remoteIndex) {
	prefix := appendPrefix(nil, packetCookie, remote.index)
	a.endpoint.sendDatagram(remote.address, append(prefix, a.computeCookie(remote)...))
}

// tryInviteHandshake reports whether the sender of a deferrable datagram may be told now that its session is unknown. During a backlog, peers are
// told no faster than their handshakes are admitted.
func (e *Endpoint) tryInviteHandshake() bool {
	if !e.HasHandshakeBacklog() {
		return true
	}
	a, now := e.acceptor, e.now()
	if now < a.nextInvitationAt {
		return false
	}
	a.nextInvitationAt = now.Add(e.getOrdinaryInterval())
	return true
}

// getAdmissionTime returns when the next queued initiation may be answered.
func (a *acceptor) getAdmissionTime() clock.Time {
	if len(a.urgent) > 0 {
		return a.nextAdmissionAt
	}
	dueAt := clock.Never
	if a.countOrdinary() > 0 {
		dueAt = a.nextOrdinaryAt
	}
	if len(a.inProcess) > 0 {
		dueAt = min(dueAt, a.nextInProcessAt)
	}
	return max(a.nextAdmissionAt, dueAt)
}

// admitInitiations answers as many queued initiations as the rate limits permit, the urgent ones first.
func (a *acceptor) admitInitiations() {
	now, ordinaryInterval := a.endpoint.now(), a.endpoint.getOrdinaryInterval()
	burstCount := (admissionBurst - 1) * a.endpoint.ordinaryInterval / ordinaryInterval // Contention also shortens the burst.
	a.nextAdmissionAt = max(a.nextAdmissionAt, now.Add(-(admissionBurst-1)*admissionInterval))
	a.nextOrdinaryAt = max(a.nextOrdinaryAt, now.Add(-burstCount*a.endpoint.ordinaryInterval))
	pageInterval := inProcessPace.ComputeInterval(a.endpoint.env.Scheduler.ContentionDelay())
	pageBurstCount := (admissionBurst - 1) * inProcessInterval / pageInterval
	a.nextInProcessAt = max(a.nextInProcessAt, now.Add(-pageBurstCount*inProcessInterval))
	for a.getAdmissionTime() <= now {
		// Only a due timer shows contention, and a server that has just started may have no other.
		a.admissionTimer.ResetAfter(admissionInterval)
		queue, nextAt, interval := &a.queued, &a.nextOrdinaryAt, ordinaryInterval
		switch {
		case len(a.urgent) > 0:
			queue = &a.urgent
		case len(a.inProcess) > 0 && a.nextInProcessAt <= now:
			queue, nextAt, interval = &a.inProcess, &a.nextInProcessAt, pageInterval
		case len(a.searching) > 0:
			queue = &a.searching
		}
		switch h := popFirst(queue); {
		case !h.isQueued: // It became urgent, and was in both queues.
		case now.Sub(h.heardAt) > maxQueuedSilence:
			h.isQueued = false
			delete(a.handshakesByRemote, h.remote)
		default:
			h.isQueued = false
			a.answerInitiation(h)
			a.nextAdmissionAt, *nextAt = a.nextAdmissionAt.Add(admissionInterval), min(*nextAt, now).Add(interval)
		}
	}
	if admissionAt := a.getAdmissionTime(); admissionAt != clock.Never {
		a.admissionTimer.ResetAt(admissionAt)
	}
}

// popFirst removes the first element of queue, leaving no reference to it in the backing array.
func popFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
