// Package floor is the replicated floor state machine: holder, token, priority queue and recent
// outcomes. It knows nothing of time; package controller decides when to grant and to expire.
package floor

import (
	"slices"

	"ringtalk/internal/base/wire"
)

const (
	// OrderPriority is that of an order.
	OrderPriority = 2
	// EmergencyPriority pre-empts a holder of a lower priority.
	EmergencyPriority = 3

	// maxOutcomeCount bounds the outcomes kept per group. A retransmission that outlasts its
	// outcome is queued again, and its handset cancels it on the first answer.
	maxOutcomeCount = 128
	// maxEmergencyCount bounds the emergencies without an alarm that are listed per group.
	maxEmergencyCount = 256
	// generationTokenShift leaves 2^20 tokens per group between consecutive generations, which
	// are at least Unix seconds, and keeps tokens exact in JSON.
	generationTokenShift = 20
)

// Status is the progress of one request.
type Status struct {
	Phase wire.FloorPhase
	// Position is 1 for the head of the queue.
	Position int
	Reason   wire.Reason
	// Token is that of a revoked hold.
	Token uint64
}

// GetStatus returns the progress of the request in state, which may be nil.
func GetStatus(state *wire.FloorState, request *wire.FloorEntry) Status {
	latest, status := findLatestRequest(state, request)
	switch {
	case latest == nil || latest.Request < request.Request:
		return Status{}
	case latest.Request > request.Request:
		return Status{Phase: wire.FloorPhase_FLOOR_PHASE_ENDED, Reason: wire.Reason_REASON_CANCELLED}
	}
	return status
}

// GetEntry returns the entry of request as state stores it, with the permitted priority, or else request.
func GetEntry(state *wire.FloorState, request *wire.FloorEntry) *wire.FloorEntry {
	if latest, _ := findLatestRequest(state, request); latest != nil && latest.Request == request.Request {
		return latest
	}
	return request
}

// findLatestRequest returns the newest known request of the same handset instance as request.
// An instance appears at most once among the holder, the queue and the outcomes.
func findLatestRequest(state *wire.FloorState, request *wire.FloorEntry) (*wire.FloorEntry, Status) {
	if state.GetHeld() && isSameInstance(state.Grantee, request) {
		if state.Revocation != wire.Reason_REASON_UNSPECIFIED {
			return state.Grantee, Status{
				Phase: wire.FloorPhase_FLOOR_PHASE_REVOKED, Reason: state.Revocation, Token: state.Token,
			}
		}
		return state.Grantee, Status{Phase: wire.FloorPhase_FLOOR_PHASE_GRANTED}
	}
	for index, queued := range state.GetQueue() {
		if isSameInstance(queued, request) {
			return queued, Status{Phase: wire.FloorPhase_FLOOR_PHASE_QUEUED, Position: index + 1}
		}
	}
	for _, outcome := range state.GetOutcomes() {
		if isSameInstance(outcome.Entry, request) {
			return outcome.Entry, Status{Phase: wire.FloorPhase_FLOOR_PHASE_ENDED, Reason: outcome.Reason}
		}
	}
	return nil, Status{}
}

func isSameInstance(a, b *wire.FloorEntry) bool {
	return a.GetInstance() == b.GetInstance() && a.GetHandset() == b.GetHandset()
}

// removeInstance removes every trace of request's handset instance. A handset has one open press
// per group, so a newer request proves that the older one is over.
func removeInstance(state *wire.FloorState, request *wire.FloorEntry) {
	if state.Held && isSameInstance(state.Grantee, request) {
		state.Held, state.Revocation = false, wire.Reason_REASON_UNSPECIFIED
	}
	state.Queue = slices.DeleteFunc(state.Queue, func(queued *wire.FloorEntry) bool {
		return isSameInstance(queued, request)
	})
	state.Outcomes = slices.DeleteFunc(state.Outcomes, func(outcome *wire.FloorOutcome) bool {
		return isSameInstance(outcome.Entry, request)
	})
}

func endRequest(state *wire.FloorState, request *wire.FloorEntry, reason wire.Reason) {
	if GetStatus(state, request).Phase == wire.FloorPhase_FLOOR_PHASE_ENDED {
		return
	}
	removeInstance(state, request)
	if len(state.Outcomes) >= maxOutcomeCount {
		state.Outcomes = slices.Delete(state.Outcomes, 0, 1)
	}
	state.Outcomes = append(state.Outcomes, &wire.FloorOutcome{Entry: request, Reason: reason})
}

// LacksAlarm reports whether request, which may be nil, is an emergency whose alarm has not been raised.
func LacksAlarm(request *wire.FloorEntry) bool {
	return request.GetPriority() >= EmergencyPriority && !request.HasAlarm
}

// CountQueuedEmergencies returns the number of emergency requests in the queue of state, which may be nil.
func CountQueuedEmergencies(state *wire.FloorState) (count int) {
	for _, queued := range state.GetQueue() {
		if queued.Priority >= EmergencyPriority {
			count++
		}
	}
	return count
}

// CountOtherQueued returns the length of the queue of state, which may be nil, without the entry that request replaces.
func CountOtherQueued(state *wire.FloorState, request *wire.FloorEntry) int {
	if _, status := findLatestRequest(state, request); status.Phase == wire.FloorPhase_FLOOR_PHASE_QUEUED {
		return len(state.Queue) - 1
	}
	return len(state.GetQueue())
}

// isQueueFull reports whether a request of the given priority does not fit. Stored commands depend
// on the doubled limit of an emergency.
func isQueueFull(queueLength int, priority uint32, queueLimit int) bool {
	if priority >= EmergencyPriority {
		queueLimit *= 2
	}
	return queueLength >= queueLimit
}

func enqueueRequest(state *wire.FloorState, request *wire.FloorEntry, queueLimit int) {
	if GetStatus(state, request).Phase != wire.FloorPhase_FLOOR_PHASE_UNKNOWN {
		return
	}
	removeInstance(state, request)
	isEmergency := request.Priority >= EmergencyPriority
	hasCapacity := len(state.Emergencies) < maxEmergencyCount
	if LacksAlarm(request) && hasCapacity && !slices.Contains(state.Emergencies, request.Handset) {
		state.Emergencies = append(state.Emergencies, request.Handset)
	}
	if isQueueFull(len(state.Queue), request.Priority, queueLimit) {
		endRequest(state, request, wire.Reason_REASON_QUEUE_FULL)
		return
	}
	insertRequest(state, request, request.Priority)
	if isEmergency && state.Grantee.GetPriority() < EmergencyPriority {
		revokeHolder(state, state.Token, wire.Reason_REASON_PREEMPTED)
	}
}

// insertRequest queues request behind all those of at least the given priority.
func insertRequest(state *wire.FloorState, request *wire.FloorEntry, priority uint32) {
	index := len(state.Queue)
	for index > 0 && state.Queue[index-1].Priority < priority {
		index--
	}
	state.Queue = slices.Insert(state.Queue, index, request)
}

func requeueHolder(state *wire.FloorState, token uint64) {
	if state.Held && state.Token == token {
		removeInstance(state, state.Grantee)
		insertRequest(state, state.Grantee, state.Grantee.Priority+1)
	}
}

// NeedsLongerFrameLifetime reports whether request is queued with a shorter frame lifetime than it asks for.
func NeedsLongerFrameLifetime(state *wire.FloorState, request *wire.FloorEntry) bool {
	return GetStatus(state, request).Phase == wire.FloorPhase_FLOOR_PHASE_QUEUED &&
		GetFrameLifetime(request) > GetFrameLifetime(GetEntry(state, request))
}

// extendFrameLifetime leaves a grantee unchanged, because the replicas time its hold with the lifetime of its grant.
func extendFrameLifetime(state *wire.FloorState, request *wire.FloorEntry) {
	if NeedsLongerFrameLifetime(state, request) {
		GetEntry(state, request).FrameLifetimeMs = request.FrameLifetimeMs
	}
}

// PrecedesGeneration reports whether token was granted before the recovery or restore that started
// generation. A higher token may then exist that the log does not show.
func PrecedesGeneration(token, generation uint64) bool {
	return token <= generation<<generationTokenShift
}

// grantHead reports whether it gave the floor to the head of the queue. The new token exceeds removedToken.
func grantHead(state *wire.FloorState, previousToken, generation, removedToken uint64) bool {
	if state.Held || state.Token != previousToken || len(state.Queue) == 0 {
		return false
	}
	state.Token = computeNextToken(state, generation, removedToken)
	state.Grantee, state.Held = state.Queue[0], true
	state.Queue = slices.Delete(state.Queue, 0, 1)
	return true
}

func computeNextToken(state *wire.FloorState, generation, removedToken uint64) uint64 {
	return max(GetLatestToken(state), generation<<generationTokenShift, removedToken) + 1
}

func revokeHolder(state *wire.FloorState, token uint64, reason wire.Reason) {
	if state.Held && state.Token == token && state.Revocation == wire.Reason_REASON_UNSPECIFIED {
		state.Revocation = reason
	}
}
