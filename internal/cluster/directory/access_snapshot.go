package directory

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
)

// historyOverlap is how long before Import.Time a server with a slow clock may date a change that the history lacks.
const historyOverlap = time.Minute

// Import describes the import of a snapshot.
type Import struct {
	// Time is a server's, from before the history was read.
	Time time.Time
	// IsHistoryComplete means that every source was read, so the range's repair needs only the changes after Time.
	IsHistoryComplete bool
}

// decodeExported returns the directory's state in an exported range, and a function that encodes the range again.
// The state is nil if the range has none.
func decodeExported(exported []byte) (restored *state, encode func() []byte, err error) {
	snapshot := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(exported, snapshot); err != nil {
		return nil, nil, fmt.Errorf("decode range snapshot: %w", err)
	}
	for _, module := range snapshot.Modules {
		if module.Module == uint32(wire.ModuleDirectory) {
			restored, err = decodeSnapshot(module.State, int(max(snapshot.RangeCount, 1)))
			if err == nil && snapshot.FormatVersion == replica.ExtendedExportVersion && !restored.requiresVersion3 {
				return nil, nil, errRewrittenExport
			}
			return restored, func() []byte {
				module.State = restored.encodeSnapshot()
				return marshal(snapshot)
			}, err
		}
	}
	return nil, nil, nil
}

// SnapshotInfo describes an exported range.
type SnapshotInfo struct {
	// Version is the one after which the range lacks changes.
	Version uint64
	// NeedsCorrection means that CorrectSnapshot has yet to run.
	NeedsCorrection bool
}

// InspectSnapshot describes an exported range.
func InspectSnapshot(exported []byte) (SnapshotInfo, error) {
	restored, _, err := decodeExported(exported)
	if restored == nil {
		return SnapshotInfo{}, err
	}
	return SnapshotInfo{restored.getCompleteVersion(), !restored.isImport}, nil
}

// CorrectSnapshot applies CorrectGroup to an exported range before its import. A correction after the import would
// let a removed member hear a burst that is still in progress.
func (h *AccessHistory) CorrectSnapshot(exported []byte, options Import) ([]byte, []AccessCorrection, error) {
	restored, encode, err := decodeExported(exported)
	if restored == nil {
		return exported, nil, err
	}
	t := &transaction{state: restored, timeMillis: options.Time.UnixMilli(), actor: restoreActor, minorVersion: accessMinorVersion}
	// The overlay's retention is unknown here, so no history may be discarded.
	t.defaultRetention = &wire.DefaultRetention{LongestS: int64(maxRetention / time.Second)}
	completeVersion := restored.getCompleteVersion()
	restored.isImport = true
	restored.rollback = &wire.Rollback{Version: completeVersion, HasLostGroups: restored.rollback.GetHasLostGroups()}
	if options.IsHistoryComplete {
		restored.rollback.Version = max(completeVersion, uint64(max(options.Time.Add(-historyOverlap).UnixMicro(), 0)))
	}
	corrections, err := t.correctGroups(h, completeVersion)
	t.correctAssignments(h)
	return encode(), corrections, err
}

func (t *transaction) correctGroups(
	history *AccessHistory, completeVersion uint64,
) (corrections []AccessCorrection, err error) {
	for _, group := range listByID(t.groups) {
		if !history.mayCorrect(group) {
			continue
		}
		corrected, err := history.CorrectGroup(group.describeAt(completeVersion), func(change GroupChange) error {
			t.advanceVersion()
			if refusal := t.applyCorrection(change.encodeCorrection().GetGroup()); refusal != nil {
				return refusal
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		corrections = append(corrections, corrected...)
	}
	// The tail is not shortened: in a backup of the first release it is the whole audit log.
	t.audit = append(t.audit, t.auditRecords...)
	return corrections, nil
}

// correctAssignments corrects the handsets' copies of their memberships. The group's range may have
// delivered its correction already, to the state that this one replaces.
func (t *transaction) correctAssignments(history *AccessHistory) {
	for _, record := range t.handsets {
		for _, assignment := range listMemberships(record) {
			correction := history.planCorrection(GroupInfo{
				Name: assignment.Group, Version: assignment.Version, IsIncident: assignment.IncidentOpenedAtMs != 0,
				CreatedAt: time.UnixMilli(assignment.IncidentOpenedAtMs),
				Members: []MemberSpec{{
					Name: record.Name, ReceiveOnly: assignment.ReceiveOnly, MaxPriority: int(assignment.MaxPriority),
				}},
			})
			if correction.IsClosed || len(correction.Removed) > 0 {
				assignment.RemovedAtMs = t.timeMillis
			} else if len(correction.Restricted) > 0 {
				limit := correction.Restricted[0]
				assignment.ReceiveOnly, assignment.MaxPriority = limit.ReceiveOnly, uint32(limit.MaxPriority)
			}
		}
	}
}
