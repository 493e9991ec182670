package state

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// mergeProfile returns the profile of record after change. record may be nil.
func mergeProfile(record *wire.HandsetRecord, change *wire.HandsetChange) directory.Profile {
	stored := directory.DecodeProfile(record.GetSelectionProfile())
	if change.SelectionProfile == nil {
		return stored
	}
	return stored.ReplaceFields(directory.DecodeProfile(change.SelectionProfile), change.ProfileFields)
}

// changeProfile returns audit details.
func (t *Transaction) changeProfile(record *wire.HandsetRecord, change *wire.HandsetChange) []string {
	profile := mergeProfile(record, change)
	if profile.Equal(directory.DecodeProfile(record.SelectionProfile)) {
		return nil
	}
	if record.SelectionProfile = profile.Encode(); profile.IsZero() {
		record.SelectionProfile = nil
	}
	t.touchProfile(record)
	return []string{"profile " + profile.String()}
}

// changesBroadcast reports whether settings turn the group into a broadcast group, or back.
func (g *Group) changesBroadcast(settings *wire.GroupRecord) bool {
	return settings.IsBroadcast != nil && *settings.IsBroadcast != g.IsBroadcast
}

// changeBroadcast applies settings, and returns audit details. It sends an assignment to each member that edit lacks.
func (t *Transaction) changeBroadcast(group *Group, settings *wire.GroupRecord, edit memberEdit) []string {
	if !group.changesBroadcast(settings) {
		return nil
	}
	group.IsBroadcast = *settings.IsBroadcast
	isEdited := map[wire.ID]bool{}
	for _, members := range [][]identifiedMember{edit.stored, edit.removed} {
		for _, member := range members {
			isEdited[member.id] = true
		}
	}
	var others memberEdit
	for _, id := range wire.SortedIDs(group.Members) {
		if !isEdited[id] {
			others.stored = append(others.stored, identifiedMember{id: id, Member: group.Members[id]})
		}
	}
	t.sendAssignments(group, others)
	if group.IsBroadcast {
		return []string{"broadcast on"}
	}
	return []string{"broadcast off"}
}

// RequiresVersion4 reports whether s has records that a server of wire.ProtocolVersion3 would discard or ignore.
func (s *State) RequiresVersion4() bool {
	for _, group := range s.Groups {
		if len(group.inputs) > 0 || group.IsBroadcast || group.IsFallback() {
			return true
		}
	}
	for _, record := range s.Handsets {
		if record.SelectionProfile != nil {
			return true
		}
	}
	return s.hasHadCalls
}
