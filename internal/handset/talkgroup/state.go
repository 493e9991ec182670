// Package talkgroup decides which group gets a user's speech. It does no I/O, and takes the time as a parameter.
// testdata/vectors.json has test vectors for implementations in other languages.
//
// Speech goes to State.GetGroup, the group that the user was last shown or told. Only two things change it:
//   - An action of the user, at once. A transmission in progress continues in the new group, as a further burst.
//   - ConfirmMove, after the owner has announced the result of GetPendingMove. No move is pending during a transmission.
//
// The target of a move is the first of: a private call, the group of an emergency, the group of an order that awaits its
// read-back, and the selected group. The fallback group replaces any but a call, if that is known to be unavailable.
package talkgroup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// CallAnswerTimeout is how long a call lasts after a burst.
	CallAnswerTimeout = 10 * time.Second
	// CallStartTimeout is how long it lasts after StartCall.
	CallStartTimeout = 20 * time.Second
	// ReadBackTimeout is how long an order awaits its read-back.
	ReadBackTimeout = 2 * time.Minute
	// EmergencyTimeout is how long after its acknowledgement an emergency still outranks an order.
	EmergencyTimeout = 2 * time.Minute
	// CallResumeTimeout is how long after a session or process has ended the next one continues its call.
	CallResumeTimeout = 2 * time.Minute
)

// Burst identifies what the user hears. The zero value means none.
type Burst struct {
	Group    string
	Token    uint64
	IsReplay bool
}

// Fallback is the zero value unless the site is cut off.
type Fallback struct {
	Group             string
	UnavailableGroups []string
}

// Replaces reports whether speech for group belongs in f.Group. So does that of a user without a group.
func (f Fallback) Replaces(group string) bool {
	return f.Group != "" && (group == "" || slices.Contains(f.UnavailableGroups, group))
}

// claim is a reason to talk in group. It has no timeout while expiresAt is zero.
type claim struct {
	group     string
	expiresAt time.Duration
}

// State is the talk group of one user. The zero value has no group. Each parameter now is a monotonic time.
type State struct {
	group, selected           string
	call, emergency, readBack claim
	fallback                  Fallback
	// lastCall and lastOrder are the latest bursts heard. Their further frames do not undo an action of the user.
	lastCall, lastOrder Burst
	// lastCallEnd is CallAnswerTimeout after the latest frame of lastCall. From then on it is a new burst, as in a second replay.
	lastCallEnd    time.Duration
	isTransmitting bool
}

// GetGroup returns the group that gets the speech captured now, or the empty string.
func (s *State) GetGroup() string { return s.group }

// GetCallGroup returns the private call that has or is about to get Talk, or the empty string.
func (s *State) GetCallGroup() string { return s.call.group }

// GetOpenEmergencyGroup returns the group of an emergency that awaits its acknowledgement, or the empty string.
func (s *State) GetOpenEmergencyGroup() string {
	if s.emergency.expiresAt != 0 {
		return ""
	}
	return s.emergency.group
}

// GetAwaitedOrder returns the order that awaits its read-back, if any.
func (s *State) GetAwaitedOrder() Burst {
	if s.readBack.group == "" {
		return Burst{}
	}
	return s.lastOrder
}

// GetPendingMove returns the group that the owner must announce, and then pass to ConfirmMove.
func (s *State) GetPendingMove() (group string, isPending bool) {
	if target := s.findTarget(); target != s.group && !s.isTransmitting {
		return target, true
	}
	return "", false
}

// ConfirmMove says that the user has been told of group. It has an effect only if that move is still pending.
func (s *State) ConfirmMove(group string) {
	if pending, isPending := s.GetPendingMove(); isPending && pending == group {
		s.group = group
	}
}

// GetOwnGroup returns the target without regard to the fallback.
func (s *State) GetOwnGroup() string { return cmp.Or(s.call.group, s.GetReplacedGroup()) }

// GetReplacedGroup returns the group for which speech in the fallback group is meant.
func (s *State) GetReplacedGroup() string {
	return cmp.Or(s.emergency.group, s.readBack.group, s.selected)
}

func (s *State) findTarget() string {
	if own := s.GetOwnGroup(); s.call.group != "" || !s.fallback.Replaces(own) {
		return own
	}
	return s.fallback.Group
}

// applyUserAction does not enter the fallback group, which the user has not asked for.
func (s *State) applyUserAction() {
	if s.group != s.findTarget() {
		s.group = s.GetOwnGroup()
	}
}

// Select is the user's choice of group. It ends a call, an emergency and the wait for a read-back.
func (s *State) Select(group string) {
	s.selected, s.call, s.emergency, s.readBack = group, claim{}, claim{}, claim{}
	s.applyUserAction()
}

// StartCall is the user's start or answer of the private call of group.
func (s *State) StartCall(now time.Duration, group string) {
	s.call = claim{group, now + CallStartTimeout}
	s.applyUserAction()
}

// EndCall is the user's end of the private call, if any.
func (s *State) EndCall() {
	if s.call.group != "" {
		s.call = claim{}
		s.applyUserAction()
	}
}

// StartEmergency is the user's emergency, which selects group. It enters the fallback group without an announcement.
func (s *State) StartEmergency(group string) {
	s.selected = group
	s.ContinueEmergency(group)
}

// ContinueEmergency is StartEmergency for an alarm that is already open in group: a further press, or a new session. It
// keeps the selected group, which gets Talk after the acknowledgement.
func (s *State) ContinueEmergency(group string) {
	s.call, s.emergency, s.readBack = claim{}, claim{group: group}, claim{}
	s.group = s.findTarget()
}

// AcknowledgeEmergency starts EmergencyTimeout, and lets SetSelected move Talk again.
func (s *State) AcknowledgeEmergency(now time.Duration) {
	if s.emergency.group != "" && s.emergency.expiresAt == 0 {
		s.emergency.expiresAt = now + EmergencyTimeout
		s.SetSelected(s.selected)
	}
}

// WithdrawEmergency ends the emergency. Its group stays selected.
func (s *State) WithdrawEmergency() { s.emergency = claim{} }

// MoveEmergency replaces the group of the emergency, if any, when the user's profile arrives after its start.
func (s *State) MoveEmergency(group string) {
	if s.emergency.group != "" {
		s.emergency.group = group
	}
}

// SetSelected is a change of the selected group that the user has not made, as by an incident or a profile.
func (s *State) SetSelected(group string) {
	if s.selected = group; s.emergency.expiresAt != 0 && s.emergency.group != group {
		s.emergency = claim{}
	}
}

// SetFallback retains fallback.UnavailableGroups.
func (s *State) SetFallback(fallback Fallback) { s.fallback = fallback }

// RemoveGroups ends the call, the emergency and the read-back in the groups in which the user can no longer talk.
func (s *State) RemoveGroups(isRemoved func(group string) bool) {
	for _, held := range s.listClaims() {
		if held.group != "" && isRemoved(held.group) {
			*held = claim{}
		}
	}
}

// HearCall takes each frame of a private call that the output has taken, if the user answers calls by pressing.
func (s *State) HearCall(now time.Duration, burst Burst) {
	isReplayedAgain := now >= s.lastCallEnd && s.GetOpenEmergencyGroup() == "" // An emergency's speech pauses a replay.
	if burst != s.lastCall || isReplayedAgain || burst.Group == s.call.group {
		s.call = claim{burst.Group, now + CallAnswerTimeout}
	}
	s.lastCall, s.lastCallEnd = burst, now+CallAnswerTimeout
}

// HearOrder takes each frame of an order that the output has taken, if the user can read it back.
func (s *State) HearOrder(now time.Duration, burst Burst) {
	if burst != s.lastOrder || s.readBack.group != "" {
		s.lastOrder, s.readBack = burst, claim{burst.Group, now + ReadBackTimeout}
	}
}

// BeginTransmission keeps Talk in its group until EndTransmission. It returns the order that the speech from now on
// reads back, if any. Speech with emergency priority reads none back.
func (s *State) BeginTransmission(isEmergency bool) (order Burst) {
	if s.isTransmitting = true; isEmergency || s.group != s.readBack.group {
		return Burst{}
	}
	return s.GetAwaitedOrder()
}

// EndTransmission restarts the timeout of the call in which the user has talked.
func (s *State) EndTransmission(now time.Duration) {
	if s.isTransmitting && s.call.group != "" && s.call.group == s.group {
		s.call.expiresAt = now + CallAnswerTimeout
	}
	s.isTransmitting = false
}

// CompleteReadBack says that speech for which BeginTransmission returned order has been sent.
func (s *State) CompleteReadBack(order Burst) {
	if order.Group == s.lastOrder.Group && order.Token == s.lastOrder.Token {
		s.readBack = claim{}
	}
}

// Expire applies the timeouts, except those of the group of a transmission in progress. It returns the time of the next
// one, or zero.
func (s *State) Expire(now time.Duration) (nextExpiry time.Duration) {
	for _, held := range s.listClaims() {
		switch {
		case held.expiresAt == 0 || s.isTransmitting && held.group == s.group:
		case now >= held.expiresAt:
			*held = claim{}
		case nextExpiry == 0 || held.expiresAt < nextExpiry:
			nextExpiry = held.expiresAt
		}
	}
	return nextExpiry
}

func (s *State) listClaims() [3]*claim { return [3]*claim{&s.call, &s.emergency, &s.readBack} }
