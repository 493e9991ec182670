package directory

import (
	"fmt"
	"strings"

	"ringtalk/internal/base/wire"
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

// nameSummary counts names and keeps the first maxAuditNames of them.
type nameSummary struct {
	names []string
	count int
}

func (s *nameSummary) add(name string) {
	if s.count++; s.count <= maxAuditNames {
		s.names = append(s.names, name)
	}
}

// describe returns one audit detail, or none if there are no names.
func (s *nameSummary) describe(verb string) []string {
	if s.count == 0 {
		return nil
	}
	detail := verb + " " + strings.Join(s.names, ", ")
	if s.count > maxAuditNames {
		detail += fmt.Sprintf(" and %d more", s.count-maxAuditNames)
	}
	return []string{detail}
}
