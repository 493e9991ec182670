package eventloop

import (
	"bytes"
	"cmp"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// maxPausedDatagrams bounds the datagrams kept for a paused machine, as a socket buffer would.
const maxPausedDatagrams = 256

var noEncryption machine.Encryption

// PortConfig configures a Port.
type PortConfig struct {
	// Address is the local address. Port 0 selects a free port. Without an IP address it means all
	// interfaces, for IPv4 and IPv6.
	Address netip.AddrPort
	// ShareSocket makes the port use the loop's one shared socket. Address must then be an IPv4
	// loopback address that is unique in this loop, and its port number is ignored. Where
	// SupportsSharedSocket is false, the port gets its own socket on 127.0.0.1 instead.
	ShareSocket bool
	// SplitsQueues gives the port a kernel buffer per machine.Queue, and lets the loop delay the
	// deferrable datagrams while they are frequent. It has an effect only on Linux, and only for the
	// first socket of a loop.
	SplitsQueues bool
	// PinsReplySource makes a port on all interfaces send to each peer from the local address to which
	// that peer last sent. It has an effect only on Linux.
	PinsReplySource bool
	Impairment      Impairment
	// Logger is passed to the machine. Nil means slog.Default.
	Logger *slog.Logger
}

// Port connects one machine to a Loop, and gives it a network address.
type Port struct {
	loop    *Loop
	config  PortConfig
	env     machine.Environment
	machine machine.Machine
	// countAuthenticated is nil until SetAuthenticationCounter.
	countAuthenticated func() uint64
	// receiver gets the port's datagrams. It is the port itself, unless that is an alias.
	receiver *Port
	// socket is nil once the port is closed.
	socket  *socket
	address netip.AddrPort
	// timer fires at deadline, which is the machine's NextDeadline.
	timer    *clock.Timer
	deadline clock.Time

	idleMeter       idleMeter
	contentionDelay atomic.Int64

	// shortcuts are those of a server's port. shortcutClient identifies any other port in that of its loop, or is zero.
	shortcuts      []*shortcut
	shortcutClient uint32

	isPending bool
	// isExecuting is set during calls into the machine, which must not be nested.
	isExecuting     bool
	isPaused        bool
	pausedDatagrams []pausedDatagram
}

type pausedDatagram struct {
	source  netip.AddrPort
	content []byte
}

// Listen opens a port. It discards datagrams until Attach.
func (l *Loop) Listen(config PortConfig) (*Port, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	p := &Port{loop: l, config: config}
	p.receiver = p
	if err := p.bind(config.Address); err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never returns an error.
	p.env = machine.Environment{
		Scheduler:  clock.NewScheduler(Now()),
		Sender:     p,
		Random:     rand.New(rand.NewChaCha8(seed)),
		Entropy:    cryptorand.Reader,
		WallClock:  time.Now,
		SampleLoad: p.sampleLoad,
		Logger:     config.Logger,
	}
	p.timer = l.scheduler.NewTimer(p.markPending)
	return p, nil
}

// Environment returns the environment with which to construct this port's machine.
func (p *Port) Environment() machine.Environment { return p.env }

// Address returns the bound address, with the actual port number.
func (p *Port) Address() netip.AddrPort { return p.address }

// Attach starts to drive m.
func (p *Port) Attach(m machine.Machine) {
	p.machine = m
	p.markPending()
}

// Invoke runs call, which may use the machine, at once. The machine's clock is current during the
// call, and its output is sent in the same iteration of the loop. It may be used from any callback
// on the loop's goroutine, including those of this machine.
func (p *Port) Invoke(call func()) {
	if !p.isExecuting {
		p.env.Scheduler.SetTime(Now())
		p.isExecuting = true
		defer func() { p.isExecuting = false }()
		if p.isRunnable() {
			p.machine.Advance(p.env.Scheduler.Now())
		}
	}
	call()
	p.markPending()
}

// Activate lets another machine's HandleDatagram pass input to this port's machine, which is advanced in the same
// iteration of the loop. It returns false if that machine is not running.
func (p *Port) Activate() bool {
	if !p.isRunnable() {
		return false
	}
	p.env.Scheduler.SetTime(p.loop.scheduler.Now())
	p.markPending()
	return true
}

// Post is Loop.Post of Invoke(call). It is safe for concurrent use.
func (p *Port) Post(call func()) error { return p.loop.Post(func() { p.Invoke(call) }) }

// Call is Loop.Call of Invoke(call). It is safe for concurrent use.
func (p *Port) Call(call func()) error { return p.loop.Call(func() { p.Invoke(call) }) }

// SetAuthenticationCounter names a count that rises with each datagram that the machine authenticates. Only those then
// change the source address that PortConfig.PinsReplySource selects for the datagrams of SendPlaintext.
func (p *Port) SetAuthenticationCounter(count func() uint64) { p.countAuthenticated = count }

// Pause stops the machine's timers and input, like SIGSTOP. Its clock continues.
func (p *Port) Pause() { p.isPaused = true }

// Resume ends a pause, and delivers the first 256 datagrams that arrived during it.
func (p *Port) Resume() {
	p.isPaused = false
	p.markPending()
}

// Close removes the machine from the loop without calling it again, like a crash. Datagrams that it
// has already passed to its Sender are still sent, unless an Impairment is delaying them.
func (p *Port) Close() {
	p.unbind()
	p.leaveShortcut()
	p.timer.Stop()
	p.pausedDatagrams = nil
}

// SendDatagram implements machine.Sender.
func (p *Port) SendDatagram(destination netip.AddrPort, datagram []byte) {
	p.SendPlaintext(destination, datagram, &noEncryption)
}

// SendPlaintext implements machine.EncryptingSender.
func (p *Port) SendPlaintext(destination netip.AddrPort, datagram []byte, encryption *machine.Encryption) {
	if p.trySendInProcess(destination, datagram, encryption) {
		return
	}
	impair := p.config.Impairment.Outbound
	if impair == nil {
		p.transmit(destination, datagram, encryption)
		return
	}
	delivery, alias := impair(destination, encryption.ComputeSealedSize(datagram))
	if sender := cmp.Or(alias, p); isImmediate(delivery) {
		sender.transmit(destination, datagram, encryption)
	} else {
		p.loop.delayed.schedule(delivery, (*Port).transmitSealed, sender, destination, encryption.Seal(datagram))
	}
}

func (p *Port) transmit(destination netip.AddrPort, datagram []byte, encryption *machine.Encryption) {
	var source netip.Addr
	switch {
	case p.socket == nil:
		return
	case p.socket.isShared():
		source = p.address.Addr()
	case p.socket.replySources != nil:
		if encryption != &noEncryption {
			source = p.socket.sessionSources.findSource(destination)
		}
		if !source.IsValid() {
			source = p.socket.replySources.findSource(destination)
		}
	}
	p.loop.poller.send(p.socket, source, destination, datagram, encryption)
}

func (p *Port) transmitSealed(destination netip.AddrPort, datagram []byte) {
	p.transmit(destination, datagram, &noEncryption)
}

// receive accepts a datagram that arrived no later than now.
func (p *Port) receive(now clock.Time, source netip.AddrPort, datagram []byte) {
	p.loop.scheduler.SetTime(now)
	if impair := p.config.Impairment.Inbound; impair != nil {
		p.loop.delayed.schedule(impair(source, len(datagram)), (*Port).deliver, p.receiver, source, datagram)
	} else {
		p.receiver.deliver(source, datagram)
	}
}

func (p *Port) deliver(source netip.AddrPort, datagram []byte) {
	if p.isRunnable() {
		now := p.loop.scheduler.Now()
		if p.config.Impairment.Inbound != nil && !p.config.SplitsQueues { // A server plays no frames.
			now = Now() // A stall among many delayed datagrams would otherwise let expired frames play.
		}
		p.isExecuting = true
		p.machine.HandleDatagram(now, source, datagram)
		p.isExecuting = false
		p.markPending()
	} else if p.isPaused && len(p.pausedDatagrams) < maxPausedDatagrams {
		p.pausedDatagrams = append(p.pausedDatagrams, pausedDatagram{source, bytes.Clone(datagram)})
	}
}

func (p *Port) isRunnable() bool { return p.machine != nil && p.socket != nil && !p.isPaused }

func (p *Port) markPending() {
	if !p.isPending {
		p.isPending = true
		p.loop.pendingPorts = append(p.loop.pendingPorts, p)
	}
}

func (p *Port) advance() {
	if !p.isPaused && p.pausedDatagrams != nil {
		datagrams := p.pausedDatagrams
		p.pausedDatagrams = nil
		for _, datagram := range datagrams {
			p.deliver(datagram.source, datagram.content)
		}
	}
	if !p.isRunnable() {
		return
	}
	p.isExecuting = true
	p.machine.Advance(Now())
	p.isExecuting = false
	p.contentionDelay.Store(int64(p.env.Scheduler.ContentionDelay()))
	switch deadline := p.machine.NextDeadline(); {
	case deadline == clock.Never:
		p.timer.Stop()
	case deadline != p.deadline || !p.timer.IsArmed():
		p.deadline = deadline
		p.timer.ResetAt(deadline)
	}
}
