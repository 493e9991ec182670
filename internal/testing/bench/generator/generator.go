// Package generator runs simulated handsets through a workload's plan and records their history.
// Each handset is an instance of package client with its own address, sessions and impaired link.
package generator

import (
	"context"
	"crypto/tls"
	"errors"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/hugepage"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/memorylimit"
	"ringtalk/internal/testing/bench/runclock"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

const (
	pollInterval = 50 * time.Millisecond
	// cancelTimeout bounds the wait for the confirmation of the presses that the end of the run cancels.
	cancelTimeout = 5 * time.Second
	// playoutTimeout is the time after the last release by which every frame has played or expired.
	playoutTimeout = time.Second
	// MaxOverrun is how long Run may continue after the workload's finish deadline.
	MaxOverrun = cancelTimeout + playoutTimeout
)

// Config describes the part of a run that one host generates.
type Config struct {
	Plan *workload.Plan
	// Handsets holds the plan indices of this host's handsets.
	Handsets []int
	// HostIndex and HostCount divide the targets of a handset fault among the generator hosts.
	HostIndex, HostCount int
	// LoopCount is the number of event loops, each of which uses up to one core.
	LoopCount int
	// HostAddress is where the handsets bind their sockets. The zero value gives each handset a
	// loopback address of its own on a shared socket.
	HostAddress netip.Addr
	// ListServers returns the addresses from which a starting handset gets its bootstrap list.
	ListServers func() []netip.AddrPort
	// ServerURLs is like ListServers for pages, which verify the servers with TLS.
	ServerURLs []string
	TLS        *tls.Config
	// FindSite returns the site of a server or of another host's handset, or -1.
	FindSite         func(netip.AddrPort) int
	IssueCredentials func(handsetName string, role identity.Role) (*client.Credentials, error)
	// Origin is the local clock reading at history time zero.
	Origin clock.Time
	// History must be safe for concurrent use.
	History history.Sink
	// Logf prints progress.
	Logf func(format string, arguments ...any)
}

// Generator drives one host's handsets. Call Connect, Run and Close in that order.
type Generator struct {
	config Config
	// clock gets its LoadStart in Run.
	clock     runclock.Clock
	addresses addressBook
	shards    []*shard
	// handsets is indexed like the plan's handsets; those of other hosts are nil.
	handsets []*simulatedHandset
	faults   []*handsetFault
}

const (
	// heapBytesPerHandset includes the garbage between two collections.
	heapBytesPerHandset = 256 << 10
	maxHugePageBytes    = 4 << 30
	// Each collection delays all handsets at once, which no real fleet experiences. The garbage between two may therefore
	// reach minGCPercent of the heap, and maxGarbageBytes if that is within one garbageMemoryDivisor of the memory.
	minGCPercent         = 800
	maxGarbageBytes      = 8 << 30
	garbageMemoryDivisor = 8
)

// New starts the event loops and issues the handsets' credentials.
func New(config Config) (*Generator, error) {
	hugepage.Reserve(min(int64(len(config.Handsets))*heapBytesPerHandset, maxHugePageBytes))
	g := &Generator{
		config:   config,
		clock:    runclock.Clock{Origin: config.Origin},
		handsets: make([]*simulatedHandset, len(config.Plan.Handsets)),
	}
	for range config.LoopCount {
		shard, err := startShard(g)
		if err != nil {
			return nil, errors.Join(err, g.Close())
		}
		g.shards = append(g.shards, shard)
	}
	g.faults = planHandsetFaults(config.Plan)
	for order, index := range config.Handsets {
		shard := g.shards[order%len(g.shards)]
		handset, err := newSimulatedHandset(shard, index, &config.Plan.Handsets[index], identity.RoleCrew)
		if err != nil {
			return nil, errors.Join(err, g.Close())
		}
		g.handsets[index], shard.handsets = handset, append(shard.handsets, handset)
	}
	return g, nil
}

// Connect starts the initial handsets evenly over rampDuration, and waits until all have joined
// their groups or ctx ends. The schedule applies to a handset whether or not it has joined.
func (g *Generator) Connect(ctx context.Context, rampDuration time.Duration) {
	g.startDispatchers()
	g.callShards(func(s *shard) { s.startSchedule(client.Now(), s.planStarts(rampDuration)) })
	g.waitUntil(ctx, func(s *shard) bool { return len(s.schedule) == 0 && s.counters.UnjoinedMemberships == 0 })
	if os.Getenv("GOGC") == "" {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		debug.SetGCPercent(computeGCPercent(stats.HeapAlloc, memorylimit.Read(os.DirFS("/"))))
	}
}

func computeGCPercent(heapBytes, memoryBytes uint64) int {
	return max(int(100*min(memoryBytes/garbageMemoryDivisor, maxGarbageBytes)/max(heapBytes, 1<<20)), minGCPercent)
}

// Run executes the plan from loadStart, lets the open presses end, and completes the history.
func (g *Generator) Run(ctx context.Context, loadStart clock.Time) Report {
	g.clock.LoadStart = loadStart
	schedules := g.planLoad()
	g.callShards(func(s *shard) {
		s.startSchedule(client.Time(loadStart), schedules[s])
		s.startLagProbe(client.Time(loadStart))
		s.startTrafficMeters(client.Time(loadStart))
	})
	for _, surge := range g.config.Plan.Workload.Talk.Surges {
		start := g.convertTime(client.Time(loadStart.Add(surge.At.Duration())))
		g.config.History.Add(&history.Record{
			Type: history.TypeOverload, Time: start, EndTime: start + history.ConvertDuration(surge.Duration.Duration()),
		})
	}
	stopIdleProbes := startIdleProbes(ctx)
	var faultGroup sync.WaitGroup
	for _, fault := range g.faults {
		faultGroup.Go(func() { g.runFault(ctx, fault) })
	}
	g.clock.SleepUntil(ctx, g.config.Plan.Workload.Duration.Duration())
	faultGroup.Wait()
	g.finishPresses(ctx)
	g.finishCatchUp(ctx)
	g.recordHostStalls(stopIdleProbes())
	return g.collectReport()
}

// finishPresses waits for the open presses to end as planned, and ends those that exceed the limit.
func (g *Generator) finishPresses(ctx context.Context) {
	waitForPresses := func(timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		isPressing := func(h *simulatedHandset) bool { return h.user.HasOpenPress() }
		g.waitUntil(ctx, func(s *shard) bool {
			return len(s.schedule) == 0 && !slices.ContainsFunc(s.handsets, isPressing)
		})
	}
	finishDeadline := g.config.Plan.Workload.GetFinishDeadline()
	if g.config.HostCount > 1 {
		g.clock.SleepUntil(ctx, finishDeadline) // The talkers of other hosts may continue until then.
	}
	waitForPresses(finishDeadline - g.clock.ReadPlanTime())
	g.callShards((*shard).releaseOpenPresses)
	waitForPresses(cancelTimeout)
	g.clock.SleepUntil(ctx, g.clock.ReadPlanTime()+playoutTimeout)
}

// ReadCounters returns the sum of all handsets' counters. It is safe for concurrent use.
func (g *Generator) ReadCounters() (total Counters) {
	g.callShards(func(s *shard) { total.Add(s.counters) })
	return total
}

// Close stops the handsets without notice to their servers.
func (g *Generator) Close() (err error) {
	for _, shard := range g.shards {
		err = errors.Join(err, shard.loop.Close(), shard.failure)
	}
	return err
}

// callShards runs operation on each shard's loop in turn.
func (g *Generator) callShards(operation func(*shard)) {
	for _, shard := range g.shards {
		shard.call(func() { operation(shard) })
	}
}

// waitUntil returns when condition holds on every shard or ctx ends.
func (g *Generator) waitUntil(ctx context.Context, condition func(*shard) bool) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		isSatisfied := true
		g.callShards(func(s *shard) { isSatisfied = isSatisfied && condition(s) })
		if isSatisfied {
			return
		}
	}
}

func (g *Generator) convertTime(reading client.Time) history.Time {
	return history.ConvertDuration(reading.Sub(client.Time(g.config.Origin)))
}
