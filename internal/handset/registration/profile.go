package registration

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// Profile is what the directory says about a handset. Its slices are never modified.
type Profile struct {
	// Role is the role of an enrolled handset, which may be newer than the one in its certificate.
	// It is empty if the CA issued the certificate directly.
	Role string
	// Groups lists the standing groups, sorted by name.
	Groups []Membership
	// Incidents lists the open incidents, oldest first.
	Incidents []Membership
	// GroupVersions has a version of each of Groups and Incidents, which tells it from other groups of its name.
	GroupVersions map[string]uint64
	// Selection is nil if the handset has no SelectionProfile.
	Selection *wire.SelectionProfile
	// Calls lists the latest private calls, oldest first.
	Calls []RecentCall
	// Ended is HandsetProfile.ended_assignments.
	Ended []*wire.Assignment
	// SentAtMillis is HandsetProfile.sent_at_ms.
	SentAtMillis int64
	// Generation and then Version order the profiles of a handset.
	Generation, Version uint64
}

// Membership is a group that the handset may join.
type Membership struct {
	Name        string
	ReceiveOnly bool
	IsBroadcast bool
	// OpenedAt is zero for a standing group.
	OpenedAt time.Time
	// PriorityLimit is the highest priority that is granted if that is below an emergency, and otherwise zero.
	PriorityLimit int
}

// RecentCall is a private call with Peer. Age is the time from OpenedAt to the profile.
type RecentCall struct {
	Peer     string
	OpenedAt time.Time
	Age      time.Duration
}

func decodeProfile(message *wire.HandsetProfile) Profile {
	profile := Profile{
		Role: message.Role, Generation: message.Revision.GetGeneration(), Version: message.Revision.GetVersion(),
		Ended: message.EndedAssignments, SentAtMillis: message.SentAtMs, Selection: message.SelectionProfile,
		GroupVersions: map[string]uint64{},
	}
	for _, call := range message.Calls {
		age := time.Duration(call.AgeMs) * time.Millisecond
		profile.Calls = append(profile.Calls, RecentCall{call.Peer, time.UnixMilli(call.OpenedAtMs).UTC(), age})
	}
	for _, assignment := range message.Assignments {
		profile.GroupVersions[assignment.Group] = assignment.Version
		membership := Membership{
			Name: assignment.Group, ReceiveOnly: assignment.ReceiveOnly, IsBroadcast: assignment.IsBroadcast,
		}
		if assignment.MaxPriority < floor.EmergencyPriority {
			membership.PriorityLimit = int(assignment.MaxPriority)
		}
		if assignment.IncidentOpenedAtMs == 0 {
			profile.Groups = append(profile.Groups, membership)
			continue
		}
		membership.OpenedAt = time.UnixMilli(assignment.IncidentOpenedAtMs).UTC()
		profile.Incidents = append(profile.Incidents, membership)
	}
	slices.SortStableFunc(profile.Incidents, func(a, b Membership) int { return a.OpenedAt.Compare(b.OpenedAt) })
	return profile
}
