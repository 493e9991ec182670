package directory

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// maxClosedIncidents is how many closed incidents a range remembers, so that their members can
// still fetch the recordings.
const maxClosedIncidents = 32

var errAccessUnsupported = errors.New("the range's leader runs a release without recordings")

// FetchRecordingAccess reads a group's retention and, for each of handsets, the version of the group
// since which it is a member, or zero. A closed incident has the members that it had at its close.
func (s *Service) FetchRecordingAccess(group wire.ID, handsets []wire.ID, done func([]uint64, Retention, error)) {
	query := &wire.RecordingAccessQuery{Group: group.Bytes(), Handsets: convertAll(handsets, wire.ID.Bytes)}
	s.fetchAnswer(s.findRange(group), &wire.DirectoryQuery{Query: &wire.DirectoryQuery_RecordingAccess{RecordingAccess: query}},
		func(answer *wire.DirectoryAnswer, err error) {
			access := answer.RecordingAccess
			if err == nil && (access == nil || len(access.MemberVersions) != len(handsets)) {
				err = errAccessUnsupported
			}
			done(access.GetMemberVersions(), Retention(access.GetRetentionS()), err)
		})
}

// FetchEnrollmentTime reads when the current device of a handset enrolled. It is zero if no
// certificate has been issued through the directory by a release that stores this time.
func (s *Service) FetchEnrollmentTime(handset string, done func(time.Time, error)) {
	query := newHandsetQuery(&wire.DirectoryQuery_Handsets{Names: []string{handset}})
	s.fetchAnswer(s.findRange(wire.HandsetID(handset)), query, func(answer *wire.DirectoryAnswer, err error) {
		var enrolledAt time.Time
		if len(answer.Handsets) > 0 && answer.Handsets[0].EnrolledAtS != 0 {
			enrolledAt = time.Unix(answer.Handsets[0].EnrolledAtS, 0)
		}
		done(enrolledAt, err)
	})
}

func (s *state) answerRecordingAccess(query *wire.RecordingAccessQuery) *wire.RecordingAccessAnswer {
	groupID := wire.ParseID(query.Group)
	group := s.groups[groupID]
	if index := s.findClosedIncident(groupID); group == nil && index >= 0 {
		group = s.closedIncidents[index]
	}
	answer := &wire.RecordingAccessAnswer{MemberVersions: make([]uint64, len(query.Handsets))}
	if group == nil {
		return answer
	}
	answer.RetentionS = int64(group.Retention)
	for index, handset := range query.Handsets {
		if _, isMember := group.GetMember(wire.ParseID(handset)); isMember {
			answer.MemberVersions[index] = group.memberVersions[wire.ParseID(handset)]
		}
	}
	return answer
}

func (s *state) findClosedIncident(groupID wire.ID) int {
	return slices.IndexFunc(s.closedIncidents, func(closed *Group) bool { return wire.GroupID(closed.Name) == groupID })
}

// trackRecordingAccess runs before edit is applied to group.
func (t *transaction) trackRecordingAccess(group *Group, change *wire.GroupChange, edit memberEdit) {
	if index := t.findClosedIncident(wire.GroupID(group.Name)); index >= 0 {
		t.closedIncidents = slices.Delete(t.closedIncidents, index, index+1)
	}
	if change.Mode == wire.GroupChange_MODE_DELETE && group.IsIncident {
		t.closedIncidents = appendBounded(t.closedIncidents, decodeGroup(group.encode(true)), maxClosedIncidents)
	}
	for _, member := range edit.stored {
		if _, isMember := group.members[member.id]; !isMember {
			group.memberVersions[member.id] = t.version
		}
	}
	for _, member := range edit.removed {
		delete(group.memberVersions, member.id)
	}
}

// decodeMemberVersions takes the group's version for a member of an older snapshot, which was a
// member at that version.
func decodeMemberVersions(record *wire.GroupRecord) map[wire.ID]uint64 {
	versions := make(map[wire.ID]uint64, len(record.Members))
	for _, member := range record.Members {
		versions[wire.HandsetID(member.Name)] = record.Version - min(member.VersionAge, record.Version)
	}
	return versions
}
