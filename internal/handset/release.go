package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

// forwarderID identifies one run of a server. A restart loses the frames and the fence of the previous one.
type forwarderID struct {
	server   wire.ID
	instance uint64
}

func getForwarderID(session *transport.Session) forwarderID {
	return forwarderID{session.Peer().ID, session.AcceptorInstanceID()}
}

// pathProgress is what a talker has sent to one forwarder.
type pathProgress struct {
	end uint32
	// expiry is not earlier than that of any of those frames.
	expiry clock.Time
}

// shortenTail gives the frames that have not been sent the expiry of the latest one that has, or else
// that of a full batch. They leave at once, so they have as much time for repair as the first frame
// of a batch, and the next hold need not wait for them.
func (s *burstSender) shortenTail(now clock.Time) {
	limit := max(s.sentExpiry, now.Add(s.frameLifetime-(steadyFramesPerDatagram-1)*wire.FrameDuration))
	s.lastExpiry = min(s.lastExpiry, limit)
	for frame := s.buffer.FindPlayable(now, 0); frame != nil; frame = s.buffer.FindPlayable(now, frame.Sequence+1) {
		frame.Expiry = min(frame.Expiry, limit)
	}
}

// selectSoleForwarder lets a replica shorten the wait for the next hold by its round trip, if no other
// server has unexpired frames. spec/turnover.pml is the model.
func (s *burstSender) selectSoleForwarder(now clock.Time) {
	var forwarders []forwarderID
	for forwarder, progress := range s.paths {
		if progress.expiry > now {
			forwarders = append(forwarders, forwarder)
		}
	}
	if len(forwarders) == 1 && s.call.uplink.IsHealthyReplica(forwarders[0].server) {
		s.soleForwarder = forwarders[0]
		s.maxSaving = s.call.handset.pool.GetSession(s.soleForwarder.server).MinRoundTripTime().Truncate(
			time.Millisecond)
	}
}

// getMaxExpiry returns the limit of the expiries that forwarder may get. After a release, only the sole
// forwarder's fence can keep frames with the full lifetime out of the next hold.
func (s *burstSender) getMaxExpiry(forwarder forwarderID) clock.Time {
	if s.soleForwarder.server.IsZero() || forwarder == s.soleForwarder {
		return clock.Never
	}
	return s.lastExpiry.Add(-s.maxSaving)
}

// completeRelease tells the controller when the frames expire. It returns the session that the first
// copies of the release should use, or nil.
func (s *burstSender) completeRelease(now clock.Time, request *wire.FloorRequest) *transport.Session {
	silence := now.Sub(s.lastExpiry) + s.frameLifetime
	request.SilenceMs = uint32(min(max(silence, 0), floor.LeaseDuration) / time.Millisecond)
	session := s.call.handset.pool.GetSession(s.soleForwarder.server)
	if session == nil || getForwarderID(session) != s.soleForwarder {
		return nil
	}
	request.SoleForwarder, request.ReleasedToken = s.soleForwarder.server.Bytes(), s.batch.Token
	request.MaxSavingMs = uint32(s.maxSaving.Milliseconds())
	return session
}
