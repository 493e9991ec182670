package state

import (
	"cmp"
	"maps"
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// maxOutboxEntries bounds a range's outbox. A group change that would exceed it is refused. A
// revocation never is.
const maxOutboxEntries = 3 * directory.MaxGroupSize

// outbox holds the changes that a range must still deliver to other ranges. It is replicated with
// the change that caused them, so a crash cannot separate a group from its members' records.
type outbox map[wire.RangeID]*OutboxQueue

// OutboxQueue holds the entries for one destination, in the order of their versions.
type OutboxQueue struct {
	entries       []outboxEntry
	latestVersion uint64
	// DeliveredVersion is not replicated. If it is not zero, this server has delivered the entries
	// up to it, and their receipt is not yet in the log.
	DeliveredVersion uint64
}

// outboxEntry is a revocation, a lapse, or an assignment of handset. Entries share immutable assignments.
type outboxEntry struct {
	handset    string
	assignment *wire.Assignment
	revocation *wire.Revocation
	lapse      *wire.SelectionLapse
}

func (e outboxEntry) getVersion() uint64 {
	return max(e.assignment.GetVersion(), e.revocation.GetVersion(), e.lapse.GetVersion())
}

func (e outboxEntry) encode() *wire.DirectoryChange {
	if e.revocation != nil {
		return WrapRevocation(e.revocation)
	}
	if e.lapse != nil {
		return &wire.DirectoryChange{Change: &wire.DirectoryChange_Lapse{Lapse: e.lapse}}
	}
	change := &wire.AssignmentChange{Handset: e.handset, Assignment: e.assignment}
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Assignment{Assignment: change}}
}

func (o outbox) add(destination wire.RangeID, entry outboxEntry) {
	queue := o[destination]
	if queue == nil {
		queue = &OutboxQueue{}
		o[destination] = queue
	}
	queue.entries, queue.latestVersion = append(queue.entries, entry), entry.getVersion()
}

// restoreEntry adds an entry of a snapshot.
func (o outbox) restoreEntry(change *wire.DirectoryChange, rangeCount int) {
	if assigned := change.GetAssignment(); assigned != nil {
		o.add(wire.HandsetID(assigned.Handset).Range(rangeCount), outboxEntry{
			handset: assigned.Handset, assignment: assigned.Assignment,
		})
	} else if lapse := change.GetLapse(); lapse != nil {
		o.add(wire.GroupID(lapse.Incident).Range(rangeCount), outboxEntry{lapse: lapse})
	} else {
		o.add(RevocationRange, outboxEntry{revocation: change.GetRevocation()})
	}
}

// checkCapacity reports whether addedCount more entries fit.
func (o outbox) checkCapacity(addedCount int) *apierror.Error {
	if count := o.CountEntries(); count+addedCount > maxOutboxEntries {
		return apierror.New(
			apierror.CodeConflict,
			"the range has %d undelivered changes and cannot take %d more, the limit is %d; retry later",
			count,
			addedCount,
			maxOutboxEntries,
		)
	}
	return nil
}

func (o outbox) applyReceipt(receipt *wire.OutboxReceipt) {
	destination := wire.RangeID(receipt.Destination)
	queue := o[destination]
	if queue == nil {
		return
	}
	queue.entries = slices.DeleteFunc(queue.entries, func(entry outboxEntry) bool {
		return entry.getVersion() <= receipt.Version
	})
	if queue.DeliveredVersion <= receipt.Version {
		queue.DeliveredVersion = 0
	}
	if len(queue.entries) == 0 {
		delete(o, destination)
	}
}

func (o outbox) CountEntries() (count int) {
	for _, queue := range o {
		count += len(queue.entries)
	}
	return count
}

// findUndeliveredVersion returns the lowest version among the undelivered entries for destinations, or zero.
func (o outbox) findUndeliveredVersion(destinations []uint32) (lowest uint64) {
	for _, destination := range destinations {
		if queue := o[wire.RangeID(destination)]; queue.HasUndeliveredEntries() {
			isUndelivered := func(entry outboxEntry) bool { return entry.getVersion() > queue.DeliveredVersion }
			if index := slices.IndexFunc(queue.entries, isUndelivered); index >= 0 {
				version := queue.entries[index].getVersion()
				lowest = min(cmp.Or(lowest, version), version)
			}
		}
	}
	return lowest
}

// ListReceipts returns the receipts that this server should add to the log.
func (o outbox) ListReceipts() (receipts []*wire.OutboxReceipt) {
	for destination, queue := range o {
		if queue.DeliveredVersion != 0 {
			receipts = append(receipts, &wire.OutboxReceipt{
				Destination: uint32(destination), Version: queue.DeliveredVersion,
			})
		}
	}
	slices.SortFunc(receipts, func(a, b *wire.OutboxReceipt) int { return cmp.Compare(a.Destination, b.Destination) })
	return receipts
}

// listUndeliveredMembers returns wire.GroupRecord.UndeliveredMembers.
func (o outbox) listUndeliveredMembers(group string) (ids []byte) {
	for _, destination := range slices.Sorted(maps.Keys(o)) {
		queue := o[destination]
		for _, entry := range queue.entries {
			if entry.assignment.GetGroup() == group && entry.assignment.RemovedAtMs == 0 && entry.getVersion() > queue.DeliveredVersion {
				ids = append(ids, wire.HandsetID(entry.handset).Bytes()...)
			}
		}
	}
	return ids
}

// HasUndeliveredEntries accepts a nil queue.
func (q *OutboxQueue) HasUndeliveredEntries() bool {
	return q != nil && q.latestVersion > q.DeliveredVersion
}

// AppendUndelivered appends entries until changes has maxCount, and returns the version of the last. A receipt covers
// a whole version, so the entries of one stay together.
func (q *OutboxQueue) AppendUndelivered(
	changes []*wire.DirectoryChange, maxCount int,
) (_ []*wire.DirectoryChange, lastVersion uint64) {
	lastVersion = q.DeliveredVersion
	for _, entry := range q.entries {
		version := entry.getVersion()
		if version > q.DeliveredVersion && (len(changes) < maxCount || version <= lastVersion) {
			changes, lastVersion = append(changes, entry.encode()), max(lastVersion, version)
		}
	}
	return changes, lastVersion
}

// appendEntries appends the entries that are newer than afterVersion.
func (q *OutboxQueue) appendEntries(changes []*wire.DirectoryChange, afterVersion uint64) []*wire.DirectoryChange {
	for _, entry := range q.entries {
		if entry.getVersion() > afterVersion {
			changes = append(changes, entry.encode())
		}
	}
	return changes
}

// MaxDeliveryEntries bounds the time for which a delivery occupies the event loop of the destination's replicas.
const MaxDeliveryEntries = 250
