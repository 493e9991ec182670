package sip

import (
	"slices"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
)

// selectIncident returns the incident that the call should be in, or the empty string. A caller with an emergency
// must be able to talk, and stays in the group that its alarm names. It requires b.mutex.
func (b *bridge) selectIncident() string {
	if !b.account.settings.FollowsIncidents {
		return ""
	}
	var candidates []string
	hasAlarm := slices.ContainsFunc(b.proxy.AlarmGroups, func(group string) bool {
		return (group == b.listener.key || b.hasIncident(group)) && b.hasActiveAlarm(group)
	})
	for _, incident := range slices.Backward(b.incidents) {
		if !b.fallback.Replaces(incident.Name) && (!incident.ReceiveOnly || !b.hasEmergency) &&
			(!hasAlarm || b.hasActiveAlarm(incident.Name)) {
			candidates = append(candidates, incident.Name)
		}
	}
	return b.account.claimIncident(b.listener, candidates)
}

// claimIncident returns the first of candidates that no other call of the account has dialed or claimed, because a
// handset has only one press in each group.
func (s *sharedHandset) claimIncident(listener *groupListener, candidates []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listener.incident = ""
	for _, candidate := range candidates {
		isTaken := false
		for ownGroup, other := range listener.connection.listeners {
			isTaken = isTaken || other != listener && !other.hasEnded && (ownGroup == candidate || other.incident == candidate)
		}
		if !isTaken {
			listener.incident = candidate
			break
		}
	}
	return listener.incident
}

func (b *bridge) hasIncident(group string) bool {
	return slices.ContainsFunc(b.incidents, func(open client.Membership) bool { return open.Name == group })
}

// isRedirectionRefusal reports whether event refuses only an incident or a fallback group, and not the listener's own.
func (s *sharedHandset) isRedirectionRefusal(listener *groupListener, event client.Event) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mayBeRedirection := s.settings.FollowsIncidents || wire.GroupID(event.Group).IsFallbackGroup()
	return event.Type == client.EventJoinRefused && mayBeRedirection && event.Group != listener.key
}
