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

var incidentActions = map[string]string{
	"create": "incident.open", "update": "incident.update", "delete": "incident.close",
}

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
func (t *transaction) recordGroupAudit(group *Group, action string, settings []string, members []*wire.MemberChanges) {
	if len(members) == 0 {
		members = []*wire.MemberChanges{{}}
	}
	for _, changes := range members {
		t.recordAudit(nameGroupAction(group, action), group.Name, slices.Concat(settings, describeMembers(changes))...)
		if t.isUpgraded {
			t.auditRecords[len(t.auditRecords)-1].Members = changes
		}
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

func formatMember(member *wire.MemberRecord) string {
	switch {
	case member.ReceiveOnly:
		return member.Name + receiveOnlySuffix
	case member.MaxPriority != 0:
		return member.Name + formatPrioritySuffix(int(member.MaxPriority))
	}
	return member.Name
}

// encodeForAudit omits the default priority.
func (m Member) encodeForAudit() *wire.MemberRecord {
	record := &wire.MemberRecord{Name: m.Name, ReceiveOnly: m.ReceiveOnly}
	if m.MaxPriority != DefaultMaxPriority {
		record.MaxPriority = uint32(m.MaxPriority)
	}
	return record
}

// memberVerbs names the lists of listMemberFields in an audit record's detail.
var memberVerbs = []string{"added", "modified", "removed"}

func listMemberFields(changes *wire.MemberChanges) []*[]*wire.MemberRecord {
	return []*[]*wire.MemberRecord{&changes.Added, &changes.Modified, &changes.Removed}
}

// splitMemberChanges returns the changed members in parts of one audit record each.
func splitMemberChanges(added, modified, removed []Member) (parts []*wire.MemberChanges) {
	for fieldIndex, members := range [][]Member{added, modified, removed} {
		for index, chunk := range slices.Collect(slices.Chunk(members, maxAuditNames)) {
			if len(parts) == 0 || index > 0 {
				parts = append(parts, &wire.MemberChanges{})
			}
			*listMemberFields(parts[len(parts)-1])[fieldIndex] = convertAll(chunk, Member.encodeForAudit)
		}
	}
	return parts
}

func describeMembers(changes *wire.MemberChanges) (details []string) {
	for index, members := range listMemberFields(changes) {
		if len(*members) > 0 {
			details = append(details, memberVerbs[index]+" "+strings.Join(convertAll(*members, formatMember), ", "))
		}
	}
	return details
}

// migrateAuditDetail inverts describeMembers for a record that was stored before minor version 2. No name
// contains a comma or a semicolon.
func migrateAuditDetail(detail string) *wire.MemberChanges {
	changes := &wire.MemberChanges{}
	for part := range strings.SplitSeq(detail, "; ") {
		verb, list, _ := strings.Cut(part, " ")
		switch texts := strings.Split(list, ", "); verb {
		case "added":
			changes.Added = convertAll(texts, parseMember)
		case "modified":
			changes.Modified = convertAll(texts, parseMember)
		case "removed":
			changes.Removed = convertAll(NewMembers(texts...), MemberSpec.encode)
		}
	}
	return changes
}

// parseMember inverts formatMember.
func parseMember(text string) *wire.MemberRecord {
	for priority := 1; priority < DefaultMaxPriority; priority++ {
		if name, isLimited := strings.CutSuffix(text, formatPrioritySuffix(priority)); isLimited {
			return &wire.MemberRecord{Name: name, MaxPriority: uint32(priority)}
		}
	}
	name, isReceiveOnly := strings.CutSuffix(text, receiveOnlySuffix)
	return &wire.MemberRecord{Name: name, ReceiveOnly: isReceiveOnly}
}
