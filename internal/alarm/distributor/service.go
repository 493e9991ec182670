// Package distributor is a server's part of the alarms: it accepts and stores them, copies them to
// every other server, and pushes them to consoles. It uses no range, so it needs no majority. The
// package is deterministic and not safe for concurrent use.
package distributor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/cluster/storage"
	"ringtalk/internal/network/transport"
)

// Stats holds a server's gauges, and its counters since the start.
type Stats struct {
	OpenCount int
	// UnshownCount counts the open alarms that no console has shown.
	UnshownCount int
	// OldestOpenAtMs is the Unix time at which the oldest open alarm arrived, or zero.
	OldestOpenAtMs int64
	// UnresolvedCount counts the acknowledged alarms that need a resolution.
	UnresolvedCount int
	ConsoleCount    int
	IsHub           bool
	// PressesAccepted and Acknowledgements count those that reached this server first.
	PressesAccepted  uint64
	Acknowledgements uint64
	// ReportsDeferred counts the reports beyond a handset's limits, which the handset repeats.
	ReportsDeferred uint64
	UpdatesSent     uint64
	DiskErrors      uint64
}

// Service holds one server's copy of all alarms.
type Service struct {
	env       machine.Environment
	endpoint  *transport.Endpoint
	ring      *overlay.Overlay
	directory *directoryservice.Service
	// getExpiryTime returns the time by which resolved alarms expire.
	getExpiryTime func() time.Time
	// runID tells peers that this server has restarted, and may have lost records.
	runID        uint64
	startedAt    clock.Time
	lastUpdateID uint64
	stats        Stats
	// bucketsFullAt says when each handset that has recently changed an alarm has its whole changeBurst again.
	bucketsFullAt map[string]clock.Time

	table      table
	store      *store
	mesh       *mesh
	consoles   *consoleTable
	handover   handover
	puller     *historyPuller
	storeCalls *rpc.Table[*wire.AlarmUpdate, *wire.AlarmReceipt]
}

// New loads the alarms from disk, which belongs to the Service alone, and registers the handlers.
func New(
	env machine.Environment, endpoint *transport.Endpoint,
	ring *overlay.Overlay, groups *directoryservice.Service, disk storage.Disk,
) (*Service, error) {
	env.WallClock = ring.GetRingTime
	s := &Service{
		env: env, endpoint: endpoint, ring: ring, directory: groups, runID: env.Random.Uint64() | 1, table: newTable(),
		startedAt:     env.Scheduler.Now(),
		getExpiryTime: ring.GetExpiryTime,
		bucketsFullAt: map[string]clock.Time{},
	}
	s.store, s.mesh, s.consoles = newStore(s, disk), newMesh(s), newConsoleTable(s)
	s.table.expiryTimer = env.Scheduler.NewTimer(s.sweepRecords)
	if err := s.store.loadRecords(); err != nil {
		return nil, err
	}
	s.initializeStoreCalls()
	s.initializeHandover()
	groups.OnRevocationChange(s.applyRevocations)
	transport.HandleProto(endpoint, wire.KindAlarmReport, transport.FromHandsets, s.handleReport)
	endpoint.Handle(wire.KindAlarmQuery, transport.FromHandsets, s.handleQuery)
	transport.HandleProto(endpoint, wire.KindAlarmCheck, transport.FromHandsets, s.handleCheck)
	transport.HandleProto(endpoint, wire.KindAlarmReceipt, transport.FromAnyone, s.handleReceipt)
	return s, nil
}

// Stats returns the gauges and counters.
func (s *Service) Stats() Stats {
	stats := s.stats
	stats.OpenCount, stats.ConsoleCount, stats.IsHub = len(s.table.open), s.consoles.countWatchers(), s.mesh.isHub
	stats.UnresolvedCount = len(s.table.entries) + len(s.table.tombstones) - stats.OpenCount
	for index := range s.table.history.buckets {
		stats.UnresolvedCount -= len(s.table.history.buckets[index].hashes)
	}
	for _, open := range s.table.open {
		press := open.record.Press
		if open.record.ShownSequence < press.Sequence {
			stats.UnshownCount++
		}
		if stats.OldestOpenAtMs == 0 || press.ReceivedAtMs < stats.OldestOpenAtMs {
			stats.OldestOpenAtMs = press.ReceivedAtMs
		}
	}
	return stats
}

// StoreFault returns why this server cannot store alarms, or nil.
func (s *Service) StoreFault() error { return s.store.disk.Fault() }

// GetStoredSequence returns the latest press of an alarm that is on this server's disk, or zero.
func (s *Service) GetStoredSequence(key alarm.Key) uint64 {
	if known := s.table.entries[key]; known != nil {
		return known.stored.GetPress().GetSequence()
	}
	return 0
}

// ListAlarms returns the open alarms, and optionally the retained acknowledged ones, oldest first.
func (s *Service) ListAlarms(includesAcknowledged bool) []alarm.Info {
	entries := s.table.open
	if includesAcknowledged {
		entries = s.table.entries
	}
	alarms := make([]alarm.Info, 0, len(entries))
	for _, listed := range entries {
		alarms = append(alarms, alarm.Describe(listed.record))
	}
	slices.SortFunc(alarms, alarm.CompareByAge)
	return alarms
}

// mergeRecord adds update to the table, and passes any change to the disk, the peers and the
// alarm's handset. source is the server that sent update, or zero. It returns the entry, which is
// nil if update is so old that only its tombstone is retained.
func (s *Service) mergeRecord(update *wire.AlarmRecord, source wire.ID) *entry {
	known := s.table.entries[alarm.GetKey(update)]
	isRestored := false
	if known == nil && (update.IsTombstone && alarm.IsResolved(update) || s.isExpired(update)) {
		s.mergeTombstone(update)
		return nil
	} else if known == nil {
		known = s.restoreTombstone(update)
		isRestored = known != nil
	}
	merged, isChanged := alarm.Merge(known.getRecord(), update)
	if voided := s.listVoidActions(merged); voided != nil {
		merged, isChanged = alarm.Merge(merged, voided)
		source = wire.ID{}
	}
	if !isChanged && !isRestored {
		return known
	}
	if source.IsZero() {
		s.auditChange(known.getRecord(), merged)
	}
	changed := s.putRecord(merged, s.env.Scheduler.Now())
	changed.source = wire.ID{}
	if proto.Equal(merged, update) {
		changed.source = source
	}
	if !proto.Equal(changed.stored, merged) {
		isAwaited := source.IsZero() || s.mesh.isHub && s.listConfirmable(merged) != nil
		s.store.scheduleWrite(alarm.GetKey(merged), isAwaited)
	}
	if source.IsZero() {
		s.addToHandover(alarm.GetKey(merged))
	}
	s.mesh.notifyChange(changed)
	s.consoles.notifyChange()
	s.sendStatus(changed)
	return changed
}

func (s *Service) handleReceipt(session *transport.Session, receipt *wire.AlarmReceipt) {
	if session.Peer().IsServer() {
		s.mesh.handleReceipt(session.Peer().ID, receipt)
	} else {
		s.consoles.handleReceipt(session, receipt)
	}
}

func (s *Service) getWallMillis() int64 { return s.env.WallClock().UnixMilli() }
