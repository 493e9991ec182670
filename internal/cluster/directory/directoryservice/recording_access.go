package directoryservice

import (
	"cmp"
	"errors"
	"math"
	"time"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

var (
	errAccessUnavailable = errors.New("the range's leader did not answer the query for recording access")
	errMembersUnknown    = errors.New("the group's range has no record of its members at that version")
)

// FetchEnrollmentTime reads when the current device of a handset enrolled. It is zero if no
// certificate has been issued through the directory by a release that stores this time.
func (s *Service) FetchEnrollmentTime(handset string, done func(time.Time, error)) {
	query := state.NewHandsetQuery(&wire.DirectoryQuery_Handsets{Names: []string{handset}})
	s.FetchAnswer(s.FindRange(wire.HandsetID(handset)), query, func(answer *wire.DirectoryAnswer, err error) {
		var enrolledAt time.Time
		if len(answer.Handsets) > 0 && answer.Handsets[0].EnrolledAtS != 0 {
			enrolledAt = time.Unix(answer.Handsets[0].EnrolledAtS, 0)
		}
		done(enrolledAt, err)
	})
}

// FetchAccessHistory reads the retention of a group's bursts, and which of them each of handsets may fetch.
func (s *Service) FetchAccessHistory(group wire.ID, handsets []wire.ID, done func(directory.RecordingAccess, error)) {
	query := &wire.RecordingAccessQuery{Group: group.Bytes(), Handsets: sliceutil.ConvertAll(handsets, wire.ID.Bytes)}
	s.fetchAccessAnswer(query, func(answer *wire.RecordingAccessAnswer, err error) {
		access := directory.RecordingAccess{
			Entitlements: make([]directory.Entitlement, len(handsets)),
			MayReport:    make([]bool, len(handsets)),
		}
		standing := directory.Retention(answer.GetStandingRetentionS())
		access.NewGroupRetention = max(s.ResolveRetention(standing), s.ResolveRetention(directory.RetentionDefault))
		if access.IsUnknownGroup = answer.GetIsUnknownGroup(); err != nil || access.IsUnknownGroup {
			if err == nil && s.Overlay.LocateRange(s.FindRange(group)).Generation > 0 {
				access.Retentions = []directory.IncarnationRetention{{Retention: s.ResolveRetention(directory.RetentionDefault)}}
			}
			done(access, err)
			return
		}
		access.IsOpen, access.IsIncident = answer.LastVersion == 0, answer.IsIncident
		access.ReportTerms = s.newReportTerms(
			directory.Retention(answer.RetentionS), directory.Retention(answer.LongestRetentionS), answer.Version)
		for index := range handsets {
			access.MayReport[index] = index >= len(answer.WasMember) || answer.WasMember[index]
		}
		for _, incarnation := range append(answer.Earlier, answer) {
			last := cmp.Or(incarnation.LastVersion, math.MaxUint64)
			retention := s.ResolveRetention(directory.Retention(incarnation.RetentionS))
			lifetime := directory.VersionInterval{First: uint64(incarnation.CreatedAtMs) * 1000, Last: last}
			history := directory.RetentionHistory(
				incarnation.FormerRetentions,
			).IncludeDefault(
				directory.Retention(incarnation.RetentionS),
				s.GetDefaultRetention(),
			)
			access.Retentions = append(access.Retentions, directory.IncarnationRetention{
				VersionInterval: lifetime, Retention: retention, History: history,
			})
			for index, first := range incarnation.MemberVersions {
				if first != 0 && index < len(handsets) {
					access.Entitlements[index] = append(
						access.Entitlements[index],
						directory.VersionInterval{First: first, Last: last},
					)
				}
			}
		}
		done(access, nil)
	})
}

// GetLossTime returns when the range of group was last recovered or imported, or this overlay replaced another.
func (s *Service) GetLossTime(group wire.ID) (lostAtMillis int64, mayBeLost bool) {
	generation := s.Overlay.LocateRange(s.FindRange(group)).Generation // It is a Unix time.
	return max(
			int64(generation)*1000,
			s.GetServersValidFrom().UnixMilli(),
		), generation > 0 ||
			!s.GetServersValidFrom().IsZero()
}

// FetchMembersAt reads the sorted names of those that were members of a group at groupVersion.
func (s *Service) FetchMembersAt(group wire.ID, groupVersion uint64, done func(names []string, err error)) {
	query := &wire.RecordingAccessQuery{Group: group.Bytes(), MembersAtVersion: groupVersion}
	s.fetchAccessAnswer(query, func(answer *wire.RecordingAccessAnswer, err error) {
		if err == nil && len(answer.Members) == 0 {
			err = errMembersUnknown
		}
		done(answer.GetMembers(), err)
	})
}

func (s *Service) fetchAccessAnswer(query *wire.RecordingAccessQuery, done func(*wire.RecordingAccessAnswer, error)) {
	wrapped := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_RecordingAccess{RecordingAccess: query}}
	if wire.ParseID(query.Group).IsFallbackGroup() {
		s.fetchFallbackAccess(wrapped, done)
		return
	}
	s.FetchAnswer(s.FindRange(wire.ParseID(query.Group)), wrapped, func(answer *wire.DirectoryAnswer, err error) {
		if err == nil && answer.RecordingAccess == nil {
			err = errAccessUnavailable
		}
		done(answer.RecordingAccess, err)
	})
}

// fetchFallbackAccess answers from the constant definition of a fallback group, whose range may be lost. The read only
// shows that this server is connected: to the range of the overlay's retention, or for access also to the group's own.
func (s *Service) fetchFallbackAccess(query *wire.DirectoryQuery, done func(*wire.RecordingAccessAnswer, error)) {
	access, rangeIDs := query.GetRecordingAccess(), []wire.RangeID{state.RevocationRange}
	if len(access.Handsets) > 0 || access.MembersAtVersion != 0 {
		rangeIDs = append(rangeIDs, s.FindRange(wire.ParseID(access.Group)))
	}
	pendingCount := len(rangeIDs)
	for _, rangeID := range rangeIDs {
		s.FetchAnswer(rangeID, query, func(_ *wire.DirectoryAnswer, err error) {
			if pendingCount--; pendingCount == 0 || pendingCount > 0 && err == nil {
				pendingCount = 0
				done(state.AnswerFallbackAccess(access), err)
			}
		})
	}
}
