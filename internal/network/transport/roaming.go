package transport

import (
	"bytes"
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// amplificationFactor limits the bytes sent to an unvalidated address, relative to the bytes
	// received from it, as in RFC 9000, section 8.
	amplificationFactor   = 3
	pathChallengeSize     = 8
	pathChallengeInterval = 20 * time.Millisecond
)

// candidatePath is an address from which the peer sends, but at which it has not yet proved that
// it receives.
type candidatePath struct {
	address         netip.AddrPort
	challenge       [pathChallengeSize]byte
	nextChallengeAt clock.Time
	creditBytes     int
}

// observeSource starts or continues path validation if the peer's newest datagram came from another
// address. A dialed server does not roam: its address is the one that was dialed.
func (s *Session) observeSource(source netip.AddrPort, datagramSize int) {
	if source == s.address || (s.IsDialed() && s.peer.IsServer()) {
		s.candidate = nil
		return
	}
	e := s.endpoint
	if s.candidate == nil || s.candidate.address != source {
		s.candidate = &candidatePath{address: source}
		e.readEntropy(s.candidate.challenge[:])
	}
	path := s.candidate
	isChallengeDue := e.now() >= path.nextChallengeAt
	if isChallengeDue {
		s.flushNow() // Pending messages must not consume the credit that the challenge needs.
	}
	path.creditBytes += amplificationFactor * datagramSize
	if isChallengeDue {
		path.nextChallengeAt = e.now().Add(pathChallengeInterval)
		s.Send(wire.KindPathChallenge, path.challenge[:])
		s.flushNow()
	}
}

// IsValidatingAddress reports whether the peer has moved and not yet answered the challenge. Only a
// further datagram repeats a challenge, so a refresh must stay unconfirmed until this is false.
func (s *Session) IsValidatingAddress() bool { return s.candidate != nil }

// selectDestination returns the candidate address while its credit lasts, else the validated one.
func (s *Session) selectDestination(datagramSize int) netip.AddrPort {
	if path := s.candidate; path != nil && path.creditBytes >= datagramSize {
		path.creditBytes -= datagramSize
		return path.address
	}
	return s.address
}

// RequestEcho makes the peer's transport answer, whatever the state of its other layers. That updates LastReceived.
func (s *Session) RequestEcho() { s.Send(wire.KindPathChallenge, make([]byte, pathChallengeSize)) }

func (s *Session) handlePathChallenge(challenge []byte) {
	if len(challenge) != pathChallengeSize {
		s.endpoint.CountDrop(DropMalformed)
		return
	}
	s.Send(wire.KindPathResponse, challenge)
}

func (s *Session) handlePathResponse(response []byte) {
	if path := s.candidate; path != nil && bytes.Equal(response, path.challenge[:]) {
		s.address, s.candidate = path.address, nil
		for _, observer := range s.endpoint.addressObservers {
			observer(s)
		}
	}
}

// OpenPath sends address a datagram without content, so that a NAT in front of this endpoint admits
// a handshake from there.
func (e *Endpoint) OpenPath(address netip.AddrPort) {
	e.sendDatagram(address, appendPrefix(nil, packetOpening, 0))
}
