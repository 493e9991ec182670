package presence

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// maxAge is the highest Evidence.Age that a message can hold.
const maxAge = math.MaxUint32 * time.Millisecond

// User is a handset's latest wire.UserReport. The zero value is that of a handset that sends none.
type User struct {
	silenceMillis uint32
	state         uint8
	isStandby     bool
}

// DecodeUser accepts a nil report, and takes an unknown state for offline.
func DecodeUser(report *wire.UserReport) User {
	state := min(uint32(report.GetState()), uint32(wire.PresenceState_PRESENCE_STATE_OFFLINE))
	return User{silenceMillis: report.GetSilenceMs(), state: uint8(state), isStandby: report.GetIsStandby()}
}

// Evidence is one server's knowledge of one subscription to the group, or of one registration of a member.
type Evidence struct {
	Handset wire.ID
	// Age is the time since the latest contact with the user.
	Age time.Duration
	// UserState is what the handset has stated.
	UserState      wire.PresenceState
	IsStandby      bool
	IsSubscription bool
	// IsOverdue means that the handset has missed a refresh.
	IsOverdue bool
}

// NewEvidence describes a registration that was refreshed refreshAge ago, and is overdue after maxRefreshAge.
func (u User) NewEvidence(handset wire.ID, refreshAge, maxRefreshAge time.Duration) Evidence {
	return Evidence{
		Handset: handset, Age: min(refreshAge+time.Duration(u.silenceMillis)*time.Millisecond, maxAge),
		UserState: wire.PresenceState(u.state), IsStandby: u.isStandby, IsOverdue: refreshAge > maxRefreshAge,
	}
}

// IsListening reports whether e alone shows that the handset hears the group.
func (e *Evidence) IsListening() bool {
	return e.getState() <= wire.PresenceState_PRESENCE_STATE_SOUND_UNKNOWN
}

func (e *Evidence) getState() wire.PresenceState {
	switch {
	case e.IsOverdue || uint32(e.UserState) > uint32(wire.PresenceState_PRESENCE_STATE_OFFLINE):
		return wire.PresenceState_PRESENCE_STATE_OFFLINE
	case e.UserState <= wire.PresenceState_PRESENCE_STATE_SOUND_UNKNOWN && !e.IsSubscription:
		return wire.PresenceState_PRESENCE_STATE_OTHER_GROUP
	}
	return e.UserState
}

// getTier returns a lower value for the evidence that overrides any state of a higher one.
func (e *Evidence) getTier() int {
	switch {
	case e.IsOverdue:
		return 2
	case e.IsStandby:
		return 1
	}
	return 0
}

// EncodeEvidence is the inverse of DecodeEvidence, with ages rounded down to milliseconds.
func EncodeEvidence(evidence []Evidence) *wire.PresenceEvidence {
	encoded := &wire.PresenceEvidence{}
	for _, item := range evidence {
		encoded.HandsetIds = append(encoded.HandsetIds, item.Handset[:]...)
		encoded.States = append(encoded.States, item.UserState)
		encoded.AgesMs = append(encoded.AgesMs, uint32(item.Age.Milliseconds()))
		encoded.IsStandby = append(encoded.IsStandby, item.IsStandby)
		encoded.IsSubscription = append(encoded.IsSubscription, item.IsSubscription)
		encoded.IsOverdue = append(encoded.IsOverdue, item.IsOverdue)
	}
	return encoded
}

// DecodeEvidence accepts nil, and omits the elements that one of the lists lacks.
func DecodeEvidence(encoded *wire.PresenceEvidence) []Evidence {
	evidence := make([]Evidence, slices.Min([]int{
		len(encoded.GetHandsetIds()) / wire.IDSize, len(encoded.GetStates()), len(encoded.GetAgesMs()),
		len(encoded.GetIsStandby()), len(encoded.GetIsSubscription()), len(encoded.GetIsOverdue()),
	}))
	for index := range evidence {
		evidence[index] = Evidence{
			Handset: wire.ParseID(encoded.HandsetIds[index*wire.IDSize:][:wire.IDSize]),
			Age:     time.Duration(encoded.AgesMs[index]) * time.Millisecond, UserState: encoded.States[index],
			IsStandby: encoded.IsStandby[index], IsSubscription: encoded.IsSubscription[index],
			IsOverdue: encoded.IsOverdue[index],
		}
	}
	return evidence
}
