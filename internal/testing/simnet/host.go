package simnet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/netem"
)

const (
	// socketBufferLimit is the number of datagrams that a paused host holds; it drops the rest.
	socketBufferLimit = 256
	// noWakeup is the wakeupTime of a host that has no timer in the queue.
	noWakeup = time.Duration(clock.Never)
)

// HostConfig describes a host. The zero value has perfect links and an exact clock.
type HostConfig struct {
	Name string
	Site string
	// Link impairs each direction of the host's access link, independently.
	Link netem.Profile
	// RateErrorPPM is how much faster than true time the monotonic clock runs, in parts per million.
	RateErrorPPM int64
}

// Host is a computer that runs one machine at a time.
type Host struct {
	// Uplink and Downlink carry what the host sends and receives. A test may change their fields.
	Uplink, Downlink *netem.Link
	// Access, if not nil, adds a radio and a NAT to the links. Its times are true times.
	Access *netem.Access
	// PacketLimit applies to both directions, outside the host's sockets. A test may change its rate.
	PacketLimit netem.PacketLimit
	// Tunnel, if not nil, follows PacketLimit.
	Tunnel *Tunnel
	// NominalDatagramRate is reported in machine.Load. Unlike SetCapacity, it slows nothing.
	NominalDatagramRate float64

	network  *Network
	shard    *shard
	config   HostConfig
	index    int
	address  netip.AddrPort
	counters Counters
	// sampledTunnel has the counters of Tunnel at tunnelSampledAt.
	sampledTunnel   tunnelCounters
	tunnelSampledAt time.Duration

	clockOrigin     clock.Time
	wallClockOffset time.Duration

	machine    machine.Machine
	crashCount int
	wakeupTime time.Duration
	// inMachine is set while the machine's code is on the call stack.
	inMachine bool

	paused        bool
	heldDatagrams []event
	heldCalls     []func()
	// processor is nil while the host has unlimited capacity and has never stalled.
	processor *processor
}

// AddHost adds a host with a new address and no machine.
func (n *Network) AddHost(config HostConfig) *Host {
	host := &Host{
		Uplink:     netem.NewLink(config.Link, n.random.Uint64()),
		Downlink:   netem.NewLink(config.Link, n.random.Uint64()),
		network:    n,
		shard:      n.selectShard(config.Site),
		config:     config,
		index:      len(n.hosts),
		wakeupTime: noWakeup,
	}
	n.hosts = append(n.hosts, host)
	host.ChangeAddress()
	return host
}

// Name returns the configured name.
func (h *Host) Name() string { return h.config.Name }

// Site returns the configured site.
func (h *Host) Site() string { return h.config.Site }

// Address returns the current address.
func (h *Host) Address() netip.AddrPort { return h.address }

// Random is Network.Random for code that runs inside the host's machine.
func (h *Host) Random() *rand.Rand { return h.shard.random }

// Counters returns the host's traffic totals.
func (h *Host) Counters() Counters { return h.counters }

// ChangeAddress moves the host to a new address. Datagrams for the old one are lost.
func (h *Host) ChangeAddress() { h.SetAddress(h.network.allocateAddress()) }

// SetAddress moves the host to address, taking it from any other host.
func (h *Host) SetAddress(address netip.AddrPort) {
	if h.network.hostsByAddress[h.address] == h {
		delete(h.network.hostsByAddress, h.address)
	}
	if h.Access != nil {
		h.Access.NAT.Reset()
	}
	h.address = address
	h.network.hostsByAddress[address] = h
}

// SetLink replaces the profile of both directions of the access link.
func (h *Host) SetLink(profile netem.Profile) {
	h.Uplink.Profile, h.Downlink.Profile = profile, profile
}

// SetDisconnected blocks or unblocks both directions of the access link.
func (h *Host) SetDisconnected(disconnected bool) {
	h.Uplink.Blocked, h.Downlink.Blocked = disconnected, disconnected
}

// Boot discards any machine and returns the environment for a new one, which the caller passes to
// Attach. The monotonic clock gets a new random origin.
func (h *Host) Boot() machine.Environment {
	h.Crash()
	random := h.network.random
	h.clockOrigin = clock.Time(time.Second) + clock.Time(random.Int64N(int64(1000*time.Hour)))
	scheduler := clock.NewScheduler(h.Now())
	environment := machine.Environment{
		Scheduler:  scheduler,
		Sender:     socket{h, h.crashCount},
		Random:     rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
		Entropy:    h.network.NewEntropy(),
		WallClock:  h.WallClock,
		SampleLoad: func() machine.Load { return h.sampleLoad(scheduler) },
		Logger:     h.network.logger.With("host", h.Name()),
	}
	if h.network.StubsCryptography {
		environment.CryptographyStub = cryptographyStub{}
	}
	return environment
}

// Attach starts to drive a machine that was built on the environment from Boot.
func (h *Host) Attach(attached machine.Machine) {
	h.machine = attached
	h.scheduleWakeup(h.shard.now)
}

// Crash discards the machine with its pending calls and buffered datagrams.
func (h *Host) Crash() {
	h.crashCount++
	h.machine, h.paused, h.heldDatagrams, h.heldCalls = nil, false, nil, nil
	if h.processor != nil {
		h.processor.reset()
	}
}

// IsRunning reports whether the host has a machine and is not paused.
func (h *Host) IsRunning() bool { return h.machine != nil && !h.paused }

// IsPaused reports whether the host is between Pause and Resume.
func (h *Host) IsPaused() bool { return h.paused }

// Pause suspends the machine. Its clock keeps counting and its socket buffer fills.
func (h *Host) Pause() { h.paused = h.machine != nil }

// Resume ends a pause. The seed decides whether timers or buffered datagrams are handled first.
func (h *Host) Resume() {
	datagrams, calls := h.heldDatagrams, h.heldCalls
	h.paused, h.heldDatagrams, h.heldCalls = false, nil, nil
	if h.network.random.IntN(2) == 0 {
		h.advanceMachine()
	}
	for index := range datagrams {
		h.deliverDatagram(&datagrams[index])
	}
	h.advanceMachine()
	for _, call := range calls {
		h.Call(call)
	}
}

// Call runs function as a call into the machine, with an Advance before and after it. The call is
// deferred while the host is paused or busy, and discarded if the host has no machine.
func (h *Host) Call(function func()) {
	h.advanceMachine()
	switch {
	case h.machine == nil:
	case h.paused:
		h.heldCalls = append(h.heldCalls, function)
	case h.inMachine:
		function()
	case h.isBusy():
		h.processor.calls = append(h.processor.calls, function)
		h.scheduleWakeup(h.processor.busyUntil)
	case h.processor != nil && h.processor.cpu != nil:
		h.processor.calls = append(h.processor.calls, function)
		h.requestCore()
	default:
		h.inMachine = true
		function()
		h.inMachine = false
		h.advanceMachine()
	}
}

// CallAfter makes a Call after delay, unless the host crashes first. It models I/O completions.
func (h *Host) CallAfter(delay time.Duration, function func()) {
	crashCount := h.crashCount
	h.shard.scheduleCallback(delay, func() {
		if h.crashCount == crashCount {
			h.Call(function)
		}
	})
}

func (h *Host) receiveDatagram(arrival *event) {
	switch {
	case arrival.isAtAccess:
		h.passAccess(arrival)
	case arrival.destination != h.address:
	case h.processor != nil:
		h.enqueueDatagram(arrival)
		h.advanceMachine()
	default:
		h.deliverDatagram(arrival)
		h.advanceMachine()
	}
}

func (h *Host) deliverDatagram(arrival *event) {
	if h.paused && len(h.heldDatagrams) < socketBufferLimit {
		h.heldDatagrams = append(h.heldDatagrams, event{
			source: arrival.source, datagram: slices.Clone(arrival.datagram),
		})
	}
	if !h.IsRunning() {
		return
	}
	h.counters.PacketsReceived++
	if h.Tunnel != nil {
		h.Tunnel.counters.receivedCount++
	}
	h.counters.BytesReceived += int64(len(arrival.datagram))
	h.inMachine = true
	h.machine.HandleDatagram(h.Now(), arrival.source, arrival.datagram)
	h.inMachine = false
}

// handleWakeup ignores a queue entry that an earlier wakeup has replaced.
func (h *Host) handleWakeup() {
	if h.wakeupTime == h.shard.now {
		h.wakeupTime = noWakeup
		h.advanceMachine()
	}
}

func (h *Host) advanceMachine() {
	if !h.IsRunning() || h.inMachine {
		return
	}
	switch {
	case h.processor == nil:
		h.runTimers()
	case h.isBusy():
		h.scheduleWakeup(h.processor.busyUntil)
	case h.processor.cpu != nil:
		h.requestCore()
	default:
		h.runIteration()
	}
}

func (h *Host) runTimers() {
	running := h.machine // A callback may crash the host during Advance.
	h.inMachine = true
	running.Advance(h.Now())
	h.inMachine = false
	if deadline := running.NextDeadline(); deadline != clock.Never {
		h.scheduleWakeup(h.convertDeadline(deadline))
	}
}

func (h *Host) scheduleWakeup(trueTime time.Duration) {
	if trueTime < h.wakeupTime {
		h.wakeupTime = trueTime
		h.shard.queue.push(queueEntry{time: trueTime, host: h})
	}
}

// socket is the machine.Sender of one boot. It sends nothing after a crash.
type socket struct {
	host       *Host
	crashCount int
}

func (s socket) SendDatagram(destination netip.AddrPort, datagram []byte) {
	if s.crashCount == s.host.crashCount {
		s.host.network.routeDatagram(s.host, destination, datagram)
	}
}
