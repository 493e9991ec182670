package server

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/server/datadirectory"
)

const (
	// alarmStoreName is the subdirectory of the data directory that holds the alarms.
	alarmStoreName = "alarms"
	// auditOverflowName is the subdirectory for the audit records that wait for the audit store.
	auditOverflowName = "audit-overflow"
	// archiveCloseTimeout bounds the wait for a stalled or full disk at exit.
	archiveCloseTimeout = 3 * time.Second
)

func (s *server) openDisk() (*storage.PebbleDisk, error) {
	markerDirectory := cmp.Or(s.config.MarkerDirectory, s.config.RuntimeDirectory, s.config.DataDirectory)
	for _, directory := range []string{s.config.DataDirectory, markerDirectory} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	// A completion that arrives after the loop has stopped is discarded, as in a crash.
	postCompletion := func(call func()) { _ = s.port.Post(call) }
	disk, err := storage.OpenPebble(datadirectory.GetStorePath(s.config.DataDirectory), postCompletion, s.logger)
	if err != nil {
		return nil, err
	}
	if err := s.prepareMarkers(disk); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// prepareMarkers gives each store its own marker, since an operator may restore any one directory.
func (s *server) prepareMarkers(disk *storage.PebbleDisk) (err error) {
	if err = disk.AttachMarker(s.getMarker()); err != nil || s.getMarker().Path == "" {
		return err
	}
	if s.auditMarker, err = disk.PrepareDependentMarker(".audit"); err != nil {
		return err
	}
	if s.confirmationsMarker, err = disk.PrepareDependentMarker(".confirmations"); err != nil {
		return err
	}
	storedMembers, _ := datadirectory.LoadMembers(s.config.DataDirectory) // loadOverlayConfig reports the error.
	if err = s.discardOutdatedConfirmations(storedMembers); err != nil {
		return err
	}
	s.recordingMarker, err = disk.PrepareDependentMarker(".recordings")
	return err
}

// discardOutdatedConfirmations deletes the failed store's confirmations unless storedMembers shows that the previous run had
// protocol version 3. An earlier release opens the recording store without removing them.
func (s *server) discardOutdatedConfirmations(storedMembers []datadirectory.Member) error {
	wasUpgraded := slices.ContainsFunc(storedMembers, func(member datadirectory.Member) bool {
		record := overlay.Member{BootID: member.BootID}
		return member.Name == s.keys.credentials.Name && record.ProtocolVersion() >= wire.ProtocolVersion3
	})
	if wasUpgraded {
		return nil
	}
	return s.confirmationsMarker.Remove()
}

func (s *server) openAlarmDisk() storage.Store {
	return s.openOptionalDisk(alarmStoreName, func(disk storage.Disk) error {
		return disk.Load(func(_, _ []byte) error { return nil })
	})
}

// openOptionalDisk opens the store in the subdirectory name, with tolerateFailure.
func (s *server) openOptionalDisk(name string, check func(storage.Disk) error) storage.Store {
	// A completion that arrives after the loop has stopped is discarded, as in a crash.
	postCompletion := func(call func()) { _ = s.port.Post(call) }
	disk, err := storage.OpenPebble(filepath.Join(s.config.DataDirectory, name), postCompletion, s.logger)
	return s.tolerateFailure(disk, err, func() error { return check(disk) })
}

// openArchive opens the store of the audit archive and starts the goroutine that uses it. It is
// separate from the replicas' store, which is loaded whole at startup.
func (s *server) openArchive() (closeArchive func()) {
	opened, err := storage.OpenPebbleTable(filepath.Join(s.config.DataDirectory, "audit"), s.logger)
	disk := s.tolerateFailure(opened, err, func() error {
		return errors.Join(opened.AttachMarker(s.auditMarker), audit.CheckTable(opened))
	})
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
	overflow := s.openOptionalDisk(auditOverflowName, func(disk storage.Disk) error {
		_, err := audit.LoadOverflow(disk)
		return err
	})
	s.archive.Overflow = overflow
	return func() {
		close(jobs)
		timeout := time.After(archiveCloseTimeout)
		_ = overflow.Close() // Every write was synchronous.
		select {
		case <-closed:
		case <-timeout:
		}
	}
}

// watchAuditGap makes the audit log say so if a restart loses entries that neither of its stores has taken.
func (s *server) watchAuditGap() *stateFile {
	log := s.node.Audit.Archive
	file := s.openStateFile("audit_gap", log.RestoreGapMark, log.ExportGapMark)
	log.OnGapMarkChange(func() { file.scheduleSave(0) })
	return file
}

func (s *server) newRecordingVolume() *archive.DiskVolume {
	return archive.NewDiskVolume(archive.DiskConfig{
		Directory:    cmp.Or(s.config.RecordingDirectory, filepath.Join(s.config.DataDirectory, "recordings")),
		MinFreeBytes: uint64(s.config.RecordingMinFreeMB) << 20, Logger: s.logger,
		Marker: s.recordingMarker, Confirmations: s.confirmationsMarker,
		Post: func(call func()) { _ = s.port.Post(call) }, // It fails only at shutdown.
	})
}

// tolerateFailure lets the server start without a store whose content other servers also have. It
// replaces a store that did not open, or on which check fails.
func (s *server) tolerateFailure(opened *storage.PebbleDisk, err error, check func() error) storage.Store {
	if err == nil {
		if err = opened.ReadAtStartup(check); err != nil {
			err = errors.Join(err, opened.Close())
		}
	}
	if err != nil {
		s.logger.Error("a store does not open; repair it or move it away, and restart the server", "error", err)
		return storage.FailedStore{Err: err}
	}
	return opened
}
