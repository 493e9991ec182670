package directory

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// outboxInterval is the period of delivery while a led range's outbox is not empty. Entries
	// and receipts that arise within it share a log entry.
	outboxInterval = 50 * time.Millisecond
	// outboxRetryInterval separates the attempts to reach a range that failed.
	outboxRetryInterval = time.Second
	// maxOutboxDeliveries bounds the deliveries that one server has in progress.
	maxOutboxDeliveries = 64
	// maxDeliveryEntries bounds the time for which a delivery occupies the event loop of the destination's replicas.
	maxDeliveryEntries = 250
)

// outboxSender delivers the outboxes of the ranges that this server leads. One log entry in the
// destination carries the entries of all of them.
type outboxSender struct {
	service *Service
	timer   *clock.Timer
	// sources are the led ranges with a nonempty outbox, as of the last scan.
	sources []*shard
	// waiting lists destinations in the order of their next delivery, each at most once.
	waiting []wire.RangeID
	// isScheduled marks the destinations that are waiting, in progress or awaiting a retry.
	isScheduled   map[wire.RangeID]bool
	deliveryCount int
}

func newOutboxSender(service *Service) *outboxSender {
	o := &outboxSender{service: service, isScheduled: map[wire.RangeID]bool{}}
	o.timer = service.env.Scheduler.NewTimer(o.scanOutboxes)
	return o
}

func (o *outboxSender) schedule() {
	o.timer.ResetIfEarlier(o.service.env.Scheduler.Now().Add(outboxInterval))
}

func (o *outboxSender) scanOutboxes() {
	o.sources = nil
	var destinations []wire.RangeID
	for _, rangeID := range slices.Sorted(maps.Keys(o.service.shards)) {
		source := o.service.shards[rangeID]
		if len(source.outbox) == 0 || !source.replica.IsLeader() {
			continue
		}
		o.sources = append(o.sources, source)
		for destination, queue := range source.outbox {
			if queue.hasUndeliveredEntries() && !o.isScheduled[destination] {
				o.isScheduled[destination] = true
				destinations = append(destinations, destination)
			}
		}
	}
	// A random order keeps the servers from all writing to the same range at the same time.
	slices.Sort(destinations)
	for _, index := range o.service.env.Random.Perm(len(destinations)) {
		o.waiting = append(o.waiting, destinations[index])
	}
	for _, source := range o.sources {
		o.proposeReceipts(source)
	}
	o.startDeliveries()
}

func (o *outboxSender) startDeliveries() {
	for len(o.waiting) > 0 && o.deliveryCount < maxOutboxDeliveries {
		destination := o.waiting[0]
		o.waiting = o.waiting[1:]
		o.deliver(destination)
	}
}

func (o *outboxSender) deliver(destination wire.RangeID) {
	command := &wire.DirectoryCommand{}
	sentVersions := map[*outboxQueue]uint64{}
	for _, source := range o.sources {
		if queue := source.outbox[destination]; queue.hasUndeliveredEntries() && len(command.Changes) < maxDeliveryEntries {
			command.Changes, sentVersions[queue] = queue.appendUndelivered(command.Changes, maxDeliveryEntries)
		}
	}
	if len(command.Changes) == 0 {
		delete(o.isScheduled, destination)
		return
	}
	finish := func() {
		delete(o.isScheduled, destination)
		o.schedule()
	}
	o.deliveryCount++
	o.service.storeCommand(destination, command, func(result *wire.DirectoryResult, err error) {
		o.deliveryCount--
		if err == nil && len(result.Failures) == 0 {
			for queue, version := range sentVersions {
				queue.deliveredVersion = version
			}
			finish()
		} else {
			o.service.env.Scheduler.AfterFunc(o.service.env.AddJitter(outboxRetryInterval), finish)
		}
		o.startDeliveries()
	})
}

func (o *outboxSender) proposeReceipts(source *shard) {
	receipts := source.outbox.listReceipts()
	if source.isProposingReceipts || len(receipts) == 0 {
		return
	}
	source.isProposingReceipts = true
	command := o.service.encodeCommand(&wire.DirectoryCommand{Receipts: receipts})
	source.replica.Propose(wire.ModuleDirectory, command, func([]byte, error) {
		// After an error the receipts are still due, and the next scan proposes them again.
		source.isProposingReceipts = false
		o.schedule()
	})
}
