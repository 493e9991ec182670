package state

import (
	"cmp"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// RestoreActor is the actor of the audit entries of corrections. No handset can have this name.
const RestoreActor = "(restore)"

// DescribeAt describes g with the version after which it may lack changes, given that of its range.
func (g *Group) DescribeAt(completeVersion uint64) directory.GroupInfo {
	info := directory.DescribeGroup(g.encode(true))
	info.Version = max(min(g.Version, completeVersion), uint64(g.createdAtMillis)*1000)
	return info
}

// ApplyCorrection applies a change of RestoreActor. It repeats a lapse as a lapse, so the member can return.
func (t *Transaction) ApplyCorrection(change *wire.GroupChange) *apierror.Error {
	if !change.IsDerived {
		return t.changeGroup(change)
	}
	t.Actor = LapseActor
	err := t.changeGroup(change)
	t.Actor = RestoreActor
	if err == nil && t.MinorVersion < AccessMinorVersion {
		for _, name := range change.RemovedMembers {
			delete(t.Groups[wire.GroupID(change.Group.Name)].isExcluded, name)
		}
	}
	return err
}

// VersionsPerSecond relates a version to the Unix time of its change.
const VersionsPerSecond = 1_000_000

// restoreEnrollment runs after the record has been reconciled with the revocation list, which has any later change.
func (t *Transaction) restoreEnrollment(enrollment *wire.Rollback_Enrollment) {
	record := t.ensureHandset(enrollment.Handset)
	if record.IsEnrolled || record.IsRevoked {
		return
	}
	record.IsEnrolled, record.Role = true, cmp.Or(record.Role, enrollment.Role)
	record.LastIssuedAtS = max(record.LastIssuedAtS, enrollment.IssuedAtS)
	record.EnrolledAtS = max(record.EnrolledAtS, enrollment.IssuedAtS)
	if enrollment.Version > record.AccessVersion {
		t.replaceCode(record, nil, 0)
		record.AccessVersion, t.Version = enrollment.Version, max(t.Version, enrollment.Version)
	}
	t.AdvanceVersion()
	t.touchProfile(record)
}
