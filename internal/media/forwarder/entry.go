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
	// One subscription serves all the joins of a large group, whose handshakes its replicas could not take.
	_, isAnnounced := s.announcements[t.group]
	isPopular := isAnnounced || !t.redirectedHandset.IsZero() && t.redirectedHandset != handset
	if t.upstream != nil || newPeerCount == 0 || isPopular {
		return true
	}
	now := t.getTime()
	paidAt := max(s.entryPeersPaidAt, now).Add(time.Duration(newPeerCount) * entryPeerInterval)
	if s.ring.GetExcessLateness() > 0 || paidAt.Sub(now) > entryPeerBurst*entryPeerInterval {
		t.redirectedHandset = handset
		return false
	}
	s.entryPeersPaidAt = paidAt
	return true
}
