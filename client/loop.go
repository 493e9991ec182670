package client

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
)

// LoopConfig configures a Loop. The zero value is valid.
type LoopConfig struct {
	// CoalesceInterval is the longest time by which a busy loop delays an event in order to handle
	// several in one wake-up. A lightly loaded loop never delays. Zero disables coalescing.
	CoalesceInterval time.Duration
	// IsDedicated lets a busy loop keep one of the GOMAXPROCS processors while it waits, which makes its
	// wake-ups cheaper. Raise GOMAXPROCS by one for each such loop.
	IsDedicated bool
}

// Link says how an InlineHandset reaches the network.
type Link struct {
	// Address is the local address of the handset's socket. The zero value selects a free port.
	Address netip.AddrPort
}

// Loop runs any number of handsets on one goroutine.
type Loop struct {
	events *eventloop.Loop
	// feed is nil unless the loop is a gateway's.
	feed *handset.Feed
	// lifetime ends when the loop has stopped.
	lifetime context.Context
	stop     func()
	runErr   error
	// stateWriters counts the goroutines that write to the stores of the handsets.
	stateWriters sync.WaitGroup
	// abortedSavers has, by handset ID, the stateSavers that still write after InlineHandset.Abort.
	abortedSavers sync.Map
}

// StartLoop starts a loop without handsets.
func StartLoop(config LoopConfig) (*Loop, error) {
	return startLoop(eventloop.Config{
		CoalesceInterval: config.CoalesceInterval, CoalescesCalls: true, IsDedicated: config.IsDedicated,
	})
}

func startLoop(config eventloop.Config) (*Loop, error) {
	events, err := eventloop.New(config)
	if err != nil {
		return nil, err
	}
	lifetime, markStopped := context.WithCancel(context.Background())
	loop := &Loop{events: events, lifetime: lifetime, stop: events.Stop}
	go func() {
		defer markStopped()
		loop.runErr = events.Run(context.Background())
	}()
	return loop, nil
}

// Call runs operation on the loop's goroutine and returns its result, or ErrClosed. Any other
// goroutine may use it.
func (l *Loop) Call(operation func() error) (err error) {
	if l.events.Call(func() { err = operation() }) != nil {
		return ErrClosed
	}
	return err
}

// Post is like Call, but does not wait for operation. Operations run in order.
func (l *Loop) Post(operation func()) error {
	if l.events.Post(operation) != nil {
		return ErrClosed
	}
	return nil
}

// NewTimer returns a stopped timer. Call it on the loop's goroutine.
func (l *Loop) NewTimer(callback func()) *Timer {
	return &Timer{l.events.Scheduler().NewTimer(callback)}
}

// AddHandset starts a handset. Call it on the loop's goroutine, where it calls Load of the handset's stores.
func (l *Loop) AddHandset(config Config, link Link) (*InlineHandset, error) {
	return l.addHandset(config, eventloop.PortConfig{Address: link.Address}, l.loadStates)
}

// addHandset calls load for the result of loadStates, if config is valid.
func (l *Loop) addHandset(
	config Config, portConfig eventloop.PortConfig, load func(Config) stateSavers,
) (*InlineHandset, error) {
	config.applyDefaults()
	coreConfig, err := config.buildCoreConfig()
	if err != nil {
		return nil, err
	}
	servers, err := parseServerList(config)
	if err != nil {
		return nil, err
	}
	if coreConfig.Servers = servers.literals; len(servers.resolvers) > 0 {
		coreConfig.RefreshServers = servers.refreshAddresses
	}
	portConfig.Logger = config.Logger
	port, err := l.events.Listen(portConfig)
	if err != nil {
		return nil, err
	}
	savers := load(config)
	savers.alarmSaver.start(l, EventAlarmStoreFailed, config, port.Post)
	savers.burstSaver.beforeSave = config.BeforeBurstSave
	savers.burstSaver.start(l, EventBurstStoreFailed, config, port.Post)
	savers.receiptSaver.start(l, "", config, port.Post)
	coreConfig.SaveAlarms = savers.alarmSaver.scheduleSave
	if len(savers.burstSaver.slots) > 0 {
		coreConfig.SaveBursts = savers.burstSaver.scheduleSave
	}
	if len(savers.receiptSaver.slots) > 0 {
		coreConfig.SaveReceipts = savers.receiptSaver.scheduleSave
	}
	inline := &InlineHandset{loop: l, port: port, scheduler: port.Environment().Scheduler, stateSavers: savers}
	env, attach := port.Environment(), func(core *handset.Handset) { port.Attach(core) }
	if !config.DisableFallback {
		inline.fallback, env = newFallback(l.lifetime, config, port)
		attach = inline.fallback.attach
	}
	if inline.core, err = handset.New(env, coreConfig); err != nil {
		inline.leaveLoop()
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	savers.alarmSaver.restoreStates(inline.core.RestoreAlarms, port.Post)
	savers.burstSaver.restoreStates(inline.core.RestoreBursts, port.Post)
	savers.receiptSaver.restoreStates(inline.core.RestoreReceipts, port.Post)
	inline.core.Recordings().SetReceiptSaveQueue(func() bool { return savers.receiptSaver.writerCount.Load() > 0 })
	inline.core.Recordings().SetUploadSaveQueue(func() bool { return savers.burstSaver.writerCount.Load() > 0 })
	servers.onResolved = func() { _ = port.Post(inline.core.NotifyNetworkChange) } // It fails only after Close.
	attach(inline.core)
	return inline, nil
}

// Close stops the loop and aborts its handsets. It returns the socket error that stopped the loop
// earlier, if any. Any other goroutine may use it, repeatedly.
func (l *Loop) Close() error {
	l.stop()
	<-l.lifetime.Done()
	l.stateWriters.Wait()
	return l.runErr
}
