package server

import (
	"path/filepath"
	"time"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/storage"
)

// archiveCloseTimeout bounds the wait for a stalled or full disk at exit.
const archiveCloseTimeout = 3 * time.Second

// openArchive opens the store of the audit archive and starts the goroutine that uses it. It is
// separate from the replicas' store, which is loaded whole at startup.
func (s *server) openArchive() (closeArchive func()) {
	opened, err := storage.OpenPebbleTable(filepath.Join(s.config.DataDirectory, "audit"), s.logger)
	disk := s.tolerateFailure(opened, err, func() error { return audit.CheckTable(opened) })
	jobs, closed := make(chan func(), audit.MaxPendingJobs), make(chan struct{})
	go func() {
		defer close(closed)
		for job := range jobs {
			job()
		}
		_ = disk.Close() // Every write was synchronous.
	}()
	s.archive = audit.Config{Table: disk, Retention: s.config.AuditRetention, Execute: func(work, done func()) {
		jobs <- func() {
			work()
			_ = s.port.Post(done) // It fails only at shutdown.
		}
	}}
	return func() {
		close(jobs)
		select {
		case <-closed:
		case <-time.After(archiveCloseTimeout):
		}
	}
}
