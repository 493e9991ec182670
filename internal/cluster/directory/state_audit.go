package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// A range keeps only its latest audit records, so that a replica that crashed before it archived
// them can do so after its restart. Those of the last command are kept whatever their size.
const (
	auditTailAge   = 5 * time.Minute
	auditTailBytes = 64 << 10
	// maxAuditNames is how many members one record names. A larger change has several records.
	maxAuditNames = 1000
)

var incidentActions = map[string]string{"create": "incident.open", "update": "incident.update", "delete": "incident.close"}

func (t *transaction) recordAudit(action, target string, details ...string) {
	record := &wire.AuditRecord{
		TimeMs: t.timeMillis, Actor: t.actor, Action: action, Target: target, Detail: strings.Join(details, "; "),
	}
	// A record of minor version 0 must equal its copy in a snapshot that the earlier release wrote.
	if t.minorVersion > 0 {
		record.Sequence = t.version
	}
	t.auditRecords = append(t.auditRecords, record)
}

// recordGroupAudit adds one record for each part of members. The first also has the settings.
func (t *transaction) recordGroupAudit(group *Group, action string, settings []string, members [][]string) {
	if len(members) == 0 {
		members = [][]string{nil}
	}
	for _, details := range members {
		t.recordAudit(nameGroupAction(group, action), group.Name, slices.Concat(settings, details)...)
		settings = nil
	}
}

// updateAuditTail adds the command's records to the state, and discards older ones.
func (t *transaction) updateAuditTail() {
	if len(t.auditRecords) == 0 {
		return
	}
	start, byteCount := len(t.audit), 0
	for ; start > 0 && t.timeMillis-t.audit[start-1].TimeMs < auditTailAge.Milliseconds(); start-- {
		if byteCount += proto.Size(t.audit[start-1]); byteCount > auditTailBytes {
			break
		}
	}
	t.audit = slices.Concat(t.audit[start:], t.auditRecords)
}

func nameGroupAction(group *Group, action string) string {
	if group.IsIncident {
		return incidentActions[action]
	}
	return "group." + action
}

const receiveOnlySuffix = " (receive-only)"

func formatPrioritySuffix(priority int) string {
	return fmt.Sprintf(" (maximum priority %d)", priority)
}

func formatMember(member Member) string {
	switch {
	case member.ReceiveOnly:
		return member.Name + receiveOnlySuffix
	case member.MaxPriority != DefaultMaxPriority:
		return member.Name + formatPrioritySuffix(int(member.MaxPriority))
	}
	return member.Name
}

// describeMembers returns the audit details of the changed members, in parts of one record each.
func describeMembers(added, modified, removed []string) (parts [][]string) {
	describe := func(verb string, names []string) {
		for index, chunk := range slices.Collect(slices.Chunk(names, maxAuditNames)) {
			if len(parts) == 0 || index > 0 {
				parts = append(parts, nil)
			}
			parts[len(parts)-1] = append(parts[len(parts)-1], verb+" "+strings.Join(chunk, ", "))
		}
	}
	describe("added", added)
	describe("modified", modified)
	describe("removed", removed)
	return parts
}
