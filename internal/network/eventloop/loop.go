// Package eventloop drives machine.Machine values on real UDP sockets and a real clock.
//
// One goroutine, the one that calls Run, owns a Loop, its Ports and their machines. Unless a method
// says that it is safe for concurrent use, call it only from that goroutine or before Run.
//
//	loop, err := eventloop.New(eventloop.Config{})
//	port, err := loop.Listen(eventloop.PortConfig{Address: address})
//	port.Attach(newMachine(port.Environment()))
//	go loop.Run(ctx)
//	err = port.Call(func() { /* use the machine */ })
package eventloop

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/clock"
)

// maxPostedCalls bounds the calls that wait for the loop. Post blocks while the queue is full.
const maxPostedCalls = 4096

// maxRoundCount lets a frame pass from its link to a handset, to the forwarder and to other links in one iteration.
const maxRoundCount = 4

// Posted calls get minCallTime of an iteration, or as much as its datagrams took. Each call also runs its machine's due
// timers, so a long queue of them would keep frames and Raft in the sockets, without any timer being late.
const minCallTime = DefaultCoalesceInterval

// ErrStopped is returned for a call that cannot run because the loop has stopped.
var ErrStopped = errors.New("event loop stopped")

// Config configures a Loop. The zero value is valid.
type Config struct {
	// CoalesceInterval is the longest time by which a busy loop delays an event in order to handle
	// several in one wake-up. A lightly loaded loop never delays. Zero disables coalescing.
	CoalesceInterval time.Duration
	// IsDedicated lets a busy loop keep one of the GOMAXPROCS processors while it waits, which makes
	// its wake-ups cheaper (journal/wake-up-cost.md). Set it only in a program whose main job is this
	// loop: in a library it would take that processor from the application.
	IsDedicated bool
	// CoalescesCalls lets posted calls wait for the CoalesceInterval too.
	CoalescesCalls bool
	// UsesWorkers lets a busy loop encrypt and send on the other cores. It has an effect only on Linux.
	UsesWorkers bool
}

// DefaultCoalesceInterval suits servers; journal/wake-up-cost.md has the trade-off.
const DefaultCoalesceInterval = 4 * time.Millisecond

// Loop runs any number of machines on one goroutine.
type Loop struct {
	config    Config
	poller    *poller
	scheduler *clock.Scheduler
	pacer     pacer
	deferral  deferral
	delayed   delayQueue
	meter     meter
	// hasBacklog means that a queue had more datagrams than the latest iteration could read.
	hasBacklog bool
	// dispatchTime is how long the latest iteration took for its datagrams.
	dispatchTime time.Duration
	// pendingPorts are the ports whose machines need Advance in this iteration.
	pendingPorts []*Port
	sharedSocket *socket
	// shortcut is nil unless the loop has been passed to Port.AddShortcut.
	shortcut *shortcut

	posted     chan func()
	isStopping atomic.Bool
	// isWakePending limits wake-up system calls to one per iteration.
	isWakePending atomic.Bool
	// isCoalescing says that the next iteration follows within the CoalesceInterval.
	isCoalescing atomic.Bool
	// closeMutex keeps the poller open while another goroutine wakes it.
	closeMutex sync.Mutex
	isClosed   bool
	done       chan struct{}
}

// New returns a loop without ports. Only Run releases its resources; to discard a loop that has not
// run, call Stop and then Run.
func New(config Config) (*Loop, error) {
	poller, err := newPoller(config)
	if err != nil {
		return nil, err
	}
	root := os.DirFS("/")
	return &Loop{
		config: config,
		poller: poller,
		meter: meter{
			busySince: Now(), processorCount: runtime.GOMAXPROCS(0),
			quota: quotaMeter{root: root}, neighbors: neighborMeter{root: root},
		},
		scheduler: clock.NewScheduler(Now()),
		pacer:     pacer{interval: config.CoalesceInterval},
		posted:    make(chan func(), maxPostedCalls),
		done:      make(chan struct{}),
	}, nil
}

// Scheduler returns the timers that belong to no machine. Their callbacks reach a machine through
// Port.Invoke.
func (l *Loop) Scheduler() *clock.Scheduler { return l.scheduler }

// Run handles events until Stop is called or ctx ends, in which cases it returns nil. It then sends
// the pending datagrams and closes all sockets. Call it once.
func (l *Loop) Run(ctx context.Context) error {
	defer l.close()
	defer context.AfterFunc(ctx, l.Stop)()
	for {
		callsEndAt := Now().Add(max(l.dispatchTime, minCallTime))
		for round := 0; round == 0 || round < maxRoundCount && l.shortcut != nil && len(l.posted) > 0 && l.scheduler.Now() < callsEndAt; round++ {
			l.runPostedCalls(callsEndAt)
			l.scheduler.Advance(Now())
			l.advancePendingPorts()
		}
		l.poller.flush()
		l.isWakePending.Store(false)
		if l.isStopping.Load() {
			return nil
		}
		if err := l.receiveDatagrams(); err != nil {
			return err
		}
	}
}

// dispatchResult describes the input of one iteration.
type dispatchResult struct {
	// datagramCount leaves out those of deferrableCount.
	datagramCount, deferrableCount int
	hasBacklog                     bool
}

// receiveDatagrams waits for the next event, and passes the datagrams that have arrived to their ports.
func (l *Loop) receiveDatagrams() error {
	now, deadline := Now(), l.pacer.limitDeadline(l.scheduler.NextDeadline())
	l.meter.recordBusyUntil(now)
	delay := l.pacer.computeDelay(now)
	if l.hasBacklog || len(l.posted) > 0 && (delay <= 0 || !l.config.CoalescesCalls) {
		deadline = now
	} else if delay > 0 {
		if l.config.CoalescesCalls {
			l.isWakePending.Store(true) // The next iteration follows the sleep.
		}
		l.isCoalescing.Store(true)
		l.poller.sleep(delay)
		now = Now()
		deadline = now
	}
	isDeferring := l.deferral.isActive()
	if err := l.poller.waitForEvent(now, l.deferral.adjustDeadline(now, deadline), isDeferring); err != nil {
		return err
	}
	l.isWakePending.Store(true) // The loop looks for calls before it next waits.
	l.meter.busySince = Now()
	result := l.poller.dispatchDatagrams(isDeferring)
	l.hasBacklog, l.dispatchTime = result.hasBacklog, Now().Sub(l.meter.busySince)
	l.deferral.recordPoll(l.meter.busySince, result.deferrableCount)
	if l.pacer.recordWakeUp(now, result.datagramCount) {
		l.scaleWorkers() // It may change GOMAXPROCS, on which setLoaded depends.
		l.poller.setLoaded(l.pacer.isLoaded())
	}
	return nil
}

// runPostedCalls runs the calls that are queued now, and at least one, until endAt.
func (l *Loop) runPostedCalls(endAt clock.Time) {
	l.isCoalescing.Store(false)
	for index := range len(l.posted) {
		if l.scheduler.SetTime(Now()); index > 0 && l.scheduler.Now() >= endAt {
			return
		}
		if index > 0 && l.config.CoalescesCalls {
			l.pacer.eventCount++ // The wake-up has counted as one.
		}
		(<-l.posted)()
	}
}

func (l *Loop) advancePendingPorts() {
	// A machine's callback can append to pendingPorts.
	for index := 0; index < len(l.pendingPorts); index++ {
		port := l.pendingPorts[index]
		port.isPending = false
		port.advance()
	}
	clear(l.pendingPorts)
	l.pendingPorts = l.pendingPorts[:0]
}

// Stop makes Run return after its current iteration. It is safe for concurrent use and does not wait.
func (l *Loop) Stop() {
	l.isStopping.Store(true)
	l.wake()
}

// Done returns a channel that is closed when Run has ended. It is safe for concurrent use.
func (l *Loop) Done() <-chan struct{} { return l.done }

// Post queues call for the loop's goroutine. Calls run in order; those still queued when the loop
// stops never run. Post is safe for concurrent use. It blocks while 4,096 calls are queued, so the
// loop's own goroutine must not use it.
func (l *Loop) Post(call func()) error {
	if l.isStopping.Load() {
		return ErrStopped
	}
	select {
	case l.posted <- call:
		l.wake()
		return nil
	case <-l.done:
		return ErrStopped
	}
}

// Call is like Post, but waits until call has returned. If it returns ErrStopped, call did not run.
func (l *Loop) Call(call func()) error {
	finished := make(chan struct{}, 1)
	if err := l.Post(func() { call(); finished <- struct{}{} }); err != nil {
		return err
	}
	select {
	case <-finished:
	case <-l.done:
		if len(finished) == 0 {
			return ErrStopped
		}
	}
	return nil
}

func (l *Loop) wake() {
	if l.isWakePending.Swap(true) {
		return
	}
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	if !l.isClosed {
		l.poller.wake()
	}
}

func (l *Loop) close() {
	l.isStopping.Store(true)
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	l.isClosed = true
	l.poller.close()
	close(l.done)
}
