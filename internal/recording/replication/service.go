// Package replication keeps each burst and report on two servers in different sites until its retention ends. It
// commits to the local archive, selects the servers of new copies, replaces lost ones, and sends a query to the servers
// that may have a group's records.
package replication

import (
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/location"
)

// Short names of the refusals.
const (
	accepted    = wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED
	unavailable = wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE
	notFound    = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND
	diskFull    = wire.RecordingRefusal_RECORDING_REFUSAL_DISK_FULL
	storeFailed = wire.RecordingRefusal_RECORDING_REFUSAL_STORE_FAILED
)

// Layers are the parts of the server that the store observes and uses.
type Layers struct {
	Endpoint  *transport.Endpoint
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Locations *location.Service
}

// Cache has the bursts in a server's memory, which may be newer than the stored ones.
type Cache interface {
	// ServeCall answers the calls that concern more than the archive.
	ServeCall(caller wire.ID, request *wire.ArchiveCall, reply ReplyFunc)
	// ListUnstoredBursts returns ArchiveResult.UnstoredBursts.
	ListUnstoredBursts(search *wire.ArchiveCall_Search) []*wire.BurstInfo
	// ExtendExpiry applies a raised retention to one burst.
	ExtendExpiry(group wire.ID, token uint64, expiresAtMillis int64)
	// EvictSettled drops the settled bursts of group, or of all groups if that is zero.
	EvictSettled(group wire.ID)
}

// StoreStats holds gauges, and counters since the start of the server.
type StoreStats struct {
	// Fault says why the store takes no writes, or is empty.
	Fault      string
	IsDiskFull bool
	// PendingRepairCount is the number of passes over the archive that have not succeeded yet.
	PendingRepairCount int
	// PendingRepairBytes is the audio whose second copy those passes must still confirm or restore.
	PendingRepairBytes int64
	// CopiesRestored counts the copies that this server sent because another was lost or is leaving.
	CopiesRestored uint64
	// RecordsChecked counts the records that a pass visited.
	RecordsChecked uint64
	// Calls counts the requests to servers, and Broadcasts the queries that asked every server.
	Calls, Broadcasts uint64
	DiskErrors        uint64
}

// Store is one server's archive, with its duties toward the other copies.
type Store struct {
	Layers
	env     machine.Environment
	volume  archive.Volume
	archive *archive.Archive
	cache   Cache
	calls   *callTable
	stats   StoreStats

	broadcastCount int
	storageServerTable
	writer  writer
	repair  repair
	catchUp catchUp
	lost    lostServers
	awaited awaitedCopies
	expiry  expiry
	outages outageHistory
}

// NewStore starts to open volume. SetCache must follow before the first message or timer.
func NewStore(env machine.Environment, layers Layers, volume archive.Volume) *Store {
	s := &Store{Layers: layers, env: env, volume: volume, archive: archive.New(volume)}
	s.storeStatuses, s.calls = map[wire.ID]storeStatus{}, s.newCallTable()
	s.initializeExpiry()
	s.initializeWriter()
	s.initializeRepair()
	s.initializeLostServers()
	s.initializeAwaitedCopies()
	s.initializeOutages()
	env.Scheduler.AfterFunc(firstScrubDelay, s.runScrub)
	s.catchUp.timer = env.Scheduler.NewTimer(s.pollCatchUp)
	return s
}

// SetCache connects the store to the bursts in memory.
func (s *Store) SetCache(cache Cache) { s.cache = cache }

// Stats returns the gauges and counters.
func (s *Store) Stats() StoreStats {
	stats := s.stats
	stats.PendingRepairCount, stats.PendingRepairBytes = s.repair.countPasses(), s.countPendingBytes()
	if s.writer.fault != nil {
		stats.Fault = s.writer.fault.Error()
	}
	return stats
}

func (s *Store) getTime() clock.Time { return s.env.Scheduler.Now() }

func (s *Store) getWallMillis() int64 { return s.Overlay.GetRingTime().UnixMilli() }
