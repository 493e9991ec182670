package controller

import (
	"time"

	"ringtalk/internal/base/wire"
)

// checkQueuedSpeech returns a reason if the group, or a member of the call, has taken its name since the capture of
// speech, which may be nil. The reason for a call is one that no new call overcomes.
func (s *Service) checkQueuedSpeech(groupID wire.ID, speech *wire.QueuedSpeech) wire.Reason {
	if speech == nil {
		return wire.Reason_REASON_UNSPECIFIED
	}
	group := s.directory.GetGroup(groupID)
	capture := &wire.VoiceMessageRequest{AgeMs: speech.AgeMs, GroupVersion: speech.GroupVersion}
	switch {
	case group == nil || groupID.IsFallbackGroup():
	case groupID.IsCall():
		// The call's record learns of a new holder only with the next request of the call, which a press can overtake.
		capturedBefore := time.UnixMilli(computeCaptureMillis(s.ring.GetRingTime().UnixMilli(), capture)).Add(maxClockError)
		for member := range group.Members {
			entry := s.directory.FindEntry(member)
			if entry.GetVersion() > uint64(capturedBefore.UnixMicro()) && entry.GetMinIssuedAtS() >= capturedBefore.Unix() {
				return wire.Reason_REASON_NOT_MEMBER
			}
		}
	case s.precedesGroup(group, capture):
		return wire.Reason_REASON_NO_SUCH_GROUP
	}
	return wire.Reason_REASON_UNSPECIFIED
}
