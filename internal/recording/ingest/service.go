// Package ingest keeps bursts in a server's memory. It collects each one from the live frames, the talker's upload and
// the other servers, decides when it has settled, and passes it to package replication. It also finds and loads stored
// bursts, and tells listeners when one has changed.
package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/access"
	"ringtalk/internal/recording/location"
	"ringtalk/internal/recording/replication"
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
	lost        = wire.RecordingRefusal_RECORDING_REFUSAL_LOST
	notRecorded = wire.RecordingRefusal_RECORDING_REFUSAL_RECORDING_OFF
	tooLarge    = wire.RecordingRefusal_RECORDING_REFUSAL_TOO_LARGE
	exceedsHold = wire.RecordingRefusal_RECORDING_REFUSAL_EXCEEDS_HOLD
)

// Layers are the parts of the server that the service observes and uses.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directoryservice.Service
	Controller *controller.Service
	Forwarder  *forwarder.Service
	Locations  *location.Service
	Store      *replication.Store
	Access     *access.Service
}

// CacheStats holds gauges, and counters since the start of the server.
type CacheStats struct {
	MemoryBytes int
	// BurstsStored and StoreFailures count the attempts that this server made for a talker.
	BurstsStored  uint64
	StoreFailures uint64
}

// Service has the bursts that one server keeps in memory.
type Service struct {
	Layers
	env machine.Environment

	groups map[wire.ID]*group
	// holds has, by group, the bursts whose holds the local replicas show.
	holds        map[wire.ID]*Burst
	currentSince map[wire.RangeID]clock.Time
	burstCount   int
	sweepTimer   *clock.Timer
	stats        CacheStats

	listings          map[ListingKey]*Listing
	buffers           bufferPool
	handleListRequest func(*transport.Session, *wire.ListRequest)
	// isHandingOver says that the calls of HandOverFrames are in progress.
	isHandingOver bool
	// payloads is reused for each live batch.
	payloads [][]byte
}

// New registers the service with layers, whose Host must not have started.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{
		Layers: layers, env: env, groups: map[wire.ID]*group{}, holds: map[wire.ID]*Burst{},
		currentSince: map[wire.RangeID]clock.Time{}, listings: map[ListingKey]*Listing{},
	}
	s.sweepTimer = env.Scheduler.NewTimer(s.sweep)
	layers.Store.SetCache(s)
	layers.Host.OnRangeChange(s.handleRangeChange)
	layers.Controller.OnHoldEvent(s.handleHoldEvent)
	layers.Forwarder.SetObserver(s)
	transport.HandleProto(layers.Endpoint, wire.KindUploadFrames, transport.FromHandsets, s.handleUploadFrames)
	transport.HandleProto(layers.Endpoint, wire.KindUploadRequest, transport.FromHandsets, s.handleUploadRequest)
	transport.HandleProto(layers.Endpoint, wire.KindBurstNotice, transport.FromServers, s.handleNotice)
	return s
}

// Stats returns the gauges and counters.
func (s *Service) Stats() CacheStats { return s.stats }

// group is what the server remembers of one group.
type group struct {
	id       wire.ID
	bursts   map[uint64]*Burst
	lastUsed clock.Time
	parentStatus
}

func (s *Service) getTime() clock.Time { return s.env.Scheduler.Now() }

func (s *Service) getWallMillis() int64 { return s.Overlay.GetRingTime().UnixMilli() }

func (s *Service) isMemoryExhausted() bool {
	return s.burstCount >= maxBurstCount || s.stats.MemoryBytes > maxMemoryBytes
}

// useGroup returns the state of a group, which it creates if necessary and keeps from the next sweep.
func (s *Service) useGroup(id wire.ID) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{id: id, bursts: map[uint64]*Burst{}}
		s.groups[id] = g
	}
	g.lastUsed = s.getTime()
	if !s.sweepTimer.IsArmed() {
		s.sweepTimer.ResetAfter(sweepInterval)
	}
	return g
}

func (s *Service) findBurst(id wire.ID, token uint64) *Burst {
	if g := s.groups[id]; g != nil {
		return g.bursts[token]
	}
	return nil
}

// useBurst is like useGroup for a burst. A new one has no description yet.
func (s *Service) useBurst(id wire.ID, token uint64) *Burst {
	g := s.useGroup(id)
	b := g.bursts[token]
	if b == nil {
		b = &Burst{service: s, group: g, token: token, frames: frameBuffer{pool: &s.buffers}}
		g.bursts[token] = b
		s.burstCount++
	}
	b.lastUsed = g.lastUsed
	return b
}

// sweep drops the soft state that is no longer in use.
func (s *Service) sweep() {
	s.sweepTimer.ResetAfter(sweepInterval)
	var idle []*Burst
	var overdue []*Burst
	for id, g := range s.groups {
		for _, b := range g.bursts {
			if b.isInUse() && b.isHoldOverdue() {
				overdue = append(overdue, b)
			} else if !b.isInUse() {
				idle = append(idle, b)
			}
		}
		if len(g.bursts) == 0 && s.env.Scheduler.Since(g.lastUsed) > cacheDuration {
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
	maps.DeleteFunc(s.listings, func(_ ListingKey, finished *Listing) bool { return finished.isOutdated(s.getTime()) })
}

func sortByLastUse(bursts []*Burst) []*Burst {
	slices.SortFunc(bursts, func(a, b *Burst) int {
		return cmp.Or(cmp.Compare(a.lastUsed, b.lastUsed),
			a.group.id.Compare(b.group.id), cmp.Compare(a.token, b.token))
	})
	return bursts
}
