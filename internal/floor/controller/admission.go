package controller

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/floor/admission"
)

const (
	// refusalRetention exceeds the time for which a handset repeats an unanswered press.
	refusalRetention = 2 * time.Second
	// capacityPollInterval is how often the head of a queue looks for capacity while it has none.
	capacityPollInterval = 200 * time.Millisecond
)

// overloadState connects the floors to admission control.
type overloadState struct {
	admission *admission.Service
	// refusals has the latest request of each handset that was refused for load, so that all of its
	// copies get the same answer.
	refusals recentMap[proxyKey, uint64]
}

// SetAdmission must be called before the server starts.
func (s *Service) SetAdmission(service *admission.Service) { s.admission = service }

// isSheddable reports whether request is a further copy of a new press, which busy servers do not
// forward: the first copy went to another server, and the handset repeats the press if that is lost.
func (s *Service) isSheddable(request transmission, leader wire.ID) bool {
	return request.IsRedundant && !request.Acknowledged && !request.Release &&
		request.Entry.Priority < floor.EmergencyPriority && s.admission.IsNearCapacity(s.ring.SelfID(), leader)
}

// classifyPress counts an emergency as one even if the member's priority is limited.
func (a *arbiter) classifyPress(requestedPriority, allowedPriority uint32) admission.Class {
	switch {
	case requestedPriority >= floor.EmergencyPriority:
		return admission.ClassEmergency
	case allowedPriority > 1 || a.floors.service.directory.GetGroup(a.group).IsPreferred():
		return admission.ClassPreferred
	}
	return admission.ClassOrdinary
}

// tryAdmitPress reports whether a new press may enter the log, and otherwise refuses it. The refusal
// needs no majority, because a handset ignores it for a request that has been acknowledged.
func (a *arbiter) tryAdmitPress(request transmission, requestedPriority uint32, startsNow bool) bool {
	isHeadBeingGranted := a.nextProposalAt == clock.Never && len(a.getState().GetQueue()) > 0
	startsNow = startsNow && a.pendingGrantCount == 0 && !isHeadBeingGranted
	s, key := a.floors.service, proxyKey{getRequester(request.Entry), a.group}
	if refused, isFound := s.refusals.find(key); !isFound || refused != request.Entry.Request {
		burst := a.describeBurst(request.Entry, a.classifyPress(requestedPriority, request.Entry.Priority))
		if startsNow && a.tryStartBurst(burst) || !startsNow && s.admission.CanQueue(burst) {
			return true
		}
		s.refusals.store(a.getTime(), refusalRetention, key, request.Entry.Request)
		s.stats.OverloadRefusals++
	}
	delete(a.contacts, key.requester)
	s.sendStatus(request, &wire.FloorStatus{
		Group: request.Group, Entry: request.Entry, Epoch: a.floors.epoch, Phase: wire.FloorPhase_FLOOR_PHASE_ENDED,
		Reason:       wire.Reason_REASON_OVERLOADED,
		RetryAfterMs: uint32(s.env.AddJitter(admission.RetryAfter).Milliseconds()),
	})
	return false
}

func (a *arbiter) describeBurst(entry *wire.FloorEntry, class admission.Class) admission.Burst {
	burst := admission.Burst{Group: a.group, Talker: wire.HandsetID(entry.Handset), Class: class}
	if talker := a.contacts[getRequester(entry)]; talker != nil {
		burst.UsableReplicas, burst.StallingReplicas = talker.latest.GetUsableReplicas(), talker.latest.GetStallingReplicas()
	}
	return burst
}

// tryStartBurst reserves the capacity for the next grant, and reports whether there is any.
func (a *arbiter) tryStartBurst(burst admission.Burst) bool {
	advice, isAdmitted := a.floors.service.admission.TryStartBurst(burst)
	if isAdmitted {
		a.advice = advice
		a.reportImminentGrant()
	}
	return isAdmitted
}

// tryStartQueuedBurst reports whether head may have the floor now, and otherwise arms the timer.
func (a *arbiter) tryStartQueuedBurst(head *wire.FloorEntry) bool {
	class := max(a.classifyPress(head.Priority, head.Priority), admission.ClassPreferred)
	if a.tryStartBurst(a.describeBurst(head, class)) {
		return true
	}
	// The radios may be asleep again by the time of the grant.
	a.isWaitingForCapacity, a.imminentToken = true, 0
	a.timer.ResetIfEarlier(a.getTime().Add(capacityPollInterval))
	return false
}
