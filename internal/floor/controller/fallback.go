package controller

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/fallback"
	"ringtalk/internal/floor"
)

// SetTalkPolicy must be called before the server starts.
func (s *Service) SetTalkPolicy(policy *fallback.TalkPolicy) { s.talkPolicy = policy }

// awaitsTalkPolicy reports whether the permission of the requester is unknown. It handles request again once it is known.
func (f *rangeFloors) awaitsTalkPolicy(group wire.ID, request transmission) bool {
	epoch, isEmergency := f.epoch, request.Entry.Priority >= floor.EmergencyPriority
	return !f.service.talkPolicy.EnsureVerdict(request.Entry.Handset, request.IsReceiveOnly, isEmergency, func() {
		if f.epoch == epoch && f.syncLeadership() {
			f.handleRequest(group, request)
		}
	})
}
