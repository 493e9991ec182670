package directory

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/wire"
)

// maxOutboxEntries bounds a range's outbox. A group change that would exceed it is refused.
const maxOutboxEntries = 3 * MaxGroupSize

// outbox holds the changes that a range must still deliver to other ranges. It is replicated with
// the change that caused them, so a crash cannot separate a group from its members' records.
type outbox map[wire.RangeID]*outboxQueue

// outboxQueue holds the entries for one destination. A newer entry replaces one with the same key.
type outboxQueue struct {
	entries       map[outboxKey]*wire.DirectoryChange
	latestVersion uint64
	// deliveredVersion is not replicated. If it is not zero, this server has delivered the entries
	// up to it, and their receipt is not yet in the log.
	deliveredVersion uint64
}

// outboxKey identifies a membership, or a handset's revocation if group is empty.
type outboxKey struct{ handset, group string }

func compareOutboxKeys(a, b outboxKey) int {
	return cmp.Or(strings.Compare(a.handset, b.handset), strings.Compare(a.group, b.group))
}

func getEntryVersion(entry *wire.DirectoryChange) uint64 {
	return max(entry.GetAssignment().GetAssignment().GetVersion(), entry.GetRevocation().GetVersion())
}

// add queues an assignment or a revocation.
func (o outbox) add(rangeCount int, entry *wire.DirectoryChange) {
	key, destination := outboxKey{handset: entry.GetRevocation().GetHandset()}, revocationRange
	if change := entry.GetAssignment(); change != nil {
		key = outboxKey{handset: change.Handset, group: change.Assignment.GetGroup()}
		destination = wire.HandsetID(change.Handset).Range(rangeCount)
	}
	queue := o[destination]
	if queue == nil {
		queue = &outboxQueue{entries: map[outboxKey]*wire.DirectoryChange{}}
		o[destination] = queue
	}
	queue.entries[key] = entry
	queue.latestVersion = max(queue.latestVersion, getEntryVersion(entry))
}

func (o outbox) applyReceipt(receipt *wire.OutboxReceipt) {
	destination := wire.RangeID(receipt.Destination)
	queue := o[destination]
	if queue == nil {
		return
	}
	maps.DeleteFunc(queue.entries, func(_ outboxKey, entry *wire.DirectoryChange) bool {
		return getEntryVersion(entry) <= receipt.Version
	})
	if queue.deliveredVersion <= receipt.Version {
		queue.deliveredVersion = 0
	}
	if len(queue.entries) == 0 {
		delete(o, destination)
	}
}

func (o outbox) countEntries() (count int) {
	for _, queue := range o {
		count += len(queue.entries)
	}
	return count
}

// listReceipts returns the receipts that this server should add to the log.
func (o outbox) listReceipts() (receipts []*wire.OutboxReceipt) {
	for destination, queue := range o {
		if queue.deliveredVersion != 0 {
			receipts = append(receipts, &wire.OutboxReceipt{Destination: uint32(destination), Version: queue.deliveredVersion})
		}
	}
	slices.SortFunc(receipts, func(a, b *wire.OutboxReceipt) int { return cmp.Compare(a.Destination, b.Destination) })
	return receipts
}

func (q *outboxQueue) hasUndeliveredEntries() bool {
	return q != nil && q.latestVersion > q.deliveredVersion
}

// appendEntries appends the entries that are newer than afterVersion, ordered by key.
func (q *outboxQueue) appendEntries(entries []*wire.DirectoryChange, afterVersion uint64) []*wire.DirectoryChange {
	for _, key := range slices.SortedFunc(maps.Keys(q.entries), compareOutboxKeys) {
		if entry := q.entries[key]; getEntryVersion(entry) > afterVersion {
			entries = append(entries, entry)
		}
	}
	return entries
}
