package controller

import (
	"cmp"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/floor"
	"ringtalk/internal/floor/admission"
)

// The request for a voice message's ticket takes the route of a floor request, but never reaches an arbiter.

const (
	// messageRetryAfter is how long a postponed voice message waits, on average.
	messageRetryAfter = 5 * time.Second
	// minMessageInterval separates the log entries for the voice messages of one talker in one group.
	minMessageInterval = 100 * time.Millisecond
	// maxMessageAge keeps the capture time from a wrong wall clock after 1970.
	maxMessageAge = 365 * clock.Day
	// maxClockError is tolerated between a group's creation time and a message's capture time.
	maxClockError = time.Second
	// lostGroupTimeout is how long after the loss of a range a voice message waits for a restore of its group.
	lostGroupTimeout = 7 * clock.Day
)

// acceptsVoiceMessage answers or drops request unless it may go to the controller.
func (s *Service) acceptsVoiceMessage(request transmission) bool {
	if s.ring.IsJoined() && s.ring.IsFallbackGroupAbsent(wire.ParseID(request.Group)) {
		s.refuseVoiceMessage(request, wire.Reason_REASON_NO_SUCH_GROUP)
		return false
	}
	frameCount := int(request.VoiceMessage.FrameCount)
	// A release is exempt from the check of a forwarded request's certificate.
	return !request.Release && frameCount > 0 && frameCount <= wire.MaxVoiceMessageFrames
}

// handleVoiceMessage runs on the leader.
func (f *rangeFloors) handleVoiceMessage(group wire.ID, request transmission) {
	if f.sendMessageTicket(group, request) || group.IsFallbackGroup() && f.awaitsTalkPolicy(group, request) {
		return
	}
	s, now := f.service, f.service.env.Scheduler.Now()
	allowed, refusal := f.checkMessagePermission(group, request)
	key := proxyKey{requester{handset: request.Entry.Handset}, group}
	switch proposedAt, isFound := f.messageProposals.find(key); {
	case refusal != wire.Reason_REASON_UNSPECIFIED:
		f.confirmEpoch(func() { s.refuseVoiceMessage(request, refusal) })
	case isFound && now.Sub(proposedAt) < minMessageInterval:
	case !request.VoiceMessage.IsUrgent && !s.tryAdmitMessage(group, request.Entry):
		s.refuseVoiceMessage(request, wire.Reason_REASON_OVERLOADED)
	default:
		f.messageProposals.store(now, minMessageInterval, key, now)
		f.propose(f.buildMessageCommand(group, request, allowed), func(bool) { f.sendMessageTicket(group, request) })
	}
}

// checkMessagePermission returns REASON_OVERLOADED, after which the talker keeps its message, if the group may return.
func (f *rangeFloors) checkMessagePermission(groupID wire.ID, request transmission) (permission, wire.Reason) {
	groups := f.service.directory
	allowed, refusal := f.checkPermission(groupID, request.Entry)
	lostAtMillis, mayBeLost := groups.GetLossTime(groupID)
	mayBeRestored := mayBeLost && f.service.ring.MeasureAge(time.UnixMilli(lostAtMillis)) < lostGroupTimeout
	switch {
	case refusal == wire.Reason_REASON_NO_SUCH_GROUP && (mayBeRestored || !f.replica.MayGrant()):
		refusal = wire.Reason_REASON_OVERLOADED
	case refusal != wire.Reason_REASON_UNSPECIFIED:
	case groupID.IsCall(): // Its callee follows it only while it lasts.
		refusal = wire.Reason_REASON_NO_SUCH_GROUP
	case f.service.precedesGroup(groups.GetGroup(groupID), request.VoiceMessage):
		refusal = wire.Reason_REASON_NO_SUCH_GROUP
	case groups.ResolveRetention(groups.GetGroup(groupID).Retention) <= 0:
		refusal = wire.Reason_REASON_RECORDING_OFF
	}
	return allowed, refusal
}

// precedesGroup reports whether message was captured for an earlier group of the same name. Without a version, only its
// capture time tells.
func (s *Service) precedesGroup(group *state.Group, message *wire.VoiceMessageRequest) bool {
	capturedAt := time.UnixMilli(computeCaptureMillis(s.ring.GetRingTime().UnixMilli(), message))
	return !group.HadVersion(cmp.Or(message.GroupVersion, uint64(capturedAt.Add(maxClockError).UnixMicro())))
}

func computeCaptureMillis(nowMillis int64, message *wire.VoiceMessageRequest) int64 {
	return nowMillis - int64(min(message.AgeMs, uint64(maxMessageAge.Milliseconds())))
}

// tryAdmitMessage also requires room on the replicas, which store the message.
func (s *Service) tryAdmitMessage(group wire.ID, entry *wire.FloorEntry) bool {
	return !s.admission.IsNearCapacity(s.ring.LocateRange(s.getRangeID(group)).ListServers()...) &&
		s.admission.TryAdmitMessage(admission.Burst{Group: group, Talker: wire.HandsetID(entry.Handset), Class: admission.ClassOrdinary})
}

func (f *rangeFloors) buildMessageCommand(groupID wire.ID, request transmission, allowed permission) *wire.FloorCommand {
	s, entry := f.service, request.Entry
	group, nowMillis := s.directory.GetGroup(groupID), s.ring.GetRingTime().UnixMilli()
	return &wire.FloorCommand{
		Operation: wire.FloorCommand_OPERATION_ADD_VOICE_MESSAGE, Group: request.Group,
		Entry: &wire.FloorEntry{Instance: entry.Instance}, TicketKey: f.selectTicketKey(groupID),
		ExpiredSpans: f.listExpiredSpans(groupID, nowMillis),
		VoiceMessage: &wire.BurstInfo{
			Group: group.Name, GroupVersion: group.Version, Talker: entry.Handset,
			Priority: min(max(entry.Priority, 1), allowed.maxPriority), FrameLimit: request.VoiceMessage.FrameCount,
			HasEnded: true, StartedAtMs: nowMillis,
			CapturedAtMs: computeCaptureMillis(nowMillis, request.VoiceMessage),
			ExpiresAtMs:  nowMillis + s.ring.ExtendForClockError(s.directory.ResolveRetention(group.Retention)).Milliseconds(),
		},
	}
}

// sendMessageTicket reports whether the message of request has a number.
func (f *rangeFloors) sendMessageTicket(group wire.ID, request transmission) bool {
	state := f.table.GetFloor(group)
	burst := floor.FindVoiceMessage(state, request.Entry.Handset, request.Entry.Instance)
	if burst == nil || len(state.TicketKeys) == 0 {
		return false
	}
	f.service.sendStatus(request, &wire.FloorStatus{
		Group: request.Group, Entry: request.Entry, IsOfVoiceMessage: true, Token: burst.Token,
		Ticket: signTicket(state, burst, f.service.getTicketSigner(state)),
	})
	return true
}

func (s *Service) refuseVoiceMessage(request transmission, reason wire.Reason) {
	status := &wire.FloorStatus{Group: request.Group, Entry: request.Entry, IsOfVoiceMessage: true, Reason: reason}
	if reason == wire.Reason_REASON_OVERLOADED {
		status.RetryAfterMs = uint32(s.env.AddJitter(messageRetryAfter).Milliseconds())
	}
	s.sendStatus(request, status)
}
