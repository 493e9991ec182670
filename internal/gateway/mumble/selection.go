package mumble

import (
	"fmt"
	"slices"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

func listMemberships(profile client.Profile) (groups []string) {
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		groups = append(groups, membership.Name)
	}
	return groups
}

// updateChannels makes the client's channel the group in which the handset talks, and announces each move that the
// user has not requested.
func (s *session) updateChannels() {
	previous, isStarting := s.view.ownGroup, !s.view.hasOwnUser
	s.showSelection()
	if group := s.view.ownGroup; group != previous && !isStarting {
		s.playTone(floorproxy.SelectMoveTone(previous, group))
		s.sendText(s.describeChannel())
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

// showSelection replaces a selected group of which the account is no member.
func (s *session) showSelection() {
	profile, selection := s.handset.Profile(), s.handset.Selection()
	groups := listMemberships(profile)
	if s.hasProfile && !slices.Contains(groups, selection.Selected) {
		candidates := slices.Concat([]string{selection.Assigned.HomeGroup}, profile.ListTalkGroups(), groups)
		replacement := ""
		if index := slices.IndexFunc(candidates, func(group string) bool { return group != "" }); index >= 0 {
			replacement = candidates[index]
		}
		if replacement != selection.Selected && s.handset.SelectGroup(replacement) == nil {
			selection = s.handset.Selection()
		}
	}
	talkGroup := selection.GetTalkGroup()
	if talkGroup != "" {
		groups = append(groups, talkGroup)
	}
	s.selection = selection
	s.view.setChannels(groups, talkGroup, s.name)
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
		if s.showSelection(); s.view.ownGroup != group {
			s.refuseAction(fmt.Sprintf("%s is not available now. %s", group, s.describeChannel()))
		}
	}
}
