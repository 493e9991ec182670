package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

const (
	// admissionInterval is the mean time between two answered initiations. It limits handshakes to
	// 1,000 per second, which is less than half of a core.
	admissionInterval = time.Millisecond
	// admissionBurst is how many initiations are answered without a pause. It bounds the delay that
	// handshakes add to a frame.
	admissionBurst = 16
	// maxQueuedInitiations bounds the initiations that wait for admission.
	maxQueuedInitiations = 512
	// cookieThreshold is the queue length from which a dialer must first prove its address, so that
	// initiations with forged sources cannot fill the queue.
	cookieThreshold = maxQueuedInitiations / 2
	cookieLifetime  = 2 * time.Minute
)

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
	if e.acceptor == nil {
		e.acceptor = newAcceptor(e)
	}
	a := e.acceptor
	if handshake := a.handshakesByRemote[remote]; handshake != nil {
		a.sendResponse(handshake)
		return
	}
	isFull := len(a.queued) >= maxQueuedInitiations
	if isFull || (len(a.queued) >= cookieThreshold && !a.requireCookie(remote, datagram)) {
		e.CountDrop(DropOverloaded)
		return
	}
	handshake := &inboundHandshake{remote: remote, initiation: bytes.Clone(datagram[:ephemeralOffset+publicKeySize])}
	handshake.peerVersion, _ = cutVersionField(datagram[initiationSize:])
	a.handshakesByRemote[remote] = handshake
	a.queued = append(a.queued, handshake)
	a.admissionTimer.ResetIfEarlier(max(a.nextAdmissionAt, e.now()))
}

// requireCookie reports whether initiation carries the cookie of its source, and sends it if not.
func (a *acceptor) requireCookie(remote remoteIndex, initiation []byte) bool {
	period := uint64(a.endpoint.now()) / uint64(cookieLifetime)
	mac := hmac.New(sha256.New, a.cookieKey[:])
	mac.Write(
		remote.address.AppendTo(binary.BigEndian.AppendUint64(appendPrefix(nil, packetCookie, remote.index), period)))
	cookie := mac.Sum(nil)[:cookieSize]
	if hmac.Equal(cookie, initiation[cookieOffset:ephemeralOffset]) {
		return true
	}
	a.endpoint.sendDatagram(remote.address, append(appendPrefix(nil, packetCookie, remote.index), cookie...))
	return false
}

// admitInitiations answers as many queued initiations as the rate limit permits.
func (a *acceptor) admitInitiations() {
	now := a.endpoint.now()
	a.nextAdmissionAt = max(a.nextAdmissionAt, now.Add(-(admissionBurst-1)*admissionInterval))
	for len(a.queued) > 0 && a.nextAdmissionAt <= now {
		a.answerInitiation(popFirst(&a.queued))
		a.nextAdmissionAt = a.nextAdmissionAt.Add(admissionInterval)
	}
	if len(a.queued) > 0 {
		a.admissionTimer.ResetAt(a.nextAdmissionAt)
	}
}

// popFirst removes the first element of queue, leaving no reference to it in the backing array.
func popFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
