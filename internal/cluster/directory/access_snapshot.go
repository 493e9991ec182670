package directory

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// CorrectSnapshot applies CorrectGroup to an exported range before its import, on behalf of actor. A
// correction after the import would let a removed member hear a burst that is still in progress.
func (h *AccessHistory) CorrectSnapshot(
	exported []byte, actor string, now time.Time,
) ([]byte, []AccessCorrection, error) {
	snapshot := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(exported, snapshot); err != nil {
		return nil, nil, fmt.Errorf("decode range snapshot: %w", err)
	}
	for _, module := range snapshot.Modules {
		if module.Module != uint32(wire.ModuleDirectory) {
			continue
		}
		restored, err := decodeSnapshot(module.State, int(max(snapshot.RangeCount, 1)))
		if err != nil {
			return nil, nil, err
		}
		t := &transaction{state: restored, timeMillis: now.UnixMilli(), actor: actor, minorVersion: minorVersion}
		// The overlay's retention is unknown here, so no history may be discarded.
		t.defaultRetention = &wire.DefaultRetention{LongestS: int64(maxRetention / time.Second)}
		corrections, err := t.correctGroups(h)
		if isAssignmentChanged := t.correctAssignments(h); len(corrections) > 0 || isAssignmentChanged {
			module.State = restored.encodeSnapshot()
			exported = marshal(snapshot)
		}
		return exported, corrections, err
	}
	return exported, nil, nil
}

func (t *transaction) correctGroups(history *AccessHistory) (corrections []AccessCorrection, err error) {
	for _, group := range listByID(t.groups) {
		if history.groups[group.Name] == nil {
			continue
		}
		corrected, err := history.CorrectGroup(describeGroup(group.encode(true)), func(change GroupChange) error {
			t.advanceVersion()
			if refusal := t.changeGroup(change.encode().GetGroup()); refusal != nil {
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
func (t *transaction) correctAssignments(history *AccessHistory) (isChanged bool) {
	for _, record := range t.handsets {
		for _, assignment := range listMemberships(record) {
			correction := history.planCorrection(GroupInfo{
				Name: assignment.Group, Version: assignment.Version, IsIncident: assignment.IncidentOpenedAtMs != 0,
				Members: []MemberSpec{{Name: record.Name, ReceiveOnly: assignment.ReceiveOnly}},
			})
			if correction.IsClosed || len(correction.Removed) > 0 {
				assignment.RemovedAtMs, isChanged = t.timeMillis, true
			} else if len(correction.Restricted) > 0 {
				assignment.ReceiveOnly, isChanged = true, true
			}
		}
	}
	return isChanged
}
