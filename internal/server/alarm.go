package server

import (
	"path/filepath"

	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/server/node"
)

// alarmStoreName is the subdirectory of the data directory that holds the alarms.
const alarmStoreName = "alarms"

func (s *server) openAlarmDisk() storage.Store {
	// A completion that arrives after the loop has stopped is discarded, as in a crash.
	postCompletion := func(call func()) { _ = s.port.Post(call) }
	disk, err := storage.OpenPebble(filepath.Join(s.config.DataDirectory, alarmStoreName), postCompletion, s.logger)
	return s.tolerateFailure(disk, err, func() error { return disk.Load(func(_, _ []byte) error { return nil }) })
}

func sampleAlarms(n *node.Node) []sample {
	stats := n.Alarms.Stats()
	return []sample{
		newSample("alarms_open", stats.OpenCount, "Unacknowledged alarms of the whole overlay."),
		newSample("alarms_unshown", stats.UnshownCount, "Unacknowledged alarms that no console has shown."),
		newSample("alarm_oldest_open_timestamp_seconds", stats.OldestOpenAtMs/1000,
			"Arrival of the oldest unacknowledged alarm, or 0."),
		newSample("alarm_hub", countIf(stats.IsHub), "1 if this server passes alarms between the servers."),
		newSample("alarm_consoles", stats.ConsoleCount, "Consoles that watch the alarms through this server."),
		newSample("alarm_presses_total", stats.PressesAccepted, "Emergency presses that this server accepted."),
		newSample("alarm_acknowledgements_total", stats.Acknowledgements,
			"Acknowledgements that this server accepted."),
		newSample("alarm_reports_deferred_total", stats.ReportsDeferred,
			"Reports beyond a handset's limits, which it repeats."),
		newSample("alarm_updates_sent_total", stats.UpdatesSent,
			"Messages with alarms, and keepalives, to servers and consoles."),
		newSample("alarm_disk_errors_total", stats.DiskErrors, "Failed writes of the alarm store."),
	}
}
