package radio

import (
	"cmp"
	"slices"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
)

// followSelection takes the talk group from the handset. A move that the user has not requested may wait for its tone.
func (r *radio) followSelection() {
	selection := r.handset.Selection()
	if next := selection.NextTalkGroup; next != "" && !r.needsToneFirst(selection) {
		r.handset.ConfirmTalkGroup(next)
		selection = r.handset.Selection()
	}
	r.selection = selection
	r.output.cancelAnnouncements(selection.NextTalkGroup)
	if previous, group := r.talkGroup, r.getTalkGroup(); group != previous {
		r.setTalkGroup(group)
		r.output.queueTone(floorproxy.SelectMoveTone(previous, group))
	}
}

func (r *radio) getTalkGroup() string { return cmp.Or(r.selection.GetTalkGroup(), r.config.Groups[0]) }

// setTalkGroup ends a transmission in another group. A key that is still held then starts a further one.
func (r *radio) setTalkGroup(group string) {
	r.talkGroup = group
	r.requestProfileSave()
	r.logger.Info("talk group changed", "group", group)
	if r.talk.proxy != nil && r.talk.proxy.Group != group {
		r.endTalk()
	}
}

// needsToneFirst reports whether selection.NextTalkGroup must wait for the end of its tone. Speech must not leave a
// private call or enter the fallback group earlier, and a half-duplex user who keys would not hear the tone. A call or an
// order that the user has just heard is its own announcement, and a provisional selection has had none.
func (r *radio) needsToneFirst(selection client.Selection) bool {
	switch next := selection.NextTalkGroup; {
	case r.startup.isHolding && !wire.IsCallGroup(selection.GetTalkGroup()) || next == selection.CallGroup:
		return false
	case r.config.IsPipe && r.isPlaybackStalled(): // The program reads only the log.
		return false
	case wire.IsCallGroup(selection.GetTalkGroup()) || wire.GroupID(next).IsFallbackGroup():
		return true
	default:
		return r.config.isHalfDuplex() && next != selection.ReadBackGroup && !r.isSelectionProvisional
	}
}

// announceMove runs with each tick, because a blocked output discards the tone.
func (r *radio) announceMove() {
	switch next := r.selection.NextTalkGroup; {
	case next == "":
	case !r.needsToneFirst(r.selection):
		r.followSelection()
	case next != r.output.announcedGroup && !r.isOutputBlocked():
		r.output.queueAnnouncement(floorproxy.SelectMoveTone(r.talkGroup, next), next)
	}
}

// finishAnnouncement follows the last sample of the tone for a move to group.
func (r *radio) finishAnnouncement(group string) {
	if group != r.output.announcedGroup {
		return
	}
	r.output.announcedGroup = ""
	r.handset.ConfirmTalkGroup(group)
	if r.selection = r.handset.Selection(); r.getTalkGroup() == group && group != r.talkGroup {
		r.setTalkGroup(group)
	}
}

func (r *radio) selectGroup(group string) {
	r.proxies.BindProvisionalSpeech()
	if err := r.handset.SelectGroup(group); err != nil {
		r.logger.Error("cannot select the group", "group", group, "error", err)
	}
	previous := r.talkGroup
	r.isSelectionProvisional = false
	if r.followSelection(); r.talkGroup != previous {
		r.talk.preRoll = nil
	}
}

// listSelectableGroups returns those of the configured groups, the profile's and the open incidents that a lock
// permits. It is never empty.
func (r *radio) listSelectableGroups() (groups []string) {
	selection := r.handset.Selection()
	candidates := slices.Concat(r.config.Groups, []string{selection.Assigned.HomeGroup}, selection.Assigned.ScanGroups)
	for _, incident := range selection.Incidents {
		candidates = append(candidates, incident.Group)
	}
	for _, group := range candidates {
		if group != "" && selection.MaySelect(group) && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups
}
