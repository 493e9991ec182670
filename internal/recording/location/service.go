package location

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
)

const (
	// An interval extends tokenReserve tokens beyond its latest burst, so that few bursts cost a command.
	tokenReserve = 256
	// Changes are collected for publishDelay. Lookups ask the replicas in any case, so those wait for
	// replicaPublishDelay, or until their range changes.
	publishDelay        = 100 * time.Millisecond
	replicaPublishDelay = 5 * time.Minute
	// checkInterval is how often a store looks for a restored range, and repeats a failed command.
	checkInterval = 2 * time.Second
	// rebuildDuration is how long after a restore or a recovery the stores may take to publish.
	rebuildDuration = 30 * time.Second
)

// Service holds a server's replicas of the index, and publishes what the server stores.
type Service struct {
	env          machine.Environment
	ring         *overlay.Overlay
	host         *replica.Host
	indexes      map[wire.RangeID]*index
	publications map[wire.RangeID]*publication
	checkTimer   *clock.Timer
}

// publication is what this server stores of the groups of one range.
type publication struct {
	rangeID   wire.RangeID
	intervals map[wire.ID]*wire.StoreInterval
	// callRecordedAt has the Unix time in milliseconds of the latest record of each private call in intervals.
	callRecordedAt map[wire.ID]int64
	// pending has the changes that no command has carried yet.
	pending map[wire.ID]*wire.GroupLocation
	// generation is that of the range when intervals was last published whole.
	generation uint64
	isInFlight bool
	timer      *clock.Timer
}

// New registers the index with host, which must not have started.
func New(env machine.Environment, ring *overlay.Overlay, host *replica.Host) *Service {
	s := &Service{
		env: env, ring: ring, host: host,
		indexes: map[wire.RangeID]*index{}, publications: map[wire.RangeID]*publication{},
	}
	s.checkTimer = env.Scheduler.NewTimer(s.checkGenerations)
	host.Register(wire.ModuleLocations, s.createIndex)
	host.OnRangeChange(func(rangeID wire.RangeID) {
		if p := s.publications[rangeID]; p != nil {
			s.schedulePublication(p, publishDelay)
		}
	})
	return s
}

func (s *Service) createIndex(local *replica.Range) replica.StateMachine {
	created := &index{groups: map[wire.ID]*wire.GroupLocation{}}
	created.onClose = func() {
		if s.indexes[local.ID()] == created {
			delete(s.indexes, local.ID())
		}
	}
	s.indexes[local.ID()] = created
	return created
}

func (s *Service) getRangeID(group wire.ID) wire.RangeID { return group.Range(s.ring.RangeCount()) }

// LocateRange returns the servers of the range that has group.
func (s *Service) LocateRange(group wire.ID) overlay.RangeDescriptor {
	return s.ring.LocateRange(s.getRangeID(group))
}

// ListReplicas returns the servers that have a replica of the group's range.
func (s *Service) ListReplicas(group wire.ID) []wire.ID { return s.LocateRange(group).ListServers() }

// GetLocalRange returns this server's replica of the group's range, or nil.
func (s *Service) GetLocalRange(group wire.ID) *replica.Range {
	return s.host.GetRange(s.getRangeID(group))
}

// HasCurrentReplica reports whether this server has a current replica of the group's range.
func (s *Service) HasCurrentReplica(group wire.ID) bool {
	local := s.GetLocalRange(group)
	return local != nil && local.IsCurrent()
}

// GetLocation returns the group's entry in the local replica, or nil. Callers must not modify it.
func (s *Service) GetLocation(group wire.ID) *wire.GroupLocation {
	if local := s.indexes[s.getRangeID(group)]; local != nil {
		return local.groups[group]
	}
	return nil
}

// IsRebuilding reports whether the index of the group's range may lack stores that are running.
func (s *Service) IsRebuilding(group wire.ID) bool {
	recoveredAt := time.Unix(int64(s.LocateRange(group).Generation), 0)
	return s.env.WallClock().Sub(recoveredAt).Abs() < rebuildDuration
}

// AddIntervals publishes what the server found in its store when it opened it.
func (s *Service) AddIntervals(intervals map[wire.ID]*wire.StoreInterval) {
	for _, group := range wire.SortedIDs(intervals) {
		s.AddRecord(group, intervals[group].FirstToken)
		s.AddRecord(group, intervals[group].LastToken)
		s.AddBurst(group, intervals[group].LastBurstToken)
		s.AddAmendment(group, nil)
	}
}

// AddRecord publishes that the server stores a record of group. token is zero unless it concerns one burst.
func (s *Service) AddRecord(group wire.ID, token uint64) {
	p := s.getPublication(s.getRangeID(group))
	if group.IsCall() {
		p.callRecordedAt[group] = s.ring.GetRingTime().UnixMilli()
	}
	// The range may have removed the entry of a call that expired before this burst.
	if p.intervals[group].Contains(token) && (!group.IsCall() || token == 0) {
		return
	}
	interval := cmp.Or(p.intervals[group], &wire.StoreInterval{Server: s.ring.SelfID().Bytes()})
	if token > interval.LastToken {
		interval.Include(token + tokenReserve)
	}
	interval.Include(token)
	p.intervals[group] = interval
	if local := s.host.GetRange(p.rangeID); local != nil && !s.isMoving(local) {
		// The joins of an idle group do not wake its range.
		if p.addPending(group, 0, 0); token != 0 {
			s.schedulePublication(p, replicaPublishDelay)
		}
	} else {
		s.AddAmendment(group, nil) // A listener may have been told that the burst does not exist.
	}
}

// AddBurst adds the token of a stored burst to the group's next publication. AddRecord must precede it.
func (s *Service) AddBurst(group wire.ID, token uint64) {
	// A replica of protocol version 4 would not merge it.
	if interval := s.getPublication(s.getRangeID(group)).intervals[group]; s.ring.ClusterVersion() >= wire.ProtocolVersion5 {
		interval.LastBurstToken = max(interval.LastBurstToken, token)
	}
}

func (s *Service) isMoving(local *replica.Range) bool {
	return !slices.Contains(s.ring.PlaceRange(local.ID()), s.ring.SelfID())
}

// AddAmendment publishes a new version of a burst that had settled. Nil means that any burst may have changed.
// AddRecord must precede it.
func (s *Service) AddAmendment(group wire.ID, info *wire.BurstInfo) {
	p := s.getPublication(s.getRangeID(group))
	version := info.GetToken()<<32 | uint64(info.GetPresentFrameCount())<<1
	if info == nil {
		version = s.env.Random.Uint64() | 1
	} else if info.IsFinal {
		version |= 1
	}
	p.addPending(group, info.GetToken(), version)
	s.schedulePublication(p, publishDelay)
}

func (s *Service) getPublication(rangeID wire.RangeID) *publication {
	p := s.publications[rangeID]
	if p == nil {
		p = &publication{
			rangeID: rangeID, generation: s.ring.LocateRange(rangeID).Generation,
			intervals: map[wire.ID]*wire.StoreInterval{}, pending: map[wire.ID]*wire.GroupLocation{},
			callRecordedAt: map[wire.ID]int64{},
		}
		p.timer, s.publications[rangeID] = s.env.Scheduler.NewTimer(func() { s.publishPending(p) }), p
		s.checkTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(checkInterval))
	}
	return p
}

// addPending adds the group's interval to the next command, with an amendment unless version is zero.
func (p *publication) addPending(group wire.ID, token, version uint64) {
	pending := p.pending[group]
	if pending == nil {
		pending = &wire.GroupLocation{Group: group.Bytes(), Stores: []*wire.StoreInterval{p.intervals[group]}}
		p.pending[group] = pending
	}
	switch {
	case version == 0:
	case pending.AmendedVersion == 0 || pending.AmendedToken == token:
		pending.AmendedToken, pending.AmendedVersion = token, max(version, pending.AmendedVersion)
	default:
		pending.AmendedToken, pending.AmendedVersion = 0, pending.AmendedVersion+version
	}
}

func (s *Service) schedulePublication(p *publication, delay time.Duration) {
	if len(p.pending) > 0 {
		p.timer.ResetIfEarlier(s.env.Scheduler.Now().Add(s.env.AddJitter(delay)))
	}
}

func (s *Service) publishPending(p *publication) {
	if p.isInFlight {
		return
	}
	var changes []*wire.GroupLocation
	for _, group := range wire.SortedIDs(p.pending) {
		changes = append(changes, p.pending[group])
	}
	clear(p.pending)
	p.isInFlight = true
	s.host.Store(p.rangeID, wire.ModuleLocations, encodeLocations(changes), func(_ []byte, err error) {
		if p.isInFlight = false; err == nil {
			s.schedulePublication(p, publishDelay)
			return
		}
		for _, change := range changes {
			p.addPending(wire.ParseID(change.Group), change.AmendedToken, change.AmendedVersion)
		}
		s.schedulePublication(p, checkInterval)
	})
}

// checkGenerations publishes everything again to each range that was restored or recovered.
func (s *Service) checkGenerations() {
	s.checkTimer.ResetAfter(checkInterval)
	for _, rangeID := range slices.Sorted(maps.Keys(s.publications)) {
		p := s.publications[rangeID]
		if generation := s.ring.LocateRange(rangeID).Generation; generation != p.generation {
			p.generation = generation
			for _, group := range wire.SortedIDs(p.intervals) {
				s.AddAmendment(group, nil)
			}
		}
	}
}
