package browser

import (
	"fmt"
	"slices"

	"ringtalk/client"
)

func (s *session) reportDrain() { s.page.sendMessage(gatewayMessage{"type": "draining"}) }

func (s *session) markAuthenticated() {
	if !s.authenticationTimer.Stop() {
		return
	}
	s.verifyIdentity()
	s.isAuthenticated.Store(true)
	s.page.socket.MarkAuthenticated(s.loop.links)
	s.page.socket.SetReadLimit(maxAuthenticatedMessageSize)
	s.page.gateway.addSession(s)
	s.queueServers()
	if s.page.gateway.isDraining.Load() {
		s.reportDrain()
	}
}

func (s *session) reportEvent(event client.Event) {
	if event.Reason == client.ReasonOffline && event.Request != 0 {
		return // Only this gateway's handset is closing. The page continues its press through another.
	}
	switch event.Type {
	case client.EventConnected:
		s.isConnected.Store(true)
		s.floors.setRefused(false)
		s.markAuthenticated()
	case client.EventDisconnected:
		s.isConnected.Store(false)
		if event.Err != nil {
			s.floors.setRefused(true)
		}
	case client.EventGranted:
		s.handleGrant(event)
	case client.EventInterrupted, client.EventRefused, client.EventFloorEnded:
		s.page.gateway.floors.signalChange(event.Group, false)
	case client.EventJoined, client.EventJoinRefused, client.EventLeft:
		s.floors.setJoined(event.Group, event.Type == client.EventJoined)
	case client.EventProfileChanged:
		s.reportProfile()
		return
	case client.EventCallsChanged:
		s.selectionMutex.Lock()
		defer s.selectionMutex.Unlock()
		s.reportProfileLocked()
		return
	case client.EventFallbackChanged:
		s.page.sendMessage(gatewayMessage{"type": "fallback", "fallback": s.handset.Selection().Fallback})
		return
	case client.EventSelectionChanged:
		return // Its only causes are a profile and the page's command, and both report the selection.
	}
	s.page.sendEvent(describeEvent(event, s.handset.CallbackTime()))
}

// reportProfile sends the profile with the selection that results from it.
func (s *session) reportProfile() {
	s.selectionMutex.Lock()
	defer s.selectionMutex.Unlock()
	s.hasProfile = true
	s.reportProfileLocked()
}

// reportProfileLocked reads the profile after the selection, so that the profile lists every
// incident that the selection has just followed. A new incident is followed when the page repeats its selection.
func (s *session) reportProfileLocked() {
	if !s.hasProfile {
		return
	}
	selection, profile := s.handset.Selection(), s.handset.Profile()
	s.placement.noteSelection(selection)
	isNew := func(open client.Membership) bool {
		return !slices.ContainsFunc(selection.Incidents, func(known client.Incident) bool { return known.Group == open.Name })
	}
	if slices.ContainsFunc(profile.Incidents, isNew) {
		s.page.sendMessage(gatewayMessage{"type": "selection_request"})
		return
	}
	groups, receiveOnly := []string{}, []string{}
	var priorityLimits [][2]any
	for _, membership := range slices.Concat(profile.Incidents, profile.Groups) {
		groups = append(groups, membership.Name)
		if membership.PriorityLimit != 0 {
			priorityLimits = append(priorityLimits, [2]any{membership.Name, membership.PriorityLimit})
		}
		if membership.ReceiveOnly {
			receiveOnly = append(receiveOnly, membership.Name)
		}
	}
	endedGroups := [][2]any{}
	for _, ended := range profile.Ended {
		endedGroups = append(endedGroups, [2]any{ended.Name, ended.EndedAt.UnixMilli()})
	}
	s.floors.setProfileGroups(groups)
	s.page.sendMessage(gatewayMessage{
		"type": "profile", "role": profile.Role, "groups": groups, "receiveOnly": receiveOnly,
		"selection": selection, "revision": s.selectionRevision, "priorityLimits": priorityLimits,
		"version": fmt.Sprintf("%016x%016x", profile.Generation, profile.Version), "endedGroups": endedGroups,
		"calls": describePrivateCalls(profile.Calls, selection.Calls),
	})
}
