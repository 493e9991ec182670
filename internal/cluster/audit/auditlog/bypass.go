package auditlog

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/method"
)

const (
	importMethod method.Name[[]audit.Entry, struct{}] = "audit_import"

	bypassInterval = time.Second
	// maxWriteDuration is the age at which a record is stored, unless the store reports a fault.
	maxWriteDuration = 4 * time.Second
	// Beyond maxBypassCount, records wait only in the archive's own queue.
	maxBypassCount   = 1 << 16
	bypassBatchCount = 256
)

// bypass sends this server's records straight to the archivists while its own store has a fault.
type bypass struct {
	service  *Service
	getFault func() error
	// recent holds the records that may not be stored yet, oldest first.
	recent    []recentRecord
	timer     *clock.Timer
	isSending bool
}

type recentRecord struct {
	record     *wire.AuditRecord
	appendedAt clock.Time
}

func newBypass(s *Service, getFault func() error) *bypass {
	b := &bypass{service: s, getFault: getFault}
	b.timer = s.env.Scheduler.NewTimer(b.checkStore)
	for _, record := range s.Archive.ListBuffered() {
		b.trackRecord(record)
	}
	registerArchiveMethod(s, importMethod, func(entries []audit.Entry, done func(struct{}, error)) {
		s.Archive.Import(entries, func(err error) { done(struct{}{}, err) })
	})
	return b
}

// registerArchiveMethod registers a method that is refused at once while the audit store has a fault.
func registerArchiveMethod[Argument, Result any](
	s *Service, m method.Name[Argument, Result], handle func(Argument, func(Result, error)),
) {
	m.RegisterAsync(s.Methods, func(argument Argument, done func(Result, error)) {
		if fault := s.bypass.getFault(); fault != nil {
			var none Result
			done(none, fault)
			return
		}
		handle(argument, done)
	})
}

func (b *bypass) appendRecord(record *wire.AuditRecord) {
	b.service.Archive.Append(record)
	b.trackRecord(record)
}

func (b *bypass) trackRecord(record *wire.AuditRecord) {
	if now := b.service.env.Scheduler.Now(); len(b.recent) < maxBypassCount {
		b.recent = append(b.recent, recentRecord{record, now})
		b.timer.ResetIfEarlier(now.Add(copyDelay))
	}
}

func (b *bypass) checkStore() {
	if len(b.recent) == 0 {
		return
	}
	b.timer.ResetAfter(bypassInterval)
	switch {
	case b.isSending:
	case b.getFault() != nil:
		b.sendBatch()
	default:
		b.recent = slices.DeleteFunc(b.recent, func(recent recentRecord) bool {
			return b.service.Archive.IsFlushed() || b.service.env.Scheduler.Since(recent.appendedAt) > maxWriteDuration
		})
	}
}

func (b *bypass) sendBatch() {
	var entries []audit.Entry
	for _, recent := range b.recent[:min(len(b.recent), bypassBatchCount)] {
		entries = append(entries, audit.Describe(recent.record))
	}
	b.isSending = true
	importMethod.CallAll(b.service.Methods, b.service.listArchivists(), entries, func(stored map[wire.ID]struct{}) {
		if b.isSending = false; len(stored) > 0 {
			b.recent = slices.Delete(b.recent, 0, len(entries))
			b.timer.ResetAfter(0)
		}
	})
}
