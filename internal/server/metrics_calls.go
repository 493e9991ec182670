package server

import (
	"ringtalk/internal/server/node"
)

func sampleCalls(n *node.Node) []sample {
	directory, floors, media := n.Directory.Stats(), n.Controller.Stats(), n.Forwarder.Stats()
	return []sample{
		newSample("private_calls", directory.Calls, "Unexpired private calls that this server controls."),
		newSample("groups_led", directory.Groups, "Groups that this server controls."),
		newSample("registered_handsets", directory.RegisteredHandsets, "Handsets registered with this server."),
		newSample("directory_outbox_entries", directory.OutboxEntries, "Membership changes not yet applied to handset records."),
		newSample("revocations", directory.Revocations, "Entries of the revocation list."),
		newSample("floor_requests_total", floors.RequestsReceived, "Floor messages received, retransmissions included."),
		newSample("floor_requests_forwarded_total", floors.RequestsForwarded,
			"Floor messages passed to another server."),
		newSample("floor_grants_total", floors.Grants, "Grants."),
		newSample("floor_confirmed_ends_total", floors.ConfirmedEnds, "Bursts whose end every listener confirmed."),
		newSample("lease_renewals_total", floors.Renewals, "Lease renewals."),
		newSample("lease_expiries_total", floors.LeaseExpiries, "Holds that ended because the holder fell silent."),
		newSample("streams", media.StreamCount, "Groups that this server forwards."),
		newSample("subscriptions", media.SubscriberCount, "Subscriptions on this server."),
		newSample("frames_sent_total", media.FramesSent, "First transmissions of a frame to a handset."),
		newSample("joins_admitted_total", media.JoinsAdmitted, "Handsets that became listeners."),
		newSample("joins_refused_total", media.JoinsRefused, "Refused joins."),
		newSample("nacks_received_total", media.NacksReceived, "Requests to repair lost frames."),
		newSample("repairs_sent_total", media.RepairsSent, "Datagrams that repeat frames."),
	}
}

func sampleAlarms(n *node.Node) []sample {
	stats := n.Alarms.Stats()
	return []sample{
		newSample("alarms_open", stats.OpenCount, "Unacknowledged alarms of the whole overlay."),
		newSample("alarms_unresolved", stats.UnresolvedCount, "Acknowledged alarms that need a resolution."),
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
