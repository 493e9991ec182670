package client

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/registration"
)

// Profile is what the directory says about a handset.
type Profile struct {
	// Role is the role of an enrolled handset, which may be newer than the one in its certificate.
	// It is empty if the CA issued the certificate directly.
	Role string
	// Groups lists the standing groups, sorted by name.
	Groups []Membership
	// Incidents lists the open incidents, oldest first.
	Incidents []Membership
	// Assigned is what the directory has decided about the handset's Selection.
	Assigned Assignment
	// Calls lists the private calls with the last 32 peers within the retention, oldest first.
	Calls []RecentCall
	// Ended lists the last eight memberships that have ended, newest first.
	Ended []EndedMembership
	// Generation and then Version order the profiles of a handset.
	Generation, Version uint64
}

// Membership is a group that the handset may join.
type Membership struct {
	Name        string
	ReceiveOnly bool
	// IsBroadcast means that members always hear the group.
	IsBroadcast bool
	// OpenedAt is zero for a standing group.
	OpenedAt time.Time
	// PriorityLimit is the highest priority that is granted if that is below an emergency, and otherwise zero.
	PriorityLimit int
}

// EndedMembership is a group that the handset may no longer join.
type EndedMembership struct {
	Name    string
	EndedAt time.Time
}

func (p Profile) isReceiveOnlyEverywhere() bool {
	memberships := slices.Concat(p.Groups, p.Incidents)
	return len(memberships) > 0 && !slices.ContainsFunc(memberships, func(m Membership) bool { return !m.ReceiveOnly })
}

// IsReceiveOnly reports whether the handset is a member of group that may not talk in it.
func (p Profile) IsReceiveOnly(group string) bool {
	return slices.ContainsFunc(slices.Concat(p.Groups, p.Incidents), func(membership Membership) bool {
		return membership.Name == group && membership.ReceiveOnly
	})
}

// ListTalkGroups returns the groups in which the handset may talk: the standing ones, then the incidents, then the
// broadcast groups.
func (p Profile) ListTalkGroups() []string {
	var groups, broadcastGroups []string
	for _, membership := range slices.Concat(p.Groups, p.Incidents) {
		switch {
		case membership.ReceiveOnly:
		case membership.IsBroadcast:
			broadcastGroups = append(broadcastGroups, membership.Name)
		default:
			groups = append(groups, membership.Name)
		}
	}
	return append(groups, broadcastGroups...)
}

func convertProfile(name string, profile registration.Profile) Profile {
	var ended []EndedMembership
	for _, assignment := range profile.Ended {
		ended = append(ended, EndedMembership{Name: assignment.Group, EndedAt: time.UnixMilli(assignment.RemovedAtMs)})
	}
	converted := Profile{
		Role:       profile.Role,
		Groups:     convertMemberships(profile.Groups),
		Incidents:  convertMemberships(profile.Incidents),
		Ended:      ended,
		Generation: profile.Generation,
		Version:    profile.Version,
	}
	for _, call := range profile.Calls {
		converted.Calls = append(converted.Calls, RecentCall{Call{wire.FormatCallGroup(name, call.Peer), call.Peer}, call.OpenedAt})
	}
	converted.Assigned = resolveAssignment(profile.Selection, converted)
	return converted
}

func convertMemberships(memberships []registration.Membership) (converted []Membership) {
	for _, membership := range memberships {
		converted = append(converted, Membership(membership))
	}
	return converted
}
