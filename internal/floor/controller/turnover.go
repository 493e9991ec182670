package controller

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

// The next hold waits until the frames of the last one have expired. Converting an expiry to a server's
// clock makes it earlier by the talker's downlink delay, and a release arrives later by its uplink delay.
// The only replica that has forwarded the frames knows when they really expire, so it can save that round
// trip. spec/turnover.pml is the model.

// fenceRetention exceeds the time for which a fenced frame can still arrive unexpired.
const fenceRetention = 2 * floor.MaxFrameLifetime

type burstKey struct {
	group wire.ID
	token uint64
}

// StampFrames authorizes a batch of the group's latest grantee, and limits the expiries of its frames.
// It returns that grantee, or nil if the batch is not its or there is no local replica.
func (s *Service) StampFrames(batch *wire.FrameBatch) *wire.FloorEntry {
	a := s.findGranteeArbiter(batch.Group, batch.Token, string(batch.Talker))
	if a == nil {
		return nil
	}
	grantee := a.getState().Grantee
	limit := min(a.frameExpiryLimit, a.getTime().Add(floor.GetFrameLifetime(grantee)))
	if fence, isFenced := s.fences.find(burstKey{batch.Group, batch.Token}); isFenced {
		limit = min(limit, fence)
	}
	for index := range batch.Frames {
		frame := &batch.Frames[index]
		frame.Expiry = min(frame.Expiry, limit)
		a.stampedExpiry = max(a.stampedExpiry, frame.Expiry)
	}
	return grantee
}

// IsFloorHeld reports whether the local replica shows a hold in group.
func (s *Service) IsFloorHeld(group wire.ID) bool {
	floors := s.ranges[s.getRangeID(group)]
	return floors != nil && floors.table.GetFloor(group).GetHeld()
}

// findGranteeArbiter returns nil unless the local replica shows that handset holds or last held token.
func (s *Service) findGranteeArbiter(group wire.ID, token uint64, handset string) *arbiter {
	floors := s.ranges[s.getRangeID(group)]
	if floors == nil {
		return nil
	}
	state := floors.table.GetFloor(group)
	if state.GetGrantee() == nil || state.Token != token || state.Grantee.Handset != handset {
		return nil
	}
	return floors.getArbiter(group)
}

// shortenTurnover runs on a release that came directly from the handset. If it names this server as the
// only forwarder, the frames are fenced at their expiry on this clock, and the release reports that instead.
func (s *Service) shortenTurnover(group wire.ID, session *transport.Session, request *wire.FloorRequest) {
	if !request.Release || wire.ParseID(request.SoleForwarder) != s.ring.SelfID() {
		return
	}
	a := s.findGranteeArbiter(group, request.ReleasedToken, request.Entry.Handset)
	if a == nil {
		return
	}
	lifetime, silence := floor.GetFrameLifetime(a.getState().Grantee), time.Duration(request.SilenceMs)*time.Millisecond
	lastExpiry, uncertainty := session.ConvertPeerTime(clock.Time(request.Nonce).Add(lifetime - silence))
	fence := max(lastExpiry.Add(-uncertainty), a.stampedExpiry, s.lostStamps[a.floors.replica.ID()])
	a.frameExpiryLimit = min(a.frameExpiryLimit, fence)
	burst := burstKey{group, request.ReleasedToken}
	if earlier, isFenced := s.fences.find(burst); !isFenced || fence < earlier {
		s.fences.store(a.getTime(), fenceRetention, burst, fence)
	}
	remainingTime := max(fence.Sub(a.getTime()), 0)
	saving := lifetime - silence - remainingTime - clock.MaxDrift(remainingTime)
	request.SilenceMs += min(uint32(max(saving, 0).Milliseconds()), request.MaxSavingMs)
}
