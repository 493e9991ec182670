package directoryservice

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// CommitAudit adds an event outside the directory to the audit log, and calls done once it is on disk. It needs no
// majority. A zero entry.Time means now. Entries that are equal in every field are stored once, so
// several servers may record one event if they give it the same Time.
func (s *Service) CommitAudit(entry directory.AuditEntry, done func(error)) {
	if entry.Time.IsZero() {
		entry.Time = s.Env.WallClock()
	}
	record := entry.Encode()
	s.publishAudit([]*wire.AuditRecord{record})
	if s.writeAudit == nil {
		done(nil)
		return
	}
	s.writeAudit(record, done)
}

// RecordAudit is CommitAudit for an event that must not wait for the audit log.
func (s *Service) RecordAudit(entry directory.AuditEntry) { s.CommitAudit(entry, func(error) {}) }

// SetAuditWriter installs the function with which CommitAudit stores a record.
func (s *Service) SetAuditWriter(write func(*wire.AuditRecord, func(error))) { s.writeAudit = write }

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
