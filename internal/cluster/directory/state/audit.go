package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// A range keeps only its latest audit records, so that a replica that crashed before it archived
// them can do so after its restart. Those of the last command are kept whatever their size.
const (
	auditTailAge   = 5 * time.Minute
	auditTailBytes = 64 << 10
	// maxAuditNames is how many members one record names. A larger change has several records.
	maxAuditNames = 1000
)

// IncidentActions maps the audit actions of a group to those of an incident.
var IncidentActions = map[string]string{
	"create": "incident.open", "update": "incident.update", "delete": "incident.close",
}

// RecordAudit adds an audit record of the command's actor and time.
func (t *Transaction) RecordAudit(action, target string, details ...string) {
	record := &wire.AuditRecord{
		TimeMs: t.TimeMillis, Actor: t.Actor, Action: action, Target: target, Detail: strings.Join(details, "; "),
	}
	// A record of minor version 0 must equal its copy in a snapshot that the earlier release wrote.
	if t.MinorVersion > 0 {
		record.Sequence = t.Version
	}
	t.AuditRecords = append(t.AuditRecords, record)
}

// recordGroupAudit adds one record for each part of members. The first also has the settings.
func (t *Transaction) recordGroupAudit(group *Group, action string, settings []string, members []*wire.MemberChanges) {
	if len(members) == 0 {
		members = []*wire.MemberChanges{{}}
	}
	for _, changes := range members {
		t.RecordAudit(nameGroupAction(group, action), group.Name, slices.Concat(settings, describeMembers(changes))...)
		if t.isUpgraded {
			t.AuditRecords[len(t.AuditRecords)-1].Members = changes
		}
		settings = nil
	}
}

// updateAuditTail adds the command's records to the state, and discards older ones.
func (t *Transaction) updateAuditTail() {
	if len(t.AuditRecords) == 0 {
		return
	}
	start, byteCount := len(t.Audit), 0
	for ; start > 0 && t.TimeMillis-t.Audit[start-1].TimeMs < auditTailAge.Milliseconds(); start-- {
		if byteCount += proto.Size(t.Audit[start-1]); byteCount > auditTailBytes {
			break
		}
	}
	t.Audit = slices.Concat(t.Audit[start:], t.AuditRecords)
}

func nameGroupAction(group *Group, action string) string {
	if group.IsIncident {
		return IncidentActions[action]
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
	if m.MaxPriority != directory.DefaultMaxPriority {
		record.MaxPriority = uint32(m.MaxPriority)
	}
	return record
}

// memberVerbs names the lists of ListMemberFields in an audit record's detail.
var memberVerbs = []string{"added", "modified", "removed"}

// ListMemberFields returns the addresses of the added, the modified and the removed members.
func ListMemberFields(changes *wire.MemberChanges) []*[]*wire.MemberRecord {
	return []*[]*wire.MemberRecord{&changes.Added, &changes.Modified, &changes.Removed}
}

// splitMemberChanges returns the changed members in parts of one audit record each.
func splitMemberChanges(added, modified, removed []Member) (parts []*wire.MemberChanges) {
	for fieldIndex, members := range [][]Member{added, modified, removed} {
		for index, chunk := range slices.Collect(slices.Chunk(members, maxAuditNames)) {
			if len(parts) == 0 || index > 0 {
				parts = append(parts, &wire.MemberChanges{})
			}
			*ListMemberFields(parts[len(parts)-1])[fieldIndex] = sliceutil.ConvertAll(chunk, Member.encodeForAudit)
		}
	}
	return parts
}

func describeMembers(changes *wire.MemberChanges) (details []string) {
	for index, members := range ListMemberFields(changes) {
		if len(*members) > 0 {
			details = append(details, memberVerbs[index]+" "+strings.Join(sliceutil.ConvertAll(*members, formatMember), ", "))
		}
	}
	return details
}

// MigrateAuditDetail inverts describeMembers for a record that was stored before minor version 2. No name
// contains a comma or a semicolon.
func MigrateAuditDetail(detail string) *wire.MemberChanges {
	changes := &wire.MemberChanges{}
	for part := range strings.SplitSeq(detail, "; ") {
		verb, list, _ := strings.Cut(part, " ")
		switch texts := strings.Split(list, ", "); verb {
		case "added":
			changes.Added = sliceutil.ConvertAll(texts, parseMember)
		case "modified":
			changes.Modified = sliceutil.ConvertAll(texts, parseMember)
		case "removed":
			changes.Removed = sliceutil.ConvertAll(directory.NewMembers(texts...), directory.MemberSpec.Encode)
		}
	}
	return changes
}

// parseMember inverts formatMember.
func parseMember(text string) *wire.MemberRecord {
	for priority := 1; priority < directory.DefaultMaxPriority; priority++ {
		if name, isLimited := strings.CutSuffix(text, formatPrioritySuffix(priority)); isLimited {
			return &wire.MemberRecord{Name: name, MaxPriority: uint32(priority)}
		}
	}
	name, isReceiveOnly := strings.CutSuffix(text, receiveOnlySuffix)
	return &wire.MemberRecord{Name: name, ReceiveOnly: isReceiveOnly}
}
