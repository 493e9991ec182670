package server

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/server/node"
	"ringtalk/internal/server/operations"
)

const maxConcurrentScrapes = 8

// sample is one value of a metric. A name that ends in _total is a counter, any other a gauge.
type sample struct {
	name, help string
	value      float64
	labels     prometheus.Labels
}

func newSample[Number int | int64 | uint64 | float64](name string, value Number, help string) sample {
	return sample{name: "ringtalk_" + name, help: help, value: float64(value)}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *server) buildMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(), nodeCollector{s})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true,
	})
}

// nodeCollector reads the layers' plain counters at each scrape, so the frame path uses no atomics.
type nodeCollector struct{ server *server }

// Describe sends nothing, which makes this an unchecked collector: the event loop is not yet running.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	samples := c.server.sampleGateway()
	var qualityTotals map[string]quality.Counters
	// After the loop has stopped, the node's metrics are absent.
	_ = c.server.port.Call(func() {
		for _, read := range []func(*node.Node) []sample{
			sampleTransport, sampleOverlay, sampleReplicas,
			sampleCalls, sampleRecordings, sampleAlarms, sampleAdmission,
			sampleStores,
		} {
			samples = append(samples, read(c.server.node)...)
		}
		samples = append(samples, sampleLoop(c.server.loop)...)
		qualityTotals = c.server.node.Operations.GetQualityTotals()
	})
	for site, totals := range qualityTotals {
		collectQuality(metrics, site, totals)
	}
	if certificate := c.server.keys.tlsCertificate.Load(); certificate != nil {
		samples = append(samples, newSample("tls_certificate_expiry_timestamp_seconds",
			certificate.Leaf.NotAfter.Unix(), "Expiry of the HTTPS certificate."))
	}
	for _, sample := range samples {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(sample.name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(sample.name, sample.help, nil, sample.labels),
			valueType, sample.value)
	}
}

func sampleTransport(n *node.Node) []sample {
	stats := n.Endpoint.Stats()
	samples := []sample{
		newSample("sessions", stats.SessionCount, "Open sessions with servers and handsets."),
		newSample("handshakes_total", stats.HandshakesCompleted, "Completed handshakes."),
		newSample("datagrams_sent_total", stats.DatagramsSent, "UDP datagrams sent."),
		newSample("datagrams_received_total", stats.DatagramsReceived, "UDP datagrams received."),
		newSample("sent_bytes_total", stats.BytesSent, "UDP payload sent."),
		newSample("received_bytes_total", stats.BytesReceived, "UDP payload received."),
		newSample("certificate_expiry_timestamp_seconds", n.Endpoint.Credentials().ExpiresAt.Unix(),
			"Expiry of the overlay certificate."),
	}
	for reason, count := range stats.Drops {
		drops := newSample("drops_total", count, "Discarded datagrams and messages.")
		drops.labels = prometheus.Labels{"reason": transport.DropReason(reason).String()}
		samples = append(samples, drops)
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
		newSample("pings_sent_total", stats.PingsSent, "Heartbeats, probes and their answers."),
		newSample("gossip_records_sent_total", stats.RecordsSent, "Member records and range descriptors sent."),
		newSample("gossip_digests_sent_total", stats.DigestsSent, "Anti-entropy digests sent."),
		newSample("down_verdicts_total", stats.DownDeclarations, "Times that a peer was declared down."),
	}
}

func sampleReplicas(n *node.Node) []sample {
	var withoutMajorityCount, underReplicatedCount int
	for _, local := range n.Host.ListLocalRanges() {
		hasMajority, isUnderReplicated := n.Operations.AssessRange(local)
		withoutMajorityCount += countIf(!hasMajority)
		underReplicatedCount += countIf(isUnderReplicated && local.IsLeader())
	}
	stats := n.Host.Stats()
	return []sample{
		newSample("replicas", stats.ReplicaCount, "Replicas on this server."),
		newSample("replicas_recovering", stats.RecoveringCount, "Replicas that wait for their peers after a restart."),
		newSample("replicas_without_majority", withoutMajorityCount, "Replicas that reach no leader with a majority."),
		newSample("ranges_led", stats.LeaderCount, "Ranges that this server leads."),
		newSample("ranges_under_replicated", underReplicatedCount, "Led ranges with fewer than three healthy voters."),
		newSample("ranges_in_handoff", stats.HandoffCount, "Ranges that are moving."),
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
	faults := n.Operations.ListStoreFaults()
	for _, name := range operations.StoreNames {
		failed := newSample("store_failed", countIf(faults[name] != ""), "1 if the store takes no writes.")
		failed.labels = prometheus.Labels{"store": name}
		samples = append(samples, failed)
	}
	return samples
}

func sampleCalls(n *node.Node) []sample {
	directory, floors, media := n.Directory.Stats(), n.Controller.Stats(), n.Forwarder.Stats()
	return []sample{
		newSample("groups_led", directory.Groups, "Groups that this server controls."),
		newSample("registered_handsets", directory.RegisteredHandsets, "Handsets registered with this server."),
		newSample("directory_outbox_entries", directory.OutboxEntries, "Membership changes not yet applied to handset records."),
		newSample("revocations", directory.Revocations, "Entries of the revocation list."),
		newSample("floor_requests_total", floors.RequestsReceived, "Floor messages received, retransmissions included."),
		newSample("floor_requests_forwarded_total", floors.RequestsForwarded,
			"Floor messages passed to another server."),
		newSample("floor_grants_total", floors.Grants, "Grants."),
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
