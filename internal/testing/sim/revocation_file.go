package sim

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/cluster/storage"
)

// watchRevocations loads and saves the revocation list as the server process does. The file shares the faults of Disk,
// and a crash loses its latest changes.
func (s *Server) watchRevocations(scheduler *clock.Scheduler) {
	const retryDelay = time.Second
	service, file, key := s.Node.Directory, s.Disk.GetVolume("revocations"), []byte("list")
	if stored := requireValue(file.Get(key)); stored != nil {
		requireSuccess(service.RestoreRevocations(stored))
	}
	var saveTimer *clock.Timer
	saveTimer = scheduler.NewTimer(func() {
		if file.Fault() != nil {
			saveTimer.ResetAfter(retryDelay)
			return
		}
		batch := storage.Batch{Sync: true}
		batch.Put(key, service.ExportRevocations())
		requireSuccess(file.Commit(&batch))
	})
	service.OnRevocationChange(func() { saveTimer.ResetIfEarlier(scheduler.Now().Add(revocation.SaveDelay)) })
}
