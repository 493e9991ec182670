package directoryservice

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// GetLocalReportTerms returns the terms of a group, and whether the local replica has handset as its member.
func (s *Service) GetLocalReportTerms(groupID, handset wire.ID) (_ directory.ReportTerms, isMember bool) {
	group := s.GetGroup(groupID)
	if group == nil {
		return directory.ReportTerms{}, false
	}
	_, isMember = group.GetMember(handset)
	longest := state.FindLongestRetention(s.Shards[s.FindRange(groupID)].ListIncarnations(groupID))
	return s.newReportTerms(group.Retention, longest, group.Version), isMember
}

// newReportTerms relies on each version being at least the time of its change, in microseconds.
func (s *Service) newReportTerms(current, longest directory.Retention, groupVersion uint64) directory.ReportTerms {
	longestDefault := max(
		s.ResolveRetention(directory.RetentionDefault),
		directory.Retention(s.GetDefaultRetention().GetLongestS()).Resolve(0),
	)
	return directory.ReportTerms{
		Retention: s.ResolveRetention(
			current,
		),
		LongestRetention: max(s.ResolveRetention(current), longest.Resolve(0), longestDefault),
		ChangedAtMs:      int64(max(groupVersion, s.GetRetentionVersion()) / 1000),
	}
}
