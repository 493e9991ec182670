package directory

import (
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/wire"
)

const (
	// maxAuditRecords is how many audit records each range keeps. It discards the oldest.
	maxAuditRecords = 4096
	// maxAuditNames is how many members one audit record names for each kind of change.
	maxAuditNames = 20
)

var incidentActions = map[string]string{"create": "incident.open", "update": "incident.update", "delete": "incident.close"}

func (t *transaction) recordAudit(action, target string, details ...string) {
	record := &wire.AuditRecord{
		TimeMs: t.timeMillis, Actor: t.actor, Action: action, Target: target, Detail: strings.Join(details, "; "),
	}
	t.audit = appendBounded(t.audit, record, maxAuditRecords)
}

func nameGroupAction(group *Group, action string) string {
	if group.IsIncident {
		return incidentActions[action]
	}
	return "group." + action
}

func formatMember(member Member) string {
	switch {
	case member.ReceiveOnly:
		return member.Name + " (receive-only)"
	case member.MaxPriority != DefaultMaxPriority:
		return fmt.Sprintf("%s (maximum priority %d)", member.Name, member.MaxPriority)
	}
	return member.Name
}

// summarizeNames sorts names and returns one audit detail that lists them, or none for no names.
func summarizeNames(verb string, names []string) []string {
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	detail := verb + " " + strings.Join(names[:min(len(names), maxAuditNames)], ", ")
	if len(names) > maxAuditNames {
		detail += fmt.Sprintf(" and %d more", len(names)-maxAuditNames)
	}
	return []string{detail}
}
