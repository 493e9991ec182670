package shard

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
)

const (
	// OutboxInterval is the period of delivery while a led range's outbox is not empty. Entries
	// and receipts that arise within it share a log entry.
	OutboxInterval = 50 * time.Millisecond
	// outboxRetryInterval separates the attempts to reach a range that failed.
	outboxRetryInterval = time.Second
	// maxOutboxDeliveries bounds the deliveries that one server has in progress.
	maxOutboxDeliveries = 64
)

// OutboxSender delivers the outboxes of the ranges that this server leads. One log entry in the
// destination carries the entries of all of them.
type OutboxSender struct {
	client *Client
	timer  *clock.Timer
	// sources are the led ranges with a nonempty outbox, as of the last scan.
	sources []*Shard
	// waiting lists destinations in the order of their next delivery, each at most once.
	waiting []wire.RangeID
	// isScheduled marks the destinations that are waiting, in progress or awaiting a retry.
	isScheduled   map[wire.RangeID]bool
	deliveryCount int
}

// NewOutboxSender returns an idle OutboxSender.
func NewOutboxSender(client *Client) *OutboxSender {
	o := &OutboxSender{client: client, isScheduled: map[wire.RangeID]bool{}}
	o.timer = client.Env.Scheduler.NewTimer(o.scanOutboxes)
	return o
}

// Schedule makes o look for undelivered entries.
func (o *OutboxSender) Schedule() {
	o.timer.ResetIfEarlier(o.client.Env.Scheduler.Now().Add(OutboxInterval))
}

func (o *OutboxSender) scanOutboxes() {
	o.sources = nil
	var destinations []wire.RangeID
	for _, rangeID := range slices.Sorted(maps.Keys(o.client.Shards)) {
		source := o.client.Shards[rangeID]
		if len(source.Outbox) == 0 || !source.Replica.IsLeader() {
			continue
		}
		o.sources = append(o.sources, source)
		for destination, queue := range source.Outbox {
			if queue.HasUndeliveredEntries() && !o.isScheduled[destination] {
				o.isScheduled[destination] = true
				destinations = append(destinations, destination)
			}
		}
	}
	// A random order keeps the servers from all writing to the same range at the same time.
	slices.Sort(destinations)
	for _, index := range o.client.Env.Random.Perm(len(destinations)) {
		o.waiting = append(o.waiting, destinations[index])
	}
	for _, source := range o.sources {
		o.proposeReceipts(source)
	}
	o.startDeliveries()
}

func (o *OutboxSender) startDeliveries() {
	for len(o.waiting) > 0 && o.deliveryCount < maxOutboxDeliveries {
		destination := o.waiting[0]
		o.waiting = o.waiting[1:]
		o.deliver(destination)
	}
}

func (o *OutboxSender) deliver(destination wire.RangeID) {
	command := &wire.DirectoryCommand{}
	sentVersions := map[*state.OutboxQueue]uint64{}
	for _, source := range o.sources {
		if queue := source.Outbox[destination]; queue.HasUndeliveredEntries() &&
			len(command.Changes) < state.MaxDeliveryEntries {
			command.Changes, sentVersions[queue] = queue.AppendUndelivered(command.Changes, state.MaxDeliveryEntries)
		}
	}
	if len(command.Changes) == 0 {
		delete(o.isScheduled, destination)
		return
	}
	finish := func() {
		delete(o.isScheduled, destination)
		o.Schedule()
	}
	o.deliveryCount++
	o.client.StoreCommand(destination, command, func(result *wire.DirectoryResult, err error) {
		o.deliveryCount--
		if err == nil && len(result.Failures) == 0 {
			for queue, version := range sentVersions {
				queue.DeliveredVersion = version
			}
			finish()
		} else {
			o.client.Env.Scheduler.AfterFunc(o.client.Env.AddJitter(outboxRetryInterval), finish)
		}
		o.startDeliveries()
	})
}

func (o *OutboxSender) proposeReceipts(source *Shard) {
	receipts := source.Outbox.ListReceipts()
	if source.isProposingReceipts || len(receipts) == 0 {
		return
	}
	source.isProposingReceipts = true
	command := o.client.encodeCommand(&wire.DirectoryCommand{Receipts: receipts})
	source.Replica.Propose(wire.ModuleDirectory, command, func([]byte, error) {
		// After an error the receipts are still due, and the next scan proposes them again.
		source.isProposingReceipts = false
		o.Schedule()
	})
}
