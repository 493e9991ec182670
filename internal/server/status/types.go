package status

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/server/quality"
)

// Cluster is the ring as one server sees it after asking all others.
type Cluster struct {
	OverlayID string `json:"overlay_id"`
	// Time is the wall clock of the server named by ReportedBy.
	Time       time.Time `json:"time"`
	ReportedBy string    `json:"reported_by"`
	RangeCount int       `json:"range_count"`
	Sites      []string  `json:"sites"`
	// PartialView says why other servers may know a different answer. The API sets it, like its header.
	PartialView string `json:"partial_view,omitempty"`
	// ClusterVersion is the protocol version that all servers have.
	ClusterVersion wire.ProtocolVersion `json:"cluster_version,omitempty"`
	// Servers is ordered by Node-ID, and omits the servers that have left.
	Servers []Server `json:"servers"`
	// LeftServers names the servers that have been drained or removed.
	LeftServers []string `json:"left_servers,omitempty"`
	// RemovedServers maps each revoked server that is no member to the earliest valid issue date of its certificates.
	RemovedServers map[string]time.Time `json:"removed_servers,omitempty"`
	// Handoffs lists the ranges that are moving, or are not where the ring places them.
	Handoffs []Range `json:"handoffs"`
	// UnderReplicated lists the ranges that have a majority but fewer than three healthy voters.
	UnderReplicated []Range `json:"under_replicated"`
	// WithoutMajority lists the ranges that have no leader supported by a majority.
	WithoutMajority []Range `json:"without_majority"`
	// RecoveryCommand ends the wait of those ranges, if the servers that they await are stopped and will not return.
	RecoveryCommand string `json:"recovery_command,omitempty"`
	// GroupsWithoutMajority names the groups of those ranges, as far as a replica is reachable.
	GroupsWithoutMajority []string `json:"groups_without_majority"`
	// UnlistedRangeCount counts the ranges of WithoutMajority whose groups no replica has reported. Unless it is
	// zero, more groups than those of GroupsWithoutMajority may be affected.
	UnlistedRangeCount int `json:"unlisted_range_count"`
	// FallbackGroups is ordered by site. Their ranges are in none of the other lists.
	FallbackGroups []FallbackGroup `json:"fallback_groups"`
	Losses
	// Quality is ordered by site, and omits the sites without reports.
	Quality []quality.Site `json:"quality"`
}

// Server describes one server. The fields after IsReachable are set only if it is true.
type Server struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// ID is the Node-ID in hexadecimal.
	ID      string `json:"id"`
	Address string `json:"address"`
	URL     string `json:"url"`
	// State is active, stopping, draining or left.
	State string `json:"state"`
	// IsFailed means that the hold-down period has passed and the server's replicas are replaced.
	IsFailed    bool `json:"is_failed"`
	IsReachable bool `json:"is_reachable"`

	IsReady       bool `json:"is_ready"`
	IsDiskStalled bool `json:"is_disk_stalled"`
	// StoreFaults maps each of StoreNames that takes no writes to the reason.
	StoreFaults map[string]string `json:"store_faults,omitempty"`
	// Version names the release. The previous release omits it.
	Version string `json:"version,omitempty"`
	// ProtocolVersion is the highest version that the server supports.
	ProtocolVersion wire.ProtocolVersion `json:"protocol_version,omitempty"`
	// IsDrained means that a drain has finished and shutdown is safe.
	IsDrained    bool `json:"is_drained"`
	ReplicaCount int  `json:"replica_count"`
	LeaderCount  int  `json:"leader_count"`
	// DrainVersion is the precondition for starting or cancelling a drain. The previous release omits it.
	DrainVersion uint64 `json:"drain_version,omitempty"`
	// PendingRecordingBytes is the audio here whose second copy is not confirmed, in a drain or after a loss.
	PendingRecordingBytes int64 `json:"pending_recording_bytes"`
	// PendingAlarmCount counts the alarms that a draining server must still have stored by an active one.
	PendingAlarmCount int `json:"pending_alarm_count,omitempty"`
	// Waits says, for people, what the recording store and a drain are waiting for.
	Waits []string `json:"waits,omitempty"`
	// HandoffRanges lists the ranges that this server leads and is moving now.
	HandoffRanges        []wire.RangeID `json:"handoff_ranges,omitempty"`
	SessionCount         int            `json:"session_count"`
	SubscriptionCount    int            `json:"subscription_count"`
	DatagramsSent        uint64         `json:"datagrams_sent"`
	DatagramsReceived    uint64         `json:"datagrams_received"`
	DatagramsPerSecond   int            `json:"datagrams_per_second"`
	FramesSent           uint64         `json:"frames_sent"`
	CertificateIssuedAt  time.Time      `json:"certificate_issued_at,omitzero"`
	CertificateExpiresAt time.Time      `json:"certificate_expires_at,omitzero"`
	// KeyShare is absent unless the server's disk has a share of the CA key.
	KeyShare *KeyShare `json:"key_share,omitempty"`
}

// KeyShare describes a server's share of the CA key.
type KeyShare struct {
	// Epoch is that of the stored share, which moves to LatestEpoch once the server has obtained the key.
	Epoch       uint64 `json:"epoch"`
	LatestEpoch uint64 `json:"latest_epoch"`
	// IsOnlyShare means that every member of the overlay is in the site of this share, or that this server is the only one.
	IsOnlyShare bool `json:"is_only_share,omitempty"`
}

// Range describes one range by the names of its servers.
type Range struct {
	ID       wire.RangeID `json:"id"`
	Leader   string       `json:"leader"`
	Term     uint64       `json:"term"`
	Voters   []string     `json:"voters"`
	Learners []string     `json:"learners,omitempty"`
	// Unhealthy lists the voters that are unreachable, have a stalled disk, or are behind a working leader.
	Unhealthy []string `json:"unhealthy,omitempty"`
	// Suspended lists the failed servers that vote again once they have caught up.
	Suspended []string `json:"suspended,omitempty"`
	// Wait is set only in Cluster.WithoutMajority.
	Wait *Wait `json:"wait,omitempty"`
	// From lists the voters that the ring no longer selects, and To their replacements.
	From []string `json:"from,omitempty"`
	To   []string `json:"to,omitempty"`
}

// Group describes a group, its floor and its distribution tree.
type Group struct {
	directory.GroupInfo
	Range Range `json:"range"`
	// Controller is the leader of Range.
	Controller string `json:"controller"`
	// HasMajority is false if the controller did not answer. Only Name, Range, Controller
	// and Tree are then set.
	HasMajority bool   `json:"has_majority"`
	Epoch       uint64 `json:"epoch"`
	// Token is that of the latest grant.
	Token uint64 `json:"token"`
	// Holder is nil while the floor is idle.
	Holder *FloorRequest  `json:"holder"`
	Queue  []FloorRequest `json:"queue"`
	// Emergencies names the handsets whose emergency no dispatcher has acknowledged.
	Emergencies []string `json:"emergencies"`
	presence.Report
	// Connected names the members whose presence is not offline.
	Connected []string   `json:"connected"`
	Tree      []TreeNode `json:"tree"`
}

// FloorRequest is the request that holds the floor, or one that waits for it.
type FloorRequest struct {
	Handset  string `json:"handset"`
	Priority int    `json:"priority"`
}

// TreeNode is one server that forwards a group's frames.
type TreeNode struct {
	Server string `json:"server"`
	Site   string `json:"site"`
	// Role is controller, follower or fanout.
	Role        string `json:"role"`
	IsReachable bool   `json:"is_reachable"`
	forwarder.GroupDescription
}

// IsInService reports whether the server has answered, and has not left.
func (s Server) IsInService() bool {
	return s.IsReachable && s.State != overlay.StateLeft.String()
}

// AddWait appends description to Waits, unless it is empty.
func (s *Server) AddWait(description string) {
	if description != "" {
		s.Waits = append(s.Waits, description)
	}
}
