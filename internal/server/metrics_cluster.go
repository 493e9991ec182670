package server

import (
	"ringtalk/internal/network/transport"
	"ringtalk/internal/server/node"
	"ringtalk/internal/server/status"
)

func (s *server) sampleTransport(n *node.Node) []sample {
	stats, pages := n.Endpoint.Stats(), s.links.Stats()
	samples := []sample{
		newSample("sessions", stats.SessionCount, "Open sessions with servers and handsets."),
		newSample("handshakes_total", stats.HandshakesCompleted, "Completed handshakes."),
		newSample("datagrams_sent_total", stats.DatagramsSent+pages.SentCount, "UDP datagrams sent."),
		newSample("datagrams_received_total", stats.DatagramsReceived+pages.ReceivedCount, "UDP datagrams received."),
		newSample("sent_bytes_total", stats.BytesSent, "UDP payload sent."),
		newSample("received_bytes_total", stats.BytesReceived, "UDP payload received."),
		newSample("certificate_expiry_timestamp_seconds", n.Endpoint.Credentials().ExpiresAt.Unix(),
			"Expiry of the overlay certificate."),
	}
	for reason, count := range stats.Drops {
		drops := newSample("drops_total", count, "Discarded datagrams and messages.")
		samples = append(samples, drops.addLabel("reason", transport.DropReason(reason).String()))
	}
	return samples
}

func sampleOverlay(n *node.Node) []sample {
	var memberCount, downCount, failedCount int
	for _, member := range n.Overlay.ListCurrentMembers() {
		memberCount++
		downCount += countIf(!n.Overlay.IsAlive(member.ID))
		failedCount += countIf(member.IsFailed)
	}
	stats := n.Overlay.Stats()
	return []sample{
		newSample("ready", countIf(n.IsReady()), "1 if /readyz succeeds."),
		newSample("members", memberCount, "Servers in the ring."),
		newSample("members_down", downCount, "Servers that this server knows to be down."),
		newSample("members_failed", failedCount, "Servers that have been down for the hold-down period."),
		newSample("mass_failure", countIf(n.Overlay.IsMassFailure()), "1 while so many have that none is replaced."),
		newSample("lateness_seconds", n.Overlay.GetExcessLateness().Seconds(), "What timeouts add for an overload."),
		newSample("pings_sent_total", stats.PingsSent, "Heartbeats, probes and their answers."),
		newSample("gossip_records_sent_total", stats.RecordsSent, "Member records and range descriptors sent."),
		newSample("gossip_digests_sent_total", stats.DigestsSent, "Anti-entropy digests sent."),
		newSample("down_verdicts_total", stats.DownDeclarations, "Times that a peer was declared down."),
		newSample("detours_total", stats.DetoursStarted, "Times that a third server began to carry the datagrams to a peer."),
	}
}

func sampleReplicas(n *node.Node) []sample {
	var withoutMajorityCount, underReplicatedCount int
	for _, local := range n.Host.ListLocalRanges() {
		hasMajority, isUnderReplicated := n.Status.AssessRange(local)
		withoutMajorityCount += countIf(!hasMajority)
		underReplicatedCount += countIf(isUnderReplicated && local.IsLeader())
	}
	stats, losses := n.Host.Stats(), n.Status.DescribeLosses()
	return []sample{
		newSample("replicas", stats.ReplicaCount, "Replicas on this server."),
		newSample("replicas_recovering", stats.RecoveringCount, "Replicas that wait for their peers after a restart."),
		newSample("replicas_without_majority", withoutMajorityCount, "Replicas that reach no leader with a majority."),
		newSample("ranges_led", stats.LeaderCount, "Ranges that this server leads."),
		newSample("ranges_under_replicated", underReplicatedCount, "Led ranges with fewer than three healthy voters."),
		newSample("ranges_in_handoff", stats.HandoffCount, "Ranges that are moving."),
		newSample("ranges_awaiting_restore", len(losses.AwaitingRestore), "Led ranges that await their restore."),
		newSample("recovery_conflicts", len(losses.Conflicts), "Replaced states with changes that their range lacks."),
		newSample("disk_stalled", countIf(stats.IsDiskStalled), "1 if writes do not complete."),
		newSample("proposals_total", stats.Proposals, "Log entries proposed."),
		newSample("elections_total", stats.Elections, "Raft elections."),
		newSample("leadership_transfers_total", stats.LeadershipTransfers, "Planned leadership transfers."),
		newSample("configuration_changes_total", stats.ConfigurationChanges, "Changes of a range's replicas."),
		newSample("snapshots_sent_total", stats.SnapshotsSent, "Snapshots sent to replicas."),
		newSample("disk_syncs_total", stats.DiskSyncs, "Synchronous writes."),
		newSample("disk_errors_total", stats.DiskErrors, "Failed writes."),
	}
}

func sampleStores(n *node.Node) (samples []sample) {
	faults := n.Status.ListStoreFaults()
	for _, name := range status.StoreNames {
		failed := newSample("store_failed", countIf(faults[name] != ""), "1 if the store takes no writes.")
		samples = append(samples, failed.addLabel("store", name))
	}
	return samples
}
