package directory

import (
	"time"

	"ringtalk/internal/cluster/presence"
)

// IncidentSpec names an incident and selects its members: the union of the three lists.
type IncidentSpec struct {
	Name string `json:"name"`
	// Groups selects the current members of these groups.
	Groups []string `json:"groups,omitempty"`
	// Tags selects the handsets that have one of these tags and are not revoked.
	Tags     []string `json:"tags,omitempty"`
	Handsets []string `json:"handsets,omitempty"`
	// MustBeNew refuses the name even if it is the caller who has an incident open under it.
	MustBeNew bool `json:"must_be_new,omitempty"`
	// Retention of nil selects the longest of the groups, and never shortens that of an open incident.
	Retention *Retention `json:"retention,omitempty"`
	// MayShortenRetention permits a Retention below that. It is set for an operator.
	MayShortenRetention bool `json:"-"`
}

// IncidentChange is the outcome of opening an incident or adding to it.
type IncidentChange struct {
	// Name differs from the requested one if the range of that had no majority.
	Name string `json:"name"`
	// WasOpen means that the handsets were added to an open incident.
	WasOpen bool `json:"was_open,omitempty"`
	// Warning says what ranges without a majority kept from the selection.
	Warning string `json:"warning,omitempty"`
	// Excluded lists the selected handsets that were not added, because they had been removed by name.
	Excluded []string `json:"excluded,omitempty"`
	// IsRetentionChanged means that the change set the retention of an open incident.
	IsRetentionChanged bool `json:"-"`
}

// IncidentInfo describes an incident and which of its members have been reached.
type IncidentInfo struct {
	IncidentChange
	OpenedAt    time.Time `json:"opened_at"`
	OpenedBy    string    `json:"opened_by"`
	MemberCount int       `json:"member_count"`
	Retention   Retention `json:"retention"`
	// ReachedCount counts the members that are listening to the incident.
	ReachedCount int `json:"reached_count"`
	// NotReached lists the other members, sorted. They are told when they connect.
	NotReached []string `json:"not_reached"`
	presence.Report
	// IsClosed means that another request closed the incident after the change. Only IncidentChange is then set.
	IsClosed bool `json:"is_closed,omitempty"`
}

// IncidentList has the open incidents, sorted by name and without their members.
type IncidentList struct {
	Incidents []GroupInfo `json:"incidents"`
	// UnansweredRangeCount counts the ranges whose incidents are missing.
	UnansweredRangeCount int `json:"unanswered_range_count"`
}

// Substitutes has the open and closed incidents that took NAME~2 or a later number in place of a name.
type Substitutes struct {
	// IsNameUnknown means that no group has had the name itself.
	IsNameUnknown bool
	Incidents     []Substitute
	// Unreadable has the substitute names whose ranges did not answer.
	Unreadable []string
}

// Substitute is one element of Substitutes.Incidents.
type Substitute struct {
	Name      string
	Retention time.Duration
	IsOpen    bool
}
