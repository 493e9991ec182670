//go:build !portable

package eventloop

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/prefetch"
)

const (
	// maxWaitingChunks bounds the output that waits for one worker. The loop blocks while it is reached.
	maxWaitingChunks = 64
	// cipherPrefetchDistance is how many datagrams ahead of the current one a cipher is prefetched.
	cipherPrefetchDistance = 2
)

// chunk is up to batchSize unsealed datagrams for one socket. It is contiguous, which makes it
// cheap to pass to another core.
type chunk struct {
	socket    *socket
	datagrams []chunkDatagram
	contents  []byte
}

type chunkDatagram struct {
	source      netip.Addr
	destination netip.AddrPort
	encryption  machine.Encryption
	size        int
}

var chunkPool = sync.Pool{New: func() any { return &chunk{datagrams: make([]chunkDatagram, 0, batchSize)} }}

// output encrypts and sends a loop's datagrams, on the loop's goroutine or on workers. A
// destination always has the same worker, so its datagrams stay in order.
type output struct {
	// openChunks has the chunk under construction, or nil, of each worker or of the loop itself.
	openChunks []*chunk
	batch      *batch
	workers    []chan *chunk
	running    sync.WaitGroup
	// workerTime adds up the nanoseconds for which each worker was busy.
	workerTime  atomic.Int64
	failedCount atomic.Uint64
}

func newOutput() *output { return &output{openChunks: make([]*chunk, 1), batch: newBatch()} }

func (o *output) send(
	s *socket, source netip.Addr, destination netip.AddrPort, datagram []byte, encryption *machine.Encryption,
) {
	index := o.selectWorker(destination)
	if open := o.openChunks[index]; open != nil && (open.socket != s || len(open.datagrams) == batchSize) {
		o.submitChunk(index)
	}
	if o.openChunks[index] == nil {
		o.openChunks[index] = chunkPool.Get().(*chunk)
		o.openChunks[index].socket = s
	}
	open := o.openChunks[index]
	open.datagrams = append(open.datagrams, chunkDatagram{source, destination, *encryption, len(datagram)})
	open.contents = append(open.contents, datagram...)
}

func (o *output) selectWorker(destination netip.AddrPort) int {
	if len(o.workers) < 2 {
		return 0
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	address := destination.Addr().As16()
	hash := (binary.BigEndian.Uint64(address[8:])<<16 | uint64(destination.Port())) * goldenRatio
	return int((hash >> 32) * uint64(len(o.workers)) >> 32)
}

// flush sends all pending datagrams, or passes them to the workers.
func (o *output) flush() {
	for index, open := range o.openChunks {
		if open != nil {
			o.submitChunk(index)
		}
	}
}

func (o *output) submitChunk(index int) {
	submitted := o.openChunks[index]
	o.openChunks[index] = nil
	if len(o.workers) == 0 {
		o.transmitChunk(submitted, o.batch)
	} else {
		o.workers[index] <- submitted
	}
}

// transmitChunk seals the datagrams of c into b, sends them, and releases c. It is safe for concurrent use.
func (o *output) transmitChunk(c *chunk, b *batch) {
	contents := c.contents
	for index := range c.datagrams {
		if ahead := index + cipherPrefetchDistance; ahead < len(c.datagrams) {
			prefetch.LoadDynamic(c.datagrams[ahead].encryption.Cipher)
		}
		datagram := &c.datagrams[index]
		b.appendDatagram(c.socket, datagram.source,
			datagram.destination, contents[:datagram.size], &datagram.encryption)
		contents = contents[datagram.size:]
	}
	if failedCount := b.sendTo(c.socket); failedCount > 0 {
		o.failedCount.Add(uint64(failedCount))
	}
	clear(c.datagrams)
	c.socket, c.datagrams, c.contents = nil, c.datagrams[:0], c.contents[:0]
	chunkPool.Put(c)
}

// setWorkerCount starts or stops workers. If count is new, all earlier datagrams are sent first.
func (o *output) setWorkerCount(count int) {
	if count == len(o.workers) {
		return
	}
	o.flush()
	for _, worker := range o.workers {
		close(worker)
	}
	o.running.Wait()
	o.openChunks, o.workers = make([]*chunk, max(count, 1)), make([]chan *chunk, count)
	for index := range o.workers {
		chunks := make(chan *chunk, maxWaitingChunks)
		o.workers[index] = chunks
		o.running.Go(func() { o.runWorker(chunks) })
	}
}

func (o *output) runWorker(chunks <-chan *chunk) {
	b := newBatch()
	for next := range chunks {
		start := Now()
		o.transmitChunk(next, b)
		o.workerTime.Add(int64(limitBusyTime(Now().Sub(start))))
	}
}

func (o *output) getWorkerTime() time.Duration { return time.Duration(o.workerTime.Load()) }
