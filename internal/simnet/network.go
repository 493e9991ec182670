// Package simnet is a seeded discrete-event network that drives machine.Machine values on one
// goroutine. The same seed and the same calls give the same execution.
//
//	network := simnet.New(1)
//	host := network.AddHost(simnet.HostConfig{Name: "a"})
//	host.Attach(newMachine(host.Boot()))
//	network.RunFor(time.Second)
//
// Between Run calls a test may call a running host's machine directly. During a run, code that
// calls into a machine from outside it must use Host.Call.
package simnet

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"
)

// Network is a set of hosts and the true time. It is not safe for concurrent use.
type Network struct {
	// BaseDelay is the one-way delay of every datagram, before links and sites add theirs.
	BaseDelay time.Duration
	// SiteDelay is added to a datagram between hosts of different sites.
	SiteDelay time.Duration
	// Filter, if not nil, sees each datagram as it is sent, and drops it by returning false.
	Filter func(Packet) bool

	now         time.Duration
	random      *rand.Rand
	logger      *slog.Logger
	queue       eventQueue
	freeEvents  []*event
	fingerprint uint64

	hosts          []*Host
	hostsByAddress map[netip.AddrPort]*Host
	addressCount   uint32
	blockCounts    map[route]int
}

// New returns an empty network at time zero with a BaseDelay of 100 µs.
func New(seed uint64) *Network {
	return &Network{
		BaseDelay:      100 * time.Microsecond,
		random:         rand.New(rand.NewPCG(seed, 0x73696d6e6574)),
		logger:         slog.New(slog.DiscardHandler),
		hostsByAddress: map[netip.AddrPort]*Host{},
		blockCounts:    map[route]int{},
	}
}

// Now returns the true time since the network was created.
func (n *Network) Now() time.Duration { return n.now }

// WallClock returns the true date. It starts at 2030-01-01 00:00 UTC.
func (n *Network) WallClock() time.Time {
	return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).Add(n.now)
}

// Random returns the network's seeded generator.
func (n *Network) Random() *rand.Rand { return n.random }

// NewEntropy returns a seeded source of key material.
func (n *Network) NewEntropy() io.Reader {
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(n.random.Uint32())
	}
	return rand.NewChaCha8(seed)
}

// Fingerprint returns a hash of the time, sender and size of every datagram sent so far.
// Two executions with different fingerprints have diverged.
func (n *Network) Fingerprint() uint64 { return n.fingerprint }

// Logger returns the logger from which each host's logger derives.
func (n *Network) Logger() *slog.Logger { return n.logger }

// SetLogOutput makes hosts that boot afterwards log to output, with the true time on each record.
func (n *Network) SetLogOutput(output io.Writer, level slog.Level) {
	n.logger = slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: level,
		ReplaceAttr: func(groups []string, attribute slog.Attr) slog.Attr {
			if len(groups) == 0 && attribute.Key == slog.TimeKey {
				return slog.Duration("t", n.now.Round(time.Microsecond))
			}
			return attribute
		},
	}))
}

// AfterFunc runs callback after delay, outside any machine.
func (n *Network) AfterFunc(delay time.Duration, callback func()) {
	n.queue.push(queueEntry{time: n.now + max(delay, 0), event: &event{callback: callback}})
}

// RunFor advances the true time by duration.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(func() bool { return false }, duration)
}

// RunUntil processes events until condition holds or timeout has passed, and reports whether it
// holds. It evaluates condition after every event. It must not be called from a callback.
func (n *Network) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := n.now + timeout
	n.advanceHosts()       // Flush what the caller did to the machines.
	defer n.advanceHosts() // Give the machines the current time before the caller uses them.
	for !condition() {
		if len(n.queue.entries) == 0 || n.queue.entries[0].time > deadline {
			n.now = max(n.now, deadline)
			return condition()
		}
		n.processEntry(n.queue.pop())
	}
	return true
}

func (n *Network) advanceHosts() {
	for _, host := range n.hosts {
		host.advanceMachine()
	}
}

func (n *Network) processEntry(entry queueEntry) {
	n.now = entry.time
	switch {
	case entry.event == nil:
		entry.host.handleWakeup()
	case entry.host == nil:
		entry.event.callback()
	default:
		entry.host.receiveDatagram(entry.event)
		n.freeEvents = append(n.freeEvents, entry.event)
	}
}
