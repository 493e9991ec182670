package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/recording"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/simnet"
)

// threadSwitchesPerWrite counts the threads that wait for a core before a write completes: the store's writer, its
// log's flusher before and after the fsync, and the writer again.
const threadSwitchesPerWrite = 4

// Server is a simulated server.
type Server struct {
	*simnet.Host
	ID wire.ID
	// Node is the machine of the latest start.
	Node *node.Node
	Disk *storage.MemoryDisk
	// Recordings has the faults of Disk.
	Recordings *archive.MemoryVolume
	// IsRemoved is set when a drain has completed and the server has stopped.
	IsRemoved bool
	// If AuditDisk is nil, every start loses the audit archive, which the other servers' copies must make up for.
	AuditDisk *storage.MemoryDisk
	// ProtocolVersion is announced from the next start on. Zero means the latest.
	ProtocolVersion wire.ProtocolVersion
	// InitialState is announced at each start. The server process takes it from its stored membership table.
	InitialState overlay.State
	// HasDurableMarker applies from the next start on. It keeps the lineages across ActionPowerLoss.
	HasDurableMarker bool
	// ExtraDiskLatency is added to each write to Disk.
	ExtraDiskLatency time.Duration

	cluster        *Cluster
	credentials    *identity.Credentials
	knownMembers   []overlay.Member
	sessionList    []byte
	linkLimit      []byte
	diskCopy       *storage.MemoryDisk
	recordingsCopy *archive.MemoryVolume
	// hasRebooted is set once the disk has lost its lineage.
	hasRebooted bool
	isDraining  bool
	faultCount  int
}

func (c *Cluster) createServer(site int) *Server {
	name := fmt.Sprintf("server-%d", len(c.Servers))
	if count := c.config.ServersPerHost; count > 0 {
		name = overlay.FormatServerName(fmt.Sprintf("server-%d", len(c.Servers)/count), len(c.Servers)%count)
	}
	server := &Server{
		Host:        c.createHost(name, site, c.config.ServerLink),
		ID:          wire.ServerID(name),
		Disk:        storage.NewMemoryDisk(),
		cluster:     c,
		credentials: c.issueCredentials(identity.Request{Name: name, Kind: identity.KindServer}),
		diskCopy:    storage.NewMemoryDisk(),

		ProtocolVersion: c.config.ProtocolVersion,
		Recordings:      archive.NewMemoryVolume(),
		recordingsCopy:  archive.NewMemoryVolume(),

		HasDurableMarker: len(c.Servers) < c.config.DurableMarkerCount,
	}
	server.SetCapacity(c.config.ServerPacketsPerSecond)
	if len(c.CPUs) > 0 {
		server.ShareCPU(c.CPUs[site])
	}
	server.PacketLimit.PacketsPerSecond = c.config.ServerLinkPacketsPerSecond
	c.Servers = append(c.Servers, server)
	return server
}

// IsReady reports whether the server runs and has recovered its replicas, even if it drains.
func (s *Server) IsReady() bool {
	return s.IsRunning() && s.Node.Overlay.IsJoined() && s.Node.Host.IsReady()
}

// IsHealthy reports whether the server runs without a fault other than a drain.
func (s *Server) IsHealthy() bool { return s.IsRunning() && s.faultCount == 0 }

// SaveDiskCopy replaces the copy that ActionRollback restores, which is at first the initial disk.
func (s *Server) SaveDiskCopy() { s.diskCopy, s.recordingsCopy = s.Disk.Clone(), s.Recordings.Clone() }

// SetStoredMembers replaces the membership table with which a stopped server starts, as an old disk does.
func (s *Server) SetStoredMembers(members []overlay.Member) { s.knownMembers = members }

// isPermanent reports whether the server has not been asked to leave.
func (s *Server) isPermanent() bool { return !s.isDraining }

func (s *Server) startNode() {
	cluster, environment := s.cluster, s.Boot()
	drawLatency := func(random *rand.Rand) time.Duration {
		return sampleDuration(random, cluster.config.DiskLatency/2, cluster.config.DiskLatency*3/2) +
			threadSwitchesPerWrite*s.GetRunQueueDelay()
	}
	// With a generator of its own, the number of accesses to recordings does not change the network's losses.
	recordingRandom := rand.New(rand.NewPCG(cluster.config.Seed, uint64(slices.Index(cluster.Servers, s))))
	s.Disk.Attach(environment.Scheduler, func() time.Duration { return drawLatency(s.Random()) + s.ExtraDiskLatency })
	s.Recordings.Attach(environment.Scheduler, func() time.Duration { return drawLatency(recordingRandom) })
	config := overlay.Config{
		Name: s.Name(), Site: s.Site(), Address: s.Address(), State: s.InitialState,
		RangeCount: cluster.config.RangeCount, Members: s.knownMembers, HoldDown: cluster.config.HoldDown,
		HasDurableMarker: s.HasDurableMarker,
	}
	if len(s.knownMembers) <= 1 {
		config.Bootstrap = cluster.sampleBootstrapAddresses(s)
	}
	archive := audit.Config{Table: cmp.Or(s.AuditDisk, storage.NewMemoryDisk())}
	s.Node = requireValue(node.New(environment, node.Config{
		ProtocolVersion: s.ProtocolVersion,
		Credentials:     s.credentials, Disk: s.Disk, Overlay: config, Audit: archive,
		AlarmDisk: s.Disk.GetVolume("alarms"), Recording: recording.Config{Volume: s.Recordings},
	}))
	s.Node.Host.OnRangeChange(func(rangeID wire.RangeID) {
		if cluster.OnRangeChange != nil {
			cluster.OnRangeChange(s, rangeID)
		}
	})
	if s.sessionList != nil {
		requireSuccess(s.Node.Endpoint.ReportLostSessions(s.sessionList))
	}
	s.watchRevocations(environment.Scheduler)
	if s.linkLimit != nil {
		requireSuccess(s.Node.Admission.RestoreLinkLimit(s.linkLimit))
	}
	s.Attach(s.Node)
}

// stopNode keeps the membership table for the next start, as the server process does.
func (s *Server) stopNode() {
	s.requireNoRaftError()
	s.knownMembers = s.Node.Overlay.ListMembersToStore()
	s.sessionList = s.Node.Endpoint.ExportHandsetSessions()
	s.linkLimit = s.Node.Admission.ExportLinkLimit()
	s.Crash()
}

// requireNoRaftError reports a panic in Raft, which a server survives by restarting the replica.
func (s *Server) requireNoRaftError() {
	if restartCount := s.Node.Host.Stats().ReplicaRestarts; restartCount > 0 {
		panic(fmt.Sprintf("%s restarted %d replicas after an error in Raft", s.Name(), restartCount))
	}
}

// sampleBootstrapAddresses returns the addresses of a few permanent servers other than excluded.
func (c *Cluster) sampleBootstrapAddresses(excluded *Server) []netip.AddrPort {
	const addressCount = 6
	var addresses []netip.AddrPort
	offset := c.Random().IntN(len(c.Servers))
	for index := 0; index < len(c.Servers) && len(addresses) < addressCount; index++ {
		if server := c.Servers[(offset+index)%len(c.Servers)]; server != excluded && server.isPermanent() {
			addresses = append(addresses, server.Address())
		}
	}
	return addresses
}
