package client

import "ringtalk/internal/base/wire"

// UserState says whether the user can hear the joined groups. Dispatchers see it as the member's presence, and only
// a listening member counts as reached in an incident.
type UserState int32

// The values of UserState. UserListening is the default.
const (
	UserListening = UserState(wire.PresenceState_PRESENCE_STATE_LISTENING)
	UserSoundOff  = UserState(wire.PresenceState_PRESENCE_STATE_SOUND_OFF)
	UserSuspended = UserState(wire.PresenceState_PRESENCE_STATE_SUSPENDED) // The application does not run.
	UserOffline   = UserState(wire.PresenceState_PRESENCE_STATE_OFFLINE)   // A gateway does not reach its user.
)

// SetUserState changes the state for all groups. Frames are delivered in every state, so call ReportUnheard for
// those that the user does not hear.
func (h *Handset) SetUserState(state UserState) {
	h.runOnLoop(func() { h.inline.SetUserState(state) })
}

// SetUserState is like Handset.SetUserState.
func (h *InlineHandset) SetUserState(state UserState) { h.core.SetUserState(wire.PresenceState(state)) }

// SetGroupMuted is UserSoundOff for one group, until the group is left.
func (h *Handset) SetGroupMuted(group string, isMuted bool) {
	h.runOnLoop(func() { h.inline.core.SetGroupMuted(group, isMuted) })
}
