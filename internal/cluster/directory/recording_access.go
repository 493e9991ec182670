package directory

import (
	"slices"
	"time"
)

// VersionInterval is the versions of a group from first to last, inclusively.
type VersionInterval struct{ First, Last uint64 }

func (i VersionInterval) contains(version uint64) bool {
	return i.First <= version && version <= i.Last
}

// Entitlement is the versions of a group whose bursts a handset may fetch: those since it was last added to the
// group, and likewise in each closed incident of that name of which it was a member at the close.
type Entitlement []VersionInterval

// Contains reports whether the handset may fetch a burst that was granted at groupVersion.
func (e Entitlement) Contains(groupVersion uint64) bool {
	return slices.ContainsFunc(e, func(interval VersionInterval) bool { return interval.contains(groupVersion) })
}

// GetFirstVersion returns the lowest version that e contains. e must not be empty.
func (e Entitlement) GetFirstVersion() uint64 { return e[0].First }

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
	// Retentions has an element for each incarnation, oldest first.
	Retentions []IncarnationRetention
}

// IncarnationRetention is the present and the former retentions of one incarnation of a group.
type IncarnationRetention struct {
	VersionInterval
	Retention time.Duration
	History   RetentionHistory
}

// ComputeExpiry returns the Unix time at which a burst of this incarnation expires.
func (r IncarnationRetention) ComputeExpiry(groupVersion uint64, startedAtMillis int64) int64 {
	return startedAtMillis + max(r.Retention, r.History.FindLongest(groupVersion, startedAtMillis)).Milliseconds()
}

// GetRetention returns the present retention of the incarnation that had groupVersion, or else of the one before.
// It is zero if recording is off. An unknown group has the overlay's if its range may have lost it, and otherwise zero.
func (a RecordingAccess) GetRetention(groupVersion uint64) time.Duration {
	return a.findIncarnation(groupVersion).Retention
}

// ComputeExpiry returns the end of the longest retention that a burst's incarnation has had since the grant.
// A group that a restore has returned shares versions with the incarnations that ended after the backup, so each counts.
func (a RecordingAccess) ComputeExpiry(groupVersion uint64, startedAtMillis int64) (expiresAtMillis int64) {
	expiresAtMillis = a.findIncarnation(groupVersion).ComputeExpiry(groupVersion, startedAtMillis)
	for _, incarnation := range a.Retentions {
		if incarnation.contains(groupVersion) {
			expiresAtMillis = max(expiresAtMillis, incarnation.ComputeExpiry(groupVersion, startedAtMillis))
		}
	}
	return expiresAtMillis
}

func (a RecordingAccess) findIncarnation(groupVersion uint64) (found IncarnationRetention) {
	for index, incarnation := range a.Retentions {
		if index == 0 || incarnation.First <= groupVersion {
			found = incarnation
		}
		if groupVersion <= incarnation.Last {
			break
		}
	}
	return found
}

// ReportTerms says how long the reports of a group's listeners must be kept.
type ReportTerms struct {
	// Retention is that of a new burst. No burst has had more than LongestRetention.
	Retention, LongestRetention time.Duration
	// ChangedAtMs is a Unix time after which the retention has not changed.
	ChangedAtMs int64
}
