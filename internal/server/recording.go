package server

import (
	"cmp"
	"path/filepath"

	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/server/node"
)

func (s *server) newRecordingVolume() *archive.DiskVolume {
	return archive.NewDiskVolume(archive.DiskConfig{
		Directory:    cmp.Or(s.config.RecordingDirectory, filepath.Join(s.config.DataDirectory, "recordings")),
		MinFreeBytes: uint64(s.config.RecordingMinFreeMB) << 20, Logger: s.logger,
		Post: func(call func()) { _ = s.port.Post(call) }, // It fails only at shutdown.
	})
}

func sampleRecordings(n *node.Node) []sample {
	stats := n.Recordings.Stats()
	return []sample{
		newSample("recording_disk_full", countIf(stats.IsDiskFull), "1 if this server has no free space for recordings."),
		newSample("recording_memory_bytes", stats.MemoryBytes, "Audio of recent bursts in memory."),
		newSample("recording_repairs_pending", stats.PendingRepairCount, "Passes that must still confirm or restore copies."),
		newSample("recording_repair_pending_bytes", stats.PendingRepairBytes, "Audio that must still be copied."),
		newSample("recording_broadcasts_total", stats.Broadcasts, "Queries that asked every server."),
		newSample("recordings_stored_total", stats.BurstsStored, "Bursts that this server had stored in two sites."),
		newSample("recording_store_failures_total", stats.StoreFailures, "Attempts that found no two servers to store a burst."),
		newSample("recording_copies_restored_total", stats.CopiesRestored,
			"Copies sent because another was lost or is leaving."),
		newSample("recording_chunks_sent_total", stats.ChunksSent, "Datagrams of recordings sent to handsets."),
		newSample("recording_downloads_delayed_total", stats.DownloadsDelayed,
			"Requests postponed in favor of live audio."),
		newSample("recording_disk_errors_total", stats.DiskErrors, "Failed reads and writes of recordings."),
	}
}
