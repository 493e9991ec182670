package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

const (
	// DefaultRetention is how long an entry is kept.
	DefaultRetention = 365 * 24 * time.Hour
	// MaxPendingJobs bounds the calls of Config.Execute that have not finished.
	MaxPendingJobs = 256
	// maxJobsBeforeTransfer keeps the transfers of a thousand servers from crowding out this server's own records
	// and its readers. A refused transfer is repeated.
	maxJobsBeforeTransfer = MaxPendingJobs / 4

	// flushDelay lets records share an fsync.
	flushDelay      = 50 * time.Millisecond
	flushRetryDelay = time.Second
	// maxUnwrittenBytes bounds the records that wait for a stalled or full disk.
	maxUnwrittenBytes = 256 << 20
	expiryInterval    = time.Hour
)

var errBusy = errors.New("the audit archive has too many pending requests")

// Config connects an Archive to its disk.
type Config struct {
	Table storage.Table
	// Overflow, unless nil, keeps the records that wait for Table across a restart. It belongs to the Archive alone.
	Overflow storage.Disk
	// Execute runs work, which blocks, after all earlier work, and then done on the event loop.
	// If it is nil, both run on the event loop, which suits only a table in memory.
	Execute func(work, done func())
	// Retention is DefaultRetention if it is zero.
	Retention time.Duration
	// GetExpiryTime returns the time by which entries expire. It is the wall clock if it is nil.
	GetExpiryTime func() time.Time
}

// Completeness says whether a read can count on an archive.
type Completeness struct {
	// IsPartial means that the archive may lack records whose writers count on it, as on an empty disk or in a new lineage.
	IsPartial bool `json:"is_partial,omitempty"`
	// IsUnproven means that a new lineage is the only cause of IsPartial.
	IsUnproven bool `json:"is_unproven,omitempty"`
}

// WasWhole reports whether the archive lacks records only if its disk is an old copy.
func (c Completeness) WasWhole() bool { return !c.IsPartial || c.IsUnproven }

// Archive stores the records of one server. Its methods and callbacks run on the event loop.
type Archive struct {
	env    machine.Environment
	config Config
	// table is used only by the work passed to config.Execute.
	table           *table
	pendingJobCount int
	lastArrival     uint64
	completeness    Completeness
	notifyArrival   func()

	overflow *overflow
	gapMark  gapMark
	buffered []*wire.AuditRecord
	// unwrittenBytes covers the buffered records and those that are being written.
	unwrittenBytes int
	droppedCount   int
	flushTimer     *clock.Timer

	// imports holds the unfinished calls of Import. Unless it is empty, one job stores a prefix of it.
	imports []pendingImport
}

type pendingImport struct {
	records []*wire.AuditRecord
	done    func(error)
}

// Open returns the archive in config.Table. notifyArrival runs after it has stored new records.
func Open(env machine.Environment, config Config, notifyArrival func()) (*Archive, error) {
	opened, err := openTable(config.Table)
	if err != nil {
		return nil, fmt.Errorf("open the audit archive: %w", err)
	}
	overflow, unwritten, err := openOverflow(env, config.Overflow)
	if err != nil {
		return nil, fmt.Errorf("open the audit archive: %w", err)
	}
	if config.GetExpiryTime == nil {
		config.GetExpiryTime = env.WallClock
	}
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	if config.Execute == nil {
		config.Execute = func(work, done func()) { env.Scheduler.AfterFunc(0, func() { work(); done() }) }
	}
	a := &Archive{
		env: env, config: config, table: opened, lastArrival: opened.lastArrival, notifyArrival: notifyArrival,
		completeness: opened.getCompleteness(), overflow: overflow,
	}
	overflow.onWritten = func(hasChanges bool) { a.gapMark.noteWrite(env.Scheduler.Now(), hasChanges && !a.IsFlushed()) }
	a.flushTimer = env.Scheduler.NewTimer(a.flushRecords)
	env.Scheduler.AfterFunc(time.Minute, a.deleteExpired)
	for _, record := range unwritten {
		a.bufferRecord(record)
	}
	return a, nil
}

// ListBuffered returns the records whose write has not started. After Open, they are those of Config.Overflow.
func (a *Archive) ListBuffered() []*wire.AuditRecord { return a.buffered }

// LastArrival returns the arrival number of the newest stored record, or zero.
func (a *Archive) LastArrival() uint64 { return a.lastArrival }

// Completeness returns the state after the latest finished job.
func (a *Archive) Completeness() Completeness { return a.completeness }

// IsPartial returns Completeness.IsPartial.
func (a *Archive) IsPartial() bool { return a.completeness.IsPartial }

// SetPartial stores the value of IsPartial, which does not change if the write fails.
func (a *Archive) SetPartial(isPartial bool, done func(error)) {
	runJob(a, func() (struct{}, error) { return struct{}{}, a.table.setPartial(isPartial) },
		func(_ struct{}, err error) { done(err) })
}

// IsFlushed reports whether every appended record is stored.
func (a *Archive) IsFlushed() bool { return a.unwrittenBytes == 0 }

// Append stores record soon. If the disk takes no writes for long, entries mark and count the dropped records.
func (a *Archive) Append(record *wire.AuditRecord) {
	if a.unwrittenBytes >= maxUnwrittenBytes {
		if a.droppedCount++; a.droppedCount > 1 {
			return
		}
		record = a.newGapRecord("a server began to drop its copy of new entries, because its disk took no writes")
	}
	a.overflow.addRecord(record)
	a.gapMark.noteUnstored(a.env.Scheduler.Now())
	a.bufferRecord(record)
}

func (a *Archive) newGapRecord(detail string) *wire.AuditRecord {
	return Entry{Time: a.env.WallClock(), Action: "audit.gap", Detail: detail}.Encode()
}

func (a *Archive) bufferRecord(record *wire.AuditRecord) {
	a.buffered, a.unwrittenBytes = append(a.buffered, record), a.unwrittenBytes+measureRecord(record)
	a.flushTimer.ResetIfEarlier(a.env.Scheduler.Now().Add(flushDelay))
}

func measureRecord(record *wire.AuditRecord) int { return proto.Size(record) + entryOverhead }

func (a *Archive) flushRecords() {
	records := a.buffered
	if a.buffered = nil; len(records) == 0 {
		return
	}
	a.storeRecords(records, func(err error) {
		if err != nil {
			a.env.Logger.Warn("cannot write the audit archive", "record_count", len(records), "error", err)
			a.buffered = append(records, a.buffered...)
			a.flushTimer.ResetAfter(flushRetryDelay)
			return
		}
		for _, record := range records {
			a.unwrittenBytes -= measureRecord(record)
			a.overflow.removeRecord(record)
		}
		a.gapMark.noteWrite(a.env.Scheduler.Now(), !a.IsFlushed())
		if count := a.droppedCount; count > 0 {
			a.droppedCount = 0
			a.Append(a.newGapRecord(fmt.Sprintf("a server dropped its copy of %d entries while its disk took no writes", count)))
		}
	})
}

func (a *Archive) storeRecords(records []*wire.AuditRecord, done func(error)) {
	now, retained := a.env.WallClock(), selectRecordsSince(records, a.ComputeCutoff())
	runJob(a, func() (struct{}, error) { return struct{}{}, a.table.storeRecords(&storage.Batch{}, retained, now) },
		func(_ struct{}, err error) { done(err) })
}

// Import stores entries that an archive returned, and then calls done. The calls that arrive during one
// commit share the next, so that their duration does not grow with their number on a slow disk.
func (a *Archive) Import(entries []Entry, done func(error)) {
	if len(a.imports) == MaxPendingJobs {
		done(errBusy)
		return
	}
	if a.imports = append(a.imports, pendingImport{encodeEntries(entries), done}); len(a.imports) == 1 {
		a.storeImports()
	}
}

func (a *Archive) storeImports() {
	batch := a.imports
	var records []*wire.AuditRecord
	for _, pending := range batch {
		records = append(records, pending.records...)
	}
	a.storeRecords(records, func(err error) {
		if a.imports = slices.Clone(a.imports[len(batch):]); len(a.imports) > 0 {
			a.storeImports()
		}
		for _, pending := range batch {
			pending.done(err)
		}
	})
}

// ReadPage returns the newest entries that filter selects, among them those appended before the call.
func (a *Archive) ReadPage(filter Filter, done func(Page, error)) {
	a.flushRecords()
	if cutoff := a.ComputeCutoff(); filter.Since.Before(cutoff) {
		filter.Since = cutoff
	}
	runJob(a, func() (Page, error) { return a.table.readPage(filter) }, done)
}

// AcceptTransfer stores another archive's records, and returns the arrival number up to which this
// archive has all of them. A transfer whose Through is zero only asks for that number.
func (a *Archive) AcceptTransfer(transfer Transfer, done func(cursor uint64, err error)) {
	if a.pendingJobCount >= maxJobsBeforeTransfer {
		done(0, errBusy)
		return
	}
	now, cutoff := a.env.WallClock(), a.ComputeCutoff()
	runJob(a, func() (uint64, error) {
		records, err := transfer.decodeRecords(cutoff)
		if err != nil {
			return 0, err
		}
		return a.table.acceptTransfer(transfer, records, now)
	}, done)
}

func encodeEntries(entries []Entry) (records []*wire.AuditRecord) {
	for _, entry := range entries {
		records = append(records, entry.Encode())
	}
	return records
}

// ComputeCutoff returns the time before which entries have expired.
func (a *Archive) ComputeCutoff() time.Time { return a.config.GetExpiryTime().Add(-a.config.Retention) }

func selectRecordsSince(records []*wire.AuditRecord, cutoff time.Time) []*wire.AuditRecord {
	cutoffMillis := cutoff.UnixMilli()
	return slices.DeleteFunc(slices.Clone(records), func(record *wire.AuditRecord) bool {
		return record.TimeMs < cutoffMillis
	})
}

func (a *Archive) deleteExpired() {
	cutoff := a.ComputeCutoff()
	runJob(a, func() (bool, error) { return a.table.deleteExpired(cutoff) }, func(hasDeleted bool, err error) {
		delay := expiryInterval
		if hasDeleted && err == nil {
			delay = flushRetryDelay
		}
		a.env.Scheduler.AfterFunc(delay, a.deleteExpired)
	})
}

func runJob[Result any](a *Archive, work func() (Result, error), done func(Result, error)) {
	var result Result
	if a.pendingJobCount == MaxPendingJobs {
		done(result, errBusy)
		return
	}
	a.pendingJobCount++
	var lastArrival uint64
	var completeness Completeness
	var err error
	a.config.Execute(func() {
		result, err = work()
		lastArrival, completeness = a.table.lastArrival, a.table.getCompleteness()
	}, func() {
		a.pendingJobCount--
		a.completeness = completeness
		if lastArrival > a.lastArrival {
			a.lastArrival = lastArrival
			a.notifyArrival()
		}
		done(result, err)
	})
}
