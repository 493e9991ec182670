// Package presence decides whether each member of a group hears it. The inputs are the subscriptions and registrations
// that handsets refresh anyway, so presence is soft state: it is gathered from the servers for each query, and safety
// never rests on it.
package presence

import (
	"cmp"
	"time"

	"ringtalk/internal/base/wire"
)

// State says whether a member hears a group.
type State string

// The values of State.
const (
	Listening  State = "listening"   // It is subscribed to the group's audio, and can play it.
	SoundOff   State = "sound_off"   // It is connected, but plays nothing: a muted page, or a SIP call on hold.
	OtherGroup State = "other_group" // It is connected, but not subscribed to this group.
	Suspended  State = "suspended"   // Its device answers, but its page does not run.
	Offline    State = "offline"     // No server has heard from it in time.
	Unknown    State = "unknown"     // It may be offline, but a server that could know did not answer, or the evidence conflicts.
)

var statesByWireValue = [...]State{Listening, Listening, SoundOff, OtherGroup, Suspended, Offline}

// Member is the presence of one member.
type Member struct {
	Handset string `json:"handset"`
	State   State  `json:"state"`
	// ContactAgeMillis is the most that can have passed since the latest contact with the member in this state.
	// It is nil if no server remembers one.
	ContactAgeMillis *int64 `json:"contact_age_ms,omitempty"`
	// IsSoundUnknown qualifies Listening: a page of an earlier release does not say whether the sound is on.
	IsSoundUnknown bool `json:"is_sound_unknown,omitempty"`
}

// Report is the presence of all members of a group.
type Report struct {
	Presence []Member `json:"presence"`
	// IsPresencePartial means that a server did not answer, so that a member may be listening nevertheless.
	IsPresencePartial bool `json:"is_presence_partial,omitempty"`
}

// SelectNames returns the members whose state is selected. The result is not nil.
func (r Report) SelectNames(isSelected func(State) bool) []string {
	names := []string{}
	for _, member := range r.Presence {
		if isSelected(member.State) {
			names = append(names, member.Handset)
		}
	}
	return names
}

// Table merges the evidence of all servers about one group. The result does not depend on the order of the evidence.
type Table map[wire.ID]verdict

// verdict has the strongest evidence of a handset's subscriptions, and of its registrations.
type verdict struct {
	subscription, registration *Evidence
}

// Add keeps evidence, and does not copy it.
func (t Table) Add(evidence []Evidence) {
	for index := range evidence {
		added := &evidence[index]
		known := t[added.Handset]
		if added.IsSubscription {
			known.subscription = selectStronger(known.subscription, added)
		} else {
			known.registration = selectStronger(known.registration, added)
		}
		t[added.Handset] = known
	}
}

// DescribeMember returns the presence of the named handset. isPartial says that the table lacks the evidence of a server
// that could know the handset.
func (t Table) DescribeMember(name string, isPartial bool) Member {
	known, member := t[wire.HandsetID(name)], Member{Handset: name, State: Offline}
	if strongest := selectStronger(known.subscription, known.registration); strongest != nil {
		member.State, member.ContactAgeMillis = statesByWireValue[strongest.getState()], new(strongest.Age.Milliseconds())
		member.IsSoundUnknown = member.State == Listening && strongest.UserState == wire.PresenceState_PRESENCE_STATE_SOUND_UNKNOWN
		// Either the handset has lost coverage and its registration lapses next, or its Unsubscribe was lost.
		if lapsed := known.subscription; member.State != Offline && lapsed != nil && lapsed.IsOverdue && lapsed.Age-strongest.Age < maxRefreshSkew {
			member.State = Unknown
		}
	}
	if member.State == Offline && isPartial {
		member.State = Unknown
	}
	return member
}

// maxRefreshSkew is the most by which a connected handset's latest registration can follow its latest Subscribe.
const maxRefreshSkew = 13 * time.Second

// selectStronger prefers timely evidence, then that of a primary gateway, then the lower state, then the more recent.
// Either argument may be nil.
func selectStronger(a, b *Evidence) *Evidence {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	order := cmp.Or(
		cmp.Compare(a.getTier(), b.getTier()), cmp.Compare(a.getState(), b.getState()), cmp.Compare(a.Age, b.Age),
	)
	if order <= 0 {
		return a
	}
	return b
}
