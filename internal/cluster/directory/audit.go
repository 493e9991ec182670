package directory

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
)

// AuditEntry is one event of the audit log.
type AuditEntry = audit.Entry

// RecordAudit adds an event outside the directory to the audit log. It returns at once and needs no
// majority. A zero entry.Time means now. Entries that are equal in every field are stored once, so
// several servers may record one event if they give it the same Time.
func (s *Service) RecordAudit(entry AuditEntry) {
	if entry.Time.IsZero() {
		entry.Time = s.env.WallClock()
	}
	s.publishAudit([]*wire.AuditRecord{entry.Encode()})
}

// OnAudit adds an observer of the records that this server must store. It may see a record repeatedly.
func (s *Service) OnAudit(observer func(*wire.AuditRecord)) {
	s.auditObservers = append(s.auditObservers, observer)
}

func (s *Service) publishAudit(records []*wire.AuditRecord) {
	for _, record := range records {
		for _, observer := range s.auditObservers {
			observer(record)
		}
	}
}
