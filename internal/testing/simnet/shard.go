package simnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// maxWindow bounds how long the shards of a parallel network run without synchronization, and so
// how late a callback of Network.AfterFunc runs.
const maxWindow = 5 * time.Millisecond

// shard is a set of hosts whose events one goroutine processes in order.
type shard struct {
	now         time.Duration
	random      *rand.Rand
	queue       eventQueue
	freeEvents  []*event
	fingerprint uint64
	// outbox holds the datagrams for other shards, timed at their arrival at the receiver's link.
	outbox []queueEntry
}

// EnableParallelSites gives each site a goroutine. The sites run independently for windows no
// longer than SiteDelay, in which none can affect another, so a seed still determines the execution.
//
// It must precede AddHost, SiteDelay must be positive, and Filter must stay nil. Callbacks of
// AfterFunc and conditions of RunUntil then run only between windows. Code that runs inside a
// machine may use only its own Host, not the Network.
func (n *Network) EnableParallelSites() { n.shardsBySite = map[string]*shard{} }

func (n *Network) selectShard(site string) *shard {
	if n.shardsBySite == nil {
		return &n.shard
	}
	if n.shardsBySite[site] == nil {
		n.shardsBySite[site] = &shard{now: n.now, random: rand.New(rand.NewPCG(n.random.Uint64(), n.random.Uint64()))}
		n.siteShards = append(n.siteShards, n.shardsBySite[site])
	}
	return n.shardsBySite[site]
}

// runWindow advances every site by one window, and reports false if deadline was already reached.
func (n *Network) runWindow(deadline time.Duration) bool {
	if n.now >= deadline {
		return false
	}
	n.now = min(n.now+min(n.SiteDelay, maxWindow), deadline)
	n.runInParallel(func(receiver *shard) { receiver.collectDatagrams(n.siteShards) })
	n.runInParallel(func(site *shard) {
		site.outbox = site.outbox[:0]
		for site.queue.hasEntryBy(n.now) {
			site.processEntry(site.queue.pop())
		}
		site.now = n.now
	})
	for n.queue.hasEntryBy(n.now) {
		n.queue.pop().event.callback()
	}
	return true
}

func (n *Network) runInParallel(step func(*shard)) {
	var group sync.WaitGroup
	for _, site := range n.siteShards {
		group.Go(func() { step(site) })
	}
	group.Wait()
}

func (s *shard) collectDatagrams(senders []*shard) {
	for _, sender := range senders {
		for _, entry := range sender.outbox {
			if entry.host.shard == s {
				entry.host.passDownlink(entry.event.source, entry.event.destination, entry.event.datagram, entry.time)
				s.freeEvents = append(s.freeEvents, entry.event)
			}
		}
	}
}

// processNextEntry processes one event, and reports false if there is none by deadline.
func (s *shard) processNextEntry(deadline time.Duration) bool {
	isDue := s.queue.hasEntryBy(deadline)
	if isDue {
		s.processEntry(s.queue.pop())
	}
	return isDue
}

func (s *shard) processEntry(entry queueEntry) {
	s.now = entry.time
	switch {
	case entry.event == nil:
		entry.host.handleWakeup()
	case entry.host == nil:
		entry.event.callback()
	default:
		entry.host.receiveDatagram(entry.event)
		s.freeEvents = append(s.freeEvents, entry.event)
	}
}

func (s *shard) scheduleCallback(delay time.Duration, callback func()) {
	s.queue.push(queueEntry{time: s.now + max(delay, 0), event: &event{callback: callback}})
}
