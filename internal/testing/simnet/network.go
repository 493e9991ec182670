// Package simnet is a seeded discrete-event network that drives machine.Machine values.
// The same seed and the same calls give the same execution.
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

var startDate = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Network is a set of hosts and the true time. It is not safe for concurrent use.
type Network struct {
	// BaseDelay is the one-way delay of every datagram, before links and sites add theirs.
	BaseDelay time.Duration
	// SiteDelay is added to a datagram between hosts of different sites.
	SiteDelay time.Duration
	// Filter, if not nil, sees each datagram as it is sent, and drops it by returning false.
	Filter func(Packet) bool
	// StubsCryptography gives hosts that boot afterwards a machine.CryptographyStub. It is off so
	// that simulations run the real handshake; turn it on if CPU time or memory limits their size
	// (journal/control-plane-scale.md).
	StubsCryptography bool

	// shard has the callbacks of AfterFunc, and all hosts unless sites run in parallel.
	shard
	siteShards   []*shard
	shardsBySite map[string]*shard
	logger       *slog.Logger

	hosts          []*Host
	hostsByAddress map[netip.AddrPort]*Host
	addressCount   uint32
	blockCounts    map[route]int
}

// New returns an empty network at time zero with a BaseDelay of 100 µs.
func New(seed uint64) *Network {
	return &Network{
		BaseDelay:      100 * time.Microsecond,
		shard:          shard{random: rand.New(rand.NewPCG(seed, 0x73696d6e6574))},
		logger:         slog.New(slog.DiscardHandler),
		hostsByAddress: map[netip.AddrPort]*Host{},
		blockCounts:    map[route]int{},
	}
}

// Now returns the true time since the network was created.
func (n *Network) Now() time.Duration { return n.now }

// WallClock returns the true date. It starts at 2030-01-01 00:00 UTC.
func (n *Network) WallClock() time.Time { return startDate.Add(n.now) }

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
func (n *Network) Fingerprint() uint64 {
	fingerprint := n.fingerprint
	for _, site := range n.siteShards {
		fingerprint ^= site.fingerprint
	}
	return fingerprint
}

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
	n.scheduleCallback(delay, callback)
}

// RunFor advances the true time by duration.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(func() bool { return false }, duration)
}

// RunUntil processes events until condition holds or timeout has passed, and reports whether it
// holds. It evaluates condition after every event. It must not be called from a callback.
func (n *Network) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline, step := n.now+timeout, n.processNextEntry
	if n.shardsBySite != nil {
		step = n.runWindow
	}
	n.advanceHosts()       // Flush what the caller did to the machines.
	defer n.advanceHosts() // Give the machines the current time before the caller uses them.
	for !condition() {
		if !step(deadline) {
			n.now = max(n.now, deadline)
			return condition()
		}
	}
	return true
}

func (n *Network) advanceHosts() {
	for _, host := range n.hosts {
		host.advanceMachine()
	}
}
