package mumble

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/handset/talkgroup"
)

// loginMoveTime covers the login's round trip, and the tone that announces another channel than that of the previous session.
const loginMoveTime = time.Second

func listMemberships(profile client.Profile) (groups []string) {
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		groups = append(groups, membership.Name)
	}
	return groups
}

// updateChannels makes the client's channel the group that gets its speech, and announces each move that the user has not
// requested. The handset has no such move pending during a transmission.
func (s *session) updateChannels() {
	previous, isStarting := s.view.ownGroup, !s.view.hasOwnUser
	isRequested := s.showSelection()
	if group := s.view.ownGroup; group != previous && !isStarting {
		s.playTone(floorproxy.SelectMoveTone(previous, group))
		if s.sendText(s.describeChannel()); !isRequested {
			s.trackMove(previous)
		}
	}
	s.uplink.detectReusedNames(s.handset.Profile())
}

// announceFirstChannel follows a login. previous and sent are talkGroup and sentTalkGroup of the session that ended absence
// ago. The user of a client that has reconnected by itself may still be talking for either.
func (s *session) announceFirstChannel(previous, sent string, absence time.Duration) {
	group := s.view.ownGroup
	if group == previous {
		previous = sent
	}
	hasMoved := previous != "" && group != previous
	if hasMoved || wire.IsCallGroup(group) {
		s.sendText(s.describeChannel())
	}
	if hasMoved {
		s.playTone(floorproxy.SelectMoveTone(previous, group))
	}
	if hasMoved && (absence < talkgroup.CallResumeTimeout || wire.IsCallGroup(previous)) {
		s.uplink.loginMoveEnd = time.Now().Add(loginMoveTime)
	}
}

// followIncidents runs when the client has the channels of the profile, so that only a client with coverage counts as
// reached by a new incident.
func (s *session) followIncidents() {
	if err := s.handset.SetSelection(s.handset.Selection()); err != nil {
		s.logger.Error("cannot join all groups", "error", err)
	}
}

func (s *session) describeChannel() string {
	if s.view.ownGroup == "" {
		return "You are in no group."
	}
	for _, call := range s.selection.Calls {
		if call.Group == s.view.ownGroup {
			return fmt.Sprintf("You talk privately with %s.", call.Peer)
		}
	}
	return fmt.Sprintf("You talk in %s.", s.view.ownGroup)
}

// showSelection replaces a selected group of which the account is no member. It reports whether the user's own action has
// moved the client, in which case a transmission continues in the new channel.
func (s *session) showSelection() (isRequested bool) {
	profile, selection := s.handset.Profile(), s.handset.Selection()
	groups, u := listMemberships(profile), &s.uplink
	isRequested = selection.GetTalkGroup() != s.selection.GetTalkGroup() && selection.GetTalkGroup() != ""
	if s.hasProfile && !slices.Contains(groups, selection.Selected) && !u.isTransmitting && selection.CallGroup == "" {
		candidates := slices.Concat([]string{selection.Assigned.HomeGroup}, profile.ListTalkGroups(), groups)
		replacement := ""
		if index := slices.IndexFunc(candidates, func(group string) bool { return group != "" }); index >= 0 {
			replacement = candidates[index]
		}
		if replacement != selection.Selected && s.handset.SelectGroup(replacement) == nil {
			selection = s.handset.Selection()
		}
	}
	if selection.NextTalkGroup != "" {
		s.handset.ConfirmTalkGroup(selection.NextTalkGroup)
		selection = s.handset.Selection()
	}
	if isRequested {
		s.followUserMove()
	}
	talkGroup := cmp.Or(u.earlierGroup, selection.GetTalkGroup())
	if talkGroup != "" {
		groups = append(groups, talkGroup)
	}
	s.selection = selection
	s.view.setChannels(groups, talkGroup, s.name)
	s.saveTalkGroup()
	return isRequested
}

// saveTalkGroup keeps the channel that the client shows for the next session.
func (s *session) saveTalkGroup() {
	s.sentTalkGroup = s.view.ownGroup
	if group := s.uplink.findShownGroup(s.view.ownGroup); group != s.talkGroup {
		s.talkGroup = group
		s.proxies.SaveRequests.RequestSave()
	}
}

func (s *session) selectChannel(channel uint32) {
	switch group := s.view.findGroup(channel); {
	case group == s.view.ownGroup:
	case group == "":
		s.refuseAction("That channel is not a group. " + s.describeChannel())
	case s.handset.SelectGroup(group) != nil:
		s.refuseAction("Your profile locks the selection. " + s.describeChannel())
	default:
		s.scannedGroups = nil
		s.followUserMove()
		if s.showSelection(); s.view.ownGroup != group {
			s.refuseAction(fmt.Sprintf("%s is not available now. %s", group, s.describeChannel()))
		}
	}
}
