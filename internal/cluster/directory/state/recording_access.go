package state

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func (s *State) answerRecordingAccess(query *wire.RecordingAccessQuery) *wire.RecordingAccessAnswer {
	groupID := wire.ParseID(query.Group)
	var answers []*wire.RecordingAccessAnswer
	var members []string
	for _, group := range s.ListIncarnations(groupID) {
		answer := &wire.RecordingAccessAnswer{RetentionS: int64(group.Retention), CreatedAtMs: group.createdAtMillis}
		answer.FormerRetentions = group.FormerRetentions
		isOpen := group == s.FindGroup(groupID)
		if !isOpen {
			answer.LastVersion = group.Version
		}
		answer.MemberVersions = make([]uint64, len(query.Handsets))
		for index, handset := range query.Handsets {
			if isOpen || group.IsIncident || s.Groups[groupID].continuesMembership(group, wire.ParseID(handset)) {
				answer.MemberVersions[index] = group.getMemberVersion(wire.ParseID(handset))
			}
		}
		version := query.MembersAtVersion
		if version != 0 && len(members) == 0 && (isOpen || version <= group.Version) {
			members = group.listMembersAt(version)
		}
		answers = append(answers, answer)
	}
	if len(answers) == 0 {
		return &wire.RecordingAccessAnswer{MemberVersions: make([]uint64, len(query.Handsets)), IsUnknownGroup: true}
	}
	latest := answers[len(answers)-1]
	latest.Earlier, latest.Members = answers[:len(answers)-1], members
	latest.StandingRetentionS = int64(s.getLatestStandingRetention(groupID))
	incarnations := s.ListIncarnations(groupID)
	latest.Version, latest.IsIncident = incarnations[len(answers)-1].Version, incarnations[len(answers)-1].IsIncident
	latest.LongestRetentionS, latest.WasMember = int64(
		FindLongestRetention(incarnations),
	), listWasMember(
		incarnations,
		query.Handsets,
	)
	return latest
}

// FindLongestRetention returns the longest retention that one of incarnations has had.
func FindLongestRetention(incarnations []*Group) (longest directory.Retention) {
	for _, group := range incarnations {
		longest = max(longest, group.longestRetention)
	}
	return longest
}

// listWasMember says for each of handsets whether it is, or has been, a member of one of incarnations.
func listWasMember(incarnations []*Group, handsets [][]byte) (wasMember []bool) {
	var isFormer map[wire.ID]bool
	for _, encoded := range handsets {
		id, isMember := wire.ParseID(encoded), false
		for _, group := range incarnations {
			_, isFound := group.GetMember(id)
			isMember = isMember || isFound
		}
		if !isMember && isFormer == nil {
			isFormer = collectFormerMembers(incarnations)
		}
		wasMember = append(wasMember, isMember || isFormer[id])
	}
	return wasMember
}

func collectFormerMembers(incarnations []*Group) map[wire.ID]bool {
	isFormer := map[wire.ID]bool{}
	for _, group := range incarnations {
		for _, former := range group.formerMembers {
			isFormer[wire.HandsetID(former.Name)] = true
		}
	}
	return isFormer
}
