package directory

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

var (
	errAccessUnavailable = errors.New("the range's leader did not answer the query for recording access")
	errMembersUnknown    = errors.New("the group's range has no record of its members at that version")
)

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

// versionInterval is the versions of a group from first to last, inclusively.
type versionInterval struct{ first, last uint64 }

func (i versionInterval) contains(version uint64) bool {
	return i.first <= version && version <= i.last
}

// Entitlement is the versions of a group whose bursts a handset may fetch: those since it was last added to the
// group, and likewise in each closed incident of that name of which it was a member at the close.
type Entitlement []versionInterval

// Contains reports whether the handset may fetch a burst that was granted at groupVersion.
func (e Entitlement) Contains(groupVersion uint64) bool {
	return slices.ContainsFunc(e, func(interval versionInterval) bool { return interval.contains(groupVersion) })
}

// GetFirstVersion returns the lowest version that e contains. e must not be empty.
func (e Entitlement) GetFirstVersion() uint64 { return e[0].first }

// RecordingAccess says who may fetch the bursts of all incarnations of a group, and how long they are kept.
type RecordingAccess struct {
	// IsUnknownGroup means that no group has the name, or had it within its retention.
	IsUnknownGroup bool
	// IsOpen means that the latest incarnation is neither closed nor deleted.
	IsOpen bool
	// NewGroupRetention is what a new standing group of the name gets by default.
	NewGroupRetention time.Duration
	// Entitlements has an element for each handset of the request.
	Entitlements []Entitlement
	// MayReport has an element for each handset too. It also holds for a member that was removed.
	MayReport []bool
	// IsIncident describes the latest incarnation.
	IsIncident  bool
	ReportTerms ReportTerms
	// retentions has an element for each incarnation, oldest first.
	retentions []incarnationRetention
}

type incarnationRetention struct {
	versionInterval
	retention time.Duration
	history   retentionHistory
}

func (r incarnationRetention) computeExpiry(groupVersion uint64, startedAtMillis int64) int64 {
	return startedAtMillis + max(r.retention, r.history.findLongest(groupVersion, startedAtMillis)).Milliseconds()
}

// GetRetention returns the present retention of the incarnation that had groupVersion, or else of the one before.
// It is zero if recording is off. An unknown group has the overlay's if its range may have lost it, and otherwise zero.
func (a RecordingAccess) GetRetention(groupVersion uint64) time.Duration {
	return a.findIncarnation(groupVersion).retention
}

// ComputeExpiry returns the end of the longest retention that a burst's incarnation has had since the grant.
// A group that a restore has returned shares versions with the incarnations that ended after the backup, so each counts.
func (a RecordingAccess) ComputeExpiry(groupVersion uint64, startedAtMillis int64) (expiresAtMillis int64) {
	expiresAtMillis = a.findIncarnation(groupVersion).computeExpiry(groupVersion, startedAtMillis)
	for _, incarnation := range a.retentions {
		if incarnation.contains(groupVersion) {
			expiresAtMillis = max(expiresAtMillis, incarnation.computeExpiry(groupVersion, startedAtMillis))
		}
	}
	return expiresAtMillis
}

func (a RecordingAccess) findIncarnation(groupVersion uint64) (found incarnationRetention) {
	for index, incarnation := range a.retentions {
		if index == 0 || incarnation.first <= groupVersion {
			found = incarnation
		}
		if groupVersion <= incarnation.last {
			break
		}
	}
	return found
}

// FetchAccessHistory reads the retention of a group's bursts, and which of them each of handsets may fetch.
func (s *Service) FetchAccessHistory(group wire.ID, handsets []wire.ID, done func(RecordingAccess, error)) {
	query := &wire.RecordingAccessQuery{Group: group.Bytes(), Handsets: convertAll(handsets, wire.ID.Bytes)}
	s.fetchAccessAnswer(query, func(answer *wire.RecordingAccessAnswer, err error) {
		access := RecordingAccess{Entitlements: make([]Entitlement, len(handsets)), MayReport: make([]bool, len(handsets))}
		standing := Retention(answer.GetStandingRetentionS())
		access.NewGroupRetention = max(s.ResolveRetention(standing), s.ResolveRetention(RetentionDefault))
		if access.IsUnknownGroup = answer.GetIsUnknownGroup(); err != nil || access.IsUnknownGroup {
			if err == nil && s.overlay.LocateRange(s.findRange(group)).Generation > 0 {
				access.retentions = []incarnationRetention{{retention: s.ResolveRetention(RetentionDefault)}}
			}
			done(access, err)
			return
		}
		access.IsOpen, access.IsIncident = answer.LastVersion == 0, answer.IsIncident
		access.ReportTerms = s.newReportTerms(
			Retention(answer.RetentionS), Retention(answer.LongestRetentionS), answer.Version)
		for index := range handsets {
			access.MayReport[index] = index >= len(answer.WasMember) || answer.WasMember[index]
		}
		for _, incarnation := range append(answer.Earlier, answer) {
			last := cmp.Or(incarnation.LastVersion, math.MaxUint64)
			retention := s.ResolveRetention(Retention(incarnation.RetentionS))
			lifetime := versionInterval{uint64(incarnation.CreatedAtMs) * 1000, last}
			history := retentionHistory(incarnation.FormerRetentions).includeDefault(Retention(incarnation.RetentionS), s.getDefaultRetention())
			access.retentions = append(access.retentions, incarnationRetention{lifetime, retention, history})
			for index, first := range incarnation.MemberVersions {
				if first != 0 && index < len(handsets) {
					access.Entitlements[index] = append(access.Entitlements[index], versionInterval{first, last})
				}
			}
		}
		done(access, nil)
	})
}

// GetLossTime returns when the range of group was last recovered or imported, or this overlay replaced another.
func (s *Service) GetLossTime(group wire.ID) (lostAtMillis int64, mayBeLost bool) {
	generation := s.overlay.LocateRange(s.findRange(group)).Generation // It is a Unix time.
	return max(int64(generation)*1000, s.serversValidFrom.UnixMilli()), generation > 0 || !s.serversValidFrom.IsZero()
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
	s.fetchAnswer(s.findRange(wire.ParseID(query.Group)), wrapped, func(answer *wire.DirectoryAnswer, err error) {
		if err == nil && answer.RecordingAccess == nil {
			err = errAccessUnavailable
		}
		done(answer.RecordingAccess, err)
	})
}

func (s *state) answerRecordingAccess(query *wire.RecordingAccessQuery) *wire.RecordingAccessAnswer {
	groupID := wire.ParseID(query.Group)
	var answers []*wire.RecordingAccessAnswer
	var members []string
	for _, group := range s.listIncarnations(groupID) {
		answer := &wire.RecordingAccessAnswer{RetentionS: int64(group.Retention), CreatedAtMs: group.createdAtMillis}
		answer.FormerRetentions = group.formerRetentions
		isOpen := group == s.groups[groupID]
		if !isOpen {
			answer.LastVersion = group.Version
		}
		answer.MemberVersions = make([]uint64, len(query.Handsets))
		for index, handset := range query.Handsets {
			if isOpen || group.IsIncident {
				answer.MemberVersions[index] = group.memberVersions[wire.ParseID(handset)]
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
	incarnations := s.listIncarnations(groupID)
	latest.Version, latest.IsIncident = incarnations[len(answers)-1].Version, incarnations[len(answers)-1].IsIncident
	latest.LongestRetentionS, latest.WasMember = int64(findLongestRetention(incarnations)), listWasMember(incarnations, query.Handsets)
	return latest
}
