package client

import (
	"context"
	"fmt"
	"net/netip"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/netem"
)

type (
	// LoopConfig configures a Loop. The zero value is valid.
	LoopConfig = eventloop.Config
	// Impairment injects loss, delay and duplication into a handset's link, for tests.
	Impairment = eventloop.Impairment
	// Delivery is an Impairment's decision on one datagram.
	Delivery = netem.Delivery
	// Time is a reading of the clock of Now.
	Time = clock.Time
	// Timer is a reusable one-shot timer that belongs to the goroutine of a Loop.
	Timer = clock.Timer
)

// Now reads the monotonic clock on which leases and frames expire. It counts suspend time.
func Now() Time { return eventloop.Now() }

// Link says how an InlineHandset reaches the network. The zero value is a socket of its own.
type Link struct {
	// Address is the local address. Port 0 selects a free port.
	Address netip.AddrPort
	// ShareSocket uses one socket for all such handsets of a loop, where the system allows it.
	// Address must then be an IPv4 loopback address that is unique in the loop.
	ShareSocket bool
	Impairment  Impairment
}

// Loop runs any number of handsets on one goroutine.
type Loop struct {
	events  *eventloop.Loop
	stopped chan struct{}
	runErr  error
}

// StartLoop starts a loop without handsets.
func StartLoop(config LoopConfig) (*Loop, error) {
	events, err := eventloop.New(config)
	if err != nil {
		return nil, err
	}
	loop := &Loop{events: events, stopped: make(chan struct{})}
	go func() {
		defer close(loop.stopped)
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

// NewTimer returns a stopped timer. Call it on the loop's goroutine.
func (l *Loop) NewTimer(callback func()) *Timer { return l.events.Scheduler().NewTimer(callback) }

// AddHandset starts a handset. Call it on the loop's goroutine.
func (l *Loop) AddHandset(config Config, link Link) (*InlineHandset, error) {
	config.applyDefaults()
	coreConfig, err := config.buildCoreConfig()
	if err != nil {
		return nil, err
	}
	port, err := l.events.Listen(eventloop.PortConfig{
		Address: link.Address, ShareSocket: link.ShareSocket, Impairment: link.Impairment, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	core, err := handset.New(port.Environment(), coreConfig)
	if err != nil {
		port.Close()
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	port.Attach(core)
	return &InlineHandset{Handset: core, port: port, scheduler: port.Environment().Scheduler}, nil
}

// Close stops the loop and aborts its handsets. It returns the socket error that stopped the loop
// earlier, if any. Any other goroutine may use it, repeatedly.
func (l *Loop) Close() error {
	l.events.Stop()
	<-l.stopped
	return l.runErr
}
