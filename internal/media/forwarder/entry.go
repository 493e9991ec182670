package forwarder

import (
	"time"

	"ringtalk/internal/base/wire"
)

// For the handsets that join through it, a server starts to watch one further peer per entryPeerInterval, and can
// save up entryPeerBurst. Otherwise a mass connection would make every server watch the whole ring.
const (
	entryPeerInterval = time.Second
	entryPeerBurst    = 12
	// One subscription serves all the joins of a large group, whose handshakes its replicas could not take. So a group
	// for which a second handset asks has a reserve, and an announced one a further one. When all handsets connect at
	// once, hundreds of groups qualify.
	popularPeerBurst   = 2 * entryPeerBurst
	announcedPeerBurst = 4 * entryPeerBurst
)

// tryAdmitEntry reports whether this server serves a handset that has not been assigned to it. If not, the handset
// needs one more round trip to reach the replicas.
func (t *stream) tryAdmitEntry(handset wire.ID) bool {
	s, newPeerCount := t.service, 0
	for _, server := range s.ring.LocateRange(t.rangeID).ListServers() {
		if !s.ring.IsWatched(server) {
			newPeerCount++
		}
	}
	if t.upstream != nil || newPeerCount == 0 {
		return true
	}
	now, burst := t.getTime(), time.Duration(entryPeerBurst)
	switch _, isAnnounced := s.announcements[t.group]; {
	case isAnnounced:
		burst = announcedPeerBurst
	case !t.redirectedHandset.IsZero() && t.redirectedHandset != handset:
		burst = popularPeerBurst
	case s.ring.GetExcessLateness() > 0:
		burst = 0
	}
	paidAt := max(s.entryPeersPaidAt, now).Add(time.Duration(newPeerCount) * entryPeerInterval)
	if paidAt.Sub(now) > burst*entryPeerInterval {
		t.redirectedHandset = handset
		return false
	}
	s.entryPeersPaidAt = paidAt
	return true
}
