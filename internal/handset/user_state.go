package handset

import (
	"math"

	"ringtalk/internal/base/wire"
)

// userState is what the handset tells the servers about its user, with each Subscribe and registration.
type userState struct {
	state       wire.PresenceState
	mutedGroups map[string]bool
}

// SetUserState states whether the user can hear the joined groups. A change is sent at once.
func (h *Handset) SetUserState(state wire.PresenceState) {
	if state == h.user.state {
		return
	}
	h.user.state = state
	if state != wire.PresenceState_PRESENCE_STATE_OFFLINE { // A user without contact may still be suspended.
		h.recordings.SetSuspended(state == wire.PresenceState_PRESENCE_STATE_SUSPENDED)
	}
	h.registration.Refresh()
	for _, joined := range h.calls {
		joined.subscription.Refresh()
	}
}

// SetGroupMuted states that the user does not hear group, until it is left. A change is sent at once.
func (h *Handset) SetGroupMuted(group string, isMuted bool) {
	if isMuted == h.user.mutedGroups[group] {
		return
	}
	if h.user.mutedGroups == nil {
		h.user.mutedGroups = map[string]bool{}
	}
	h.user.mutedGroups[group] = isMuted
	if joined, err := h.findJoinedCall(group); err == nil {
		joined.subscription.Refresh()
	}
}

// buildUserReport returns nil for a local user who is listening. group is empty for a registration.
func (h *Handset) buildUserReport(group string) *wire.UserReport {
	state := h.user.state
	if h.user.mutedGroups[group] {
		state = max(state, wire.PresenceState_PRESENCE_STATE_SOUND_OFF)
	}
	user, isRemote := h.remoteUser.(SilenceReporter)
	if !isRemote && state == wire.PresenceState_PRESENCE_STATE_LISTENING {
		return nil
	}
	report := &wire.UserReport{State: state, IsStandby: h.isPassive}
	if isRemote {
		report.SilenceMs = uint32(min(user.GetSilence().Milliseconds(), math.MaxUint32))
	}
	return report
}
