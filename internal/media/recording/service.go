package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/media/recording/location"
	"ringtalk/internal/network/transport"
)

const (
	sweepInterval = 4 * time.Second
	// A burst stays in memory for cacheDuration after its last use, with its audio once that has been fetched.
	// Above maxCacheBytes the least recently used ones go sooner.
	cacheDuration = 30 * time.Second
	maxCacheBytes = 64 << 20
	// Above maxMemoryBytes, which only bursts in use can reach, further frames are refused.
	maxMemoryBytes = 512 << 20
	// maxBurstCount bounds the bursts in memory that requests can create.
	maxBurstCount = 65536
)

// Short names of the refusals.
const (
	accepted    = wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED
	unavailable = wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE
	notEntitled = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED
	notFound    = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND
	notRecorded = wire.RecordingRefusal_RECORDING_REFUSAL_RECORDING_OFF
	diskFull    = wire.RecordingRefusal_RECORDING_REFUSAL_DISK_FULL
	tooLarge    = wire.RecordingRefusal_RECORDING_REFUSAL_TOO_LARGE
	exceedsHold = wire.RecordingRefusal_RECORDING_REFUSAL_EXCEEDS_HOLD
	storeFailed = wire.RecordingRefusal_RECORDING_REFUSAL_STORE_FAILED
)

// Config describes one server's recording.
type Config struct {
	Volume archive.Volume
}

// Layers are the parts of the server that recording observes and uses.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directory.Service
	Controller *controller.Service
	Forwarder  *forwarder.Service
	Admission  *admission.Service
}

// Stats holds gauges, and counters since the start of the server.
type Stats struct {
	// Fault says why the store takes no writes, or is empty.
	Fault       string
	IsDiskFull  bool
	MemoryBytes int
	// PendingRepairCount is the number of passes over the archive that have not succeeded yet.
	PendingRepairCount int
	// PendingRepairBytes is the audio whose second copy those passes must still confirm or restore.
	PendingRepairBytes int64
	// BurstsStored and StoreFailures count the attempts that this server made for a talker.
	BurstsStored  uint64
	StoreFailures uint64
	// CopiesRestored counts the copies that this server sent because another was lost or is leaving.
	CopiesRestored uint64
	// RecordsChecked counts the records that a pass visited.
	RecordsChecked uint64
	// Calls counts the requests to servers, and Broadcasts the queries that asked every server.
	Calls, Broadcasts uint64
	ChunksSent        uint64
	DownloadsDelayed  uint64
	DiskErrors        uint64
}

// Service is the recording of one server.
type Service struct {
	layers    Layers
	env       machine.Environment
	volume    archive.Volume
	archive   *archive.Archive
	locations *location.Service
	calls     *callTable

	groups map[wire.ID]*group
	// holds has, by group, the bursts whose holds the local replicas show.
	holds        map[wire.ID]*burst
	currentSince map[wire.RangeID]clock.Time
	burstCount   int
	sweepTimer   *clock.Timer
	stats        Stats

	listings       map[listingKey]*listing
	broadcastCount int
	accessTable
	downloadAudit
	storageServerTable
	writer      writer
	repair      repair
	catchUp     catchUp
	lost        lostServers
	awaited     awaitedCopies
	chunkBudget *rate.Limiter
	expiry      expiry
	reports     reportQueue
	buffers     bufferPool
	// isHandingOver says that the calls of HandOverFrames are in progress.
	isHandingOver bool
	// payloads is reused for each live batch.
	payloads [][]byte
}

// group is what the server remembers of one group.
type group struct {
	id       wire.ID
	bursts   map[uint64]*burst
	lastUsed clock.Time
	parentStatus
	groupAccess
}

// New registers the service with layers, whose Host must not have started.
func New(env machine.Environment, layers Layers, config Config) *Service {
	s := &Service{
		layers: layers, env: env, volume: config.Volume, archive: archive.New(config.Volume),
		locations: location.New(env, layers.Overlay, layers.Host), groups: map[wire.ID]*group{},
		currentSince: map[wire.RangeID]clock.Time{}, holds: map[wire.ID]*burst{},
		chunkBudget: rate.NewLimiter(maxChunksPerSecond, maxChunkBurst), listings: map[listingKey]*listing{},
	}
	s.sweepTimer, s.auditTimer = env.Scheduler.NewTimer(s.sweep), env.Scheduler.NewTimer(s.auditDownloads)
	s.enrollments, s.storeStatuses, s.calls = map[uint64]int64{}, map[wire.ID]storeStatus{}, s.newCallTable()
	s.initializeExpiry()
	s.initializeReports()
	s.initializeWriter()
	s.initializeRepair()
	s.initializeLostServers()
	s.initializeAwaitedCopies()
	env.Scheduler.AfterFunc(firstScrubDelay, s.runScrub)
	s.catchUp.timer = env.Scheduler.NewTimer(s.pollCatchUp)
	layers.Host.OnRangeChange(s.handleRangeChange)
	layers.Controller.OnHoldEvent(s.handleHoldEvent)
	layers.Forwarder.SetObserver(s)
	transport.HandleProto(layers.Endpoint, wire.KindUploadFrames, transport.FromHandsets, s.handleUploadFrames)
	transport.HandleProto(layers.Endpoint, wire.KindUploadRequest, transport.FromHandsets, s.handleUploadRequest)
	transport.HandleProto(layers.Endpoint, wire.KindListRequest, transport.FromHandsets, s.handleListRequest)
	transport.HandleProto(layers.Endpoint, wire.KindDownloadRequest, transport.FromHandsets, s.handleDownloadRequest)
	transport.HandleProto(layers.Endpoint, wire.KindReceiptsRequest, transport.FromHandsets, s.handleReceiptsRequest)
	transport.HandleProto(layers.Endpoint, wire.KindBurstNotice, transport.FromServers, s.handleNotice)
	return s
}

// Stats returns the gauges and counters.
func (s *Service) Stats() Stats {
	stats := s.stats
	stats.PendingRepairCount, stats.PendingRepairBytes = s.repair.countPasses(), s.countPendingBytes()
	if s.writer.fault != nil {
		stats.Fault = s.writer.fault.Error()
	}
	return stats
}

func (s *Service) getTime() clock.Time { return s.env.Scheduler.Now() }

func (s *Service) getWallMillis() int64 { return s.layers.Overlay.GetRingTime().UnixMilli() }

func (s *Service) getRangeID(id wire.ID) wire.RangeID { return id.Range(s.layers.Overlay.RangeCount()) }

func (s *Service) listReplicas(id wire.ID) []wire.ID {
	return s.layers.Overlay.LocateRange(s.getRangeID(id)).ListServers()
}

func (s *Service) hasCurrentReplica(id wire.ID) bool {
	local := s.layers.Host.GetRange(s.getRangeID(id))
	return local != nil && local.IsCurrent()
}

func (s *Service) isMemoryExhausted() bool {
	return s.burstCount >= maxBurstCount || s.stats.MemoryBytes > maxMemoryBytes
}

// useGroup returns the state of a group, which it creates if necessary and keeps from the next sweep.
func (s *Service) useGroup(id wire.ID) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{id: id, bursts: map[uint64]*burst{}}
		s.groups[id] = g
	}
	g.lastUsed = s.getTime()
	if !s.sweepTimer.IsArmed() {
		s.sweepTimer.ResetAfter(sweepInterval)
	}
	return g
}

func (s *Service) findBurst(id wire.ID, token uint64) *burst {
	if g := s.groups[id]; g != nil {
		return g.bursts[token]
	}
	return nil
}

// useBurst is like useGroup for a burst. A new one has no description yet.
func (s *Service) useBurst(id wire.ID, token uint64) *burst {
	g := s.useGroup(id)
	b := g.bursts[token]
	if b == nil {
		b = &burst{service: s, group: g, token: token, frames: frameBuffer{pool: &s.buffers}}
		g.bursts[token] = b
		s.burstCount++
	}
	b.lastUsed = g.lastUsed
	return b
}

// sweep drops the soft state that is no longer in use.
func (s *Service) sweep() {
	s.sweepTimer.ResetAfter(sweepInterval)
	var idle []*burst
	var overdue []*burst
	for id, g := range s.groups {
		for _, b := range g.bursts {
			if b.isInUse() && b.isHoldOverdue() {
				overdue = append(overdue, b)
			} else if !b.isInUse() {
				idle = append(idle, b)
			}
		}
		g.dropOutdatedAuthorizations(s.getTime())
		if len(g.bursts) == 0 && !g.isFetchingAccess && s.env.Scheduler.Since(g.lastUsed) > cacheDuration {
			delete(s.groups, id)
		}
	}
	for _, b := range sortByLastUse(overdue) {
		b.endHold(controller.HoldReleased)
	}
	for _, b := range sortByLastUse(idle) {
		isOverLimit := s.stats.MemoryBytes > maxCacheBytes || s.burstCount > maxBurstCount/2
		if isOverLimit || s.env.Scheduler.Since(b.lastUsed) > cacheDuration {
			b.evict()
		}
	}
	maps.DeleteFunc(s.listings, func(_ listingKey, finished *listing) bool { return finished.isOutdated(s.getTime()) })
	clear(s.enrollments)
	clear(s.reports.receiptCounts)
}

func sortByLastUse(bursts []*burst) []*burst {
	slices.SortFunc(bursts, func(a, b *burst) int {
		return cmp.Or(cmp.Compare(a.lastUsed, b.lastUsed),
			a.group.id.Compare(b.group.id), cmp.Compare(a.token, b.token))
	})
	return bursts
}
