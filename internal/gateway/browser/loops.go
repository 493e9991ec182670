package browser

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/pagelink"
)

// minPagesPerLoop is how many pages each loop has before a further one starts. They need about a tenth of a core, and
// the wake-ups of a further loop half as much again.
const minPagesPerLoop = 1000

// coreCount is GOMAXPROCS before any loop has raised it.
var coreCount = runtime.GOMAXPROCS(0)

// loopPool spreads the pages' handsets over up to one event loop per core. With a single core that is the server's
// own loop, which otherwise needs its time for the pages' links. It is safe for concurrent use.
type loopPool struct {
	config    *Config
	mutex     sync.Mutex
	loops     []*pageLoop
	sampledAt client.Time
}

type pageLoop struct {
	*client.Loop
	links           *pagelink.Driver
	feedKey         uint64
	serverAddress   string
	encodedFrame    []byte
	nameLookups     map[string]*nameLookup
	pageCount       int
	sampledBusyTime time.Duration
}

func (p *loopPool) acquireLoop() (*pageLoop, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasCapacity := func(loop *pageLoop) bool { return loop.pageCount < minPagesPerLoop }
	if len(p.loops) < coreCount && !slices.ContainsFunc(p.loops, hasCapacity) {
		started, err := p.startLoop()
		if err != nil {
			return nil, err
		}
		p.loops = append(p.loops, started)
	}
	loop := slices.MinFunc(p.loops, func(a, b *pageLoop) int { return a.pageCount - b.pageCount })
	loop.pageCount++
	return loop, nil
}

func (p *loopPool) openLoop() (*client.Loop, error) {
	if coreCount == 1 {
		return client.ShareServerLoop(p.config.Port), nil
	}
	// A loop keeps its processor while it waits, and the runtime lets a goroutine wait 10 ms for a busy one. With a
	// processor for each loop, the kernel shares the cores, and prefers what has slept.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), coreCount+len(p.loops)+1))
	return client.StartLoop(client.LoopConfig{CoalesceInterval: eventloop.DefaultCoalesceInterval, IsDedicated: true})
}

// startLoop opens a loop, and makes it an output of the server's forwarder.
func (p *loopPool) startLoop() (*pageLoop, error) {
	started, err := p.openLoop()
	if err != nil {
		return nil, err
	}
	var key [8]byte
	_, _ = rand.Read(key[:]) // It never returns an error.
	loop := &pageLoop{Loop: started, feedKey: binary.BigEndian.Uint64(key[:]) | 1, nameLookups: map[string]*nameLookup{}}
	err = p.config.CallNode(func() {
		self := p.config.Node.ListServers()[0]
		loop.serverAddress, loop.links = self.Address.String(), p.config.Links.NewDriver(loop.GetEventLoop())
		p.config.Node.AddLocalOutput(loop.feedKey, loop.AttachFeed(loop.feedKey, p.config.Port, self.Name, self.Address))
	})
	if err != nil {
		return nil, errors.Join(err, started.Close())
	}
	return loop, nil
}

func (p *loopPool) releaseLoop(loop *pageLoop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loop.pageCount--
}

func (p *loopPool) listLoops() []*pageLoop {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.loops)
}

// sampleUtilization returns the share of the time since the previous call for which the busiest loop was busy.
// Only one goroutine may use it.
func (p *loopPool) sampleUtilization() float64 {
	var maxBusyTime time.Duration
	if coreCount == 1 {
		return 0 // The server measures its own loop.
	}
	for _, loop := range p.listLoops() {
		busyTime := loop.BusyTime()
		maxBusyTime, loop.sampledBusyTime = max(maxBusyTime, busyTime-loop.sampledBusyTime), busyTime
	}
	previous := p.sampledAt
	p.sampledAt = client.Now()
	return min(maxBusyTime.Seconds()/p.sampledAt.Sub(previous).Seconds(), 1)
}

func (p *loopPool) close() (err error) {
	for _, loop := range p.listLoops() {
		_ = p.config.CallNode(func() { p.config.Node.RemoveLocalOutput(loop.feedKey) }) // The node may have stopped.
		err = errors.Join(err, loop.Close())
	}
	return err
}
