package controller

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/fallback"
)

// SetTalkPolicy must be called before the server starts.
func (s *Service) SetTalkPolicy(policy *fallback.TalkPolicy) { s.talkPolicy = policy }

// awaitsTalkPolicy reports whether the permission of the requester is unknown. It handles request again once it is known.
func (f *rangeFloors) awaitsTalkPolicy(group wire.ID, request transmission) bool {
	epoch := f.epoch
	return !f.service.talkPolicy.EnsureVerdict(request.Entry.Handset, func() {
		if f.epoch == epoch && f.syncLeadership() {
			f.handleRequest(group, request)
		}
	})
}
