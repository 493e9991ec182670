package restore

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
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
	// Ranges lists all ranges of the restore.
	Ranges []wire.RangeID
	// ClusterVersion is that of the target, whose replicas must all understand the corrected snapshot.
	ClusterVersion wire.ProtocolVersion
}

// decodeExported returns the directory's state in an exported range, and a function that encodes the range again.
// The state is nil if the range has none.
func decodeExported(exported []byte) (restored *state.State, encode func() []byte, err error) {
	snapshot := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(exported, snapshot); err != nil {
		return nil, nil, fmt.Errorf("decode range snapshot: %w", err)
	}
	for _, module := range snapshot.Modules {
		if module.Module == uint32(wire.ModuleDirectory) {
			restored, err = state.DecodeSnapshot(module.State, int(max(snapshot.RangeCount, 1)))
			if err == nil && snapshot.FormatVersion == replica.ExtendedExportVersion && !restored.RequiresVersion3 {
				return nil, nil, errRewrittenExport
			}
			return restored, func() []byte {
				module.State = restored.EncodeSnapshot()
				return wire.MustMarshal(snapshot)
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
	// RestoreState may be nil.
	RestoreState *wire.RestoreState
	// LacksImportPlan means that a command from before protocol version 4 has corrected it, without the later fields.
	LacksImportPlan bool
	// Revocations is empty except in state.RevocationRange.
	Revocations map[wire.ID]*wire.Revocation
}

// InspectSnapshot describes an exported range.
func InspectSnapshot(exported []byte) (SnapshotInfo, error) {
	restored, _, err := decodeExported(exported)
	if restored == nil {
		return SnapshotInfo{}, err
	}
	return SnapshotInfo{
		Version: restored.GetCompleteVersion(), NeedsCorrection: !restored.IsImport, RestoreState: restored.RestoreState,
		LacksImportPlan: restored.IsImport && restored.Rollback.GetImportPlan() == nil, Revocations: restored.Revocations,
	}, nil
}

// CorrectSnapshot applies CorrectGroup to an exported range before its import. A correction after the import would
// let a removed member hear a burst that is still in progress.
func (h *AccessHistory) CorrectSnapshot(exported []byte, options Import) ([]byte, []AccessCorrection, error) {
	restored, encode, err := decodeExported(exported)
	if restored == nil {
		return exported, nil, err
	}
	t := &state.Transaction{
		State:        restored,
		TimeMillis:   options.Time.UnixMilli(),
		Actor:        state.RestoreActor,
		MinorVersion: state.AccessMinorVersion,
	}
	// The overlay's retention is unknown here, so no history may be discarded.
	t.DefaultRetention = &wire.DefaultRetention{LongestS: int64(directory.MaxRetention / time.Second)}
	completeVersion := restored.GetCompleteVersion()
	restored.IsImport = true
	restored.Rollback = &wire.Rollback{Version: completeVersion, HasLostGroups: restored.Rollback.GetHasLostGroups()}
	if options.IsHistoryComplete {
		restored.Rollback.Version = max(completeVersion, uint64(max(options.Time.Add(-historyOverlap).UnixMicro(), 0)))
	}
	if len(options.Ranges) > 0 {
		restored.Rollback.ImportPlan = &wire.ImportPlan{
			Ranges: encodeRangeIDs(options.Ranges), StartedAtMs: t.TimeMillis, IsHistoryComplete: options.IsHistoryComplete,
		}
	}
	h.deleteFormerHolders(restored, completeVersion)
	corrections, err := correctGroups(t, h, completeVersion, options.ClusterVersion)
	correctAssignments(t, h)
	return encode(), corrections, err
}

// deleteFormerHolders deletes each handset whose name has been given to another since. The import would otherwise
// revoke that one, in order to keep it out of the groups from which h removes the name anyway.
func (h *AccessHistory) deleteFormerHolders(restored *state.State, completeVersion uint64) {
	for name, deletedVersion := range h.handsets.deletedVersions {
		record := restored.Handsets[wire.HandsetID(name)]
		isReused := h.handsets.creations[name].GetVersion() > deletedVersion
		if record.GetIsDefined() && isReused && deletedVersion > max(completeVersion, record.DeletionVersion) {
			restored.RepeatDeletion(record, deletedVersion)
		}
	}
}

func encodeRangeIDs(rangeIDs []wire.RangeID) []uint32 {
	return sliceutil.ConvertAll(rangeIDs, func(rangeID wire.RangeID) uint32 { return uint32(rangeID) })
}

func correctGroups(t *state.Transaction,
	history *AccessHistory, completeVersion uint64, clusterVersion wire.ProtocolVersion,
) (corrections []AccessCorrection, err error) {
	for _, group := range state.ListByID(t.Groups) {
		if !history.mayCorrect(group) {
			continue
		}
		corrected, err := history.CorrectGroup(group.DescribeAt(completeVersion), func(change directory.GroupChange) error {
			t.AdvanceVersion()
			if refusal := t.ApplyCorrection(encodeCorrection(change, clusterVersion).GetGroup()); refusal != nil {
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
	t.Audit = append(t.Audit, t.AuditRecords...)
	return corrections, nil
}

// correctAssignments corrects the handsets' copies of their memberships. The group's range may have
// delivered its correction already, to the state that this one replaces.
func correctAssignments(t *state.Transaction, history *AccessHistory) {
	for _, record := range t.Handsets {
		for _, assignment := range directory.ListMemberships(record) {
			correction := history.planCorrection(directory.GroupInfo{
				Name: assignment.Group, Version: assignment.Version, IsIncident: assignment.IncidentOpenedAtMs != 0,
				CreatedAt: time.UnixMilli(assignment.IncidentOpenedAtMs),
				Members: []directory.MemberSpec{{
					Name: record.Name, ReceiveOnly: assignment.ReceiveOnly, MaxPriority: int(assignment.MaxPriority),
				}},
			})
			if correction.IsClosed || len(correction.Removed) > 0 {
				assignment.RemovedAtMs = t.TimeMillis
			} else if len(correction.Restricted) > 0 {
				limit := correction.Restricted[0]
				assignment.ReceiveOnly, assignment.MaxPriority = limit.ReceiveOnly, uint32(limit.MaxPriority)
			}
		}
	}
}
