package directory

import (
	"time"

	"ringtalk/internal/base/wire"
)

// ReportTerms says how long the reports of a group's listeners must be kept.
type ReportTerms struct {
	// Retention is that of a new burst. No burst has had more than LongestRetention.
	Retention, LongestRetention time.Duration
	// ChangedAtMs is a Unix time after which the retention has not changed.
	ChangedAtMs int64
}

// GetLocalReportTerms returns the terms of a group, and whether the local replica has handset as its member.
func (s *Service) GetLocalReportTerms(groupID, handset wire.ID) (_ ReportTerms, isMember bool) {
	group := s.GetGroup(groupID)
	if group == nil {
		return ReportTerms{}, false
	}
	_, isMember = group.GetMember(handset)
	longest := findLongestRetention(s.shards[s.findRange(groupID)].listIncarnations(groupID))
	return s.newReportTerms(group.Retention, longest, group.Version), isMember
}

// newReportTerms relies on each version being at least the time of its change, in microseconds.
func (s *Service) newReportTerms(current, longest Retention, groupVersion uint64) ReportTerms {
	longestDefault := max(s.ResolveRetention(RetentionDefault), Retention(s.getDefaultRetention().GetLongestS()).Resolve(0))
	return ReportTerms{
		Retention: s.ResolveRetention(current), LongestRetention: max(s.ResolveRetention(current), longest.Resolve(0), longestDefault),
		ChangedAtMs: int64(max(groupVersion, s.revocations.entries[retentionEntryID].GetVersion()) / 1000),
	}
}

func findLongestRetention(incarnations []*Group) (longest Retention) {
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
			_, isFound := group.members[id]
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
