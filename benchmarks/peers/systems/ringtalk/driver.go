package ringtalk

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"ringtalk/benchmarks/peers/harness"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/eventloop"
)

// packetHeaderSize is the size of the IPv4 and UDP headers.
const packetHeaderSize = 28

// driver runs one handset on its own socket and receiving goroutine, as the other systems' clients
// are run. The product's event loop would batch the handsets' wake-ups, and on loopback that saves
// the servers CPU time.
type driver struct {
	socket *net.UDPConn
	// measuresCPU enables counters.CPU, which covers the protocol code and its send system calls.
	measuresCPU bool

	mutex    sync.Mutex
	machine  machine.Machine
	timer    *time.Timer
	counters harness.RelayCounters
}

func (d *driver) createEnvironment() machine.Environment {
	return machine.Environment{
		Scheduler: clock.NewScheduler(eventloop.Now()),
		Sender:    d,
		Random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Entropy:   cryptorand.Reader,
		WallClock: time.Now,
		Logger:    slog.New(slog.DiscardHandler),
	}
}

// SendDatagram implements machine.Sender.
func (d *driver) SendDatagram(destination netip.AddrPort, datagram []byte) {
	d.counters.SentBytes += int64(packetHeaderSize + len(datagram))
	_, _ = d.socket.WriteToUDPAddrPort(datagram, destination) // A failure is equivalent to packet loss.
}

// startMachine delivers datagrams and timer expiries to target until ctx ends.
func (d *driver) startMachine(ctx context.Context, target machine.Machine) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.machine = target
	d.timer = time.AfterFunc(0, func() {
		if ctx.Err() == nil {
			d.runStep(func(clock.Time) {})
		}
	})
	harness.ReceiveDatagrams(ctx, d.socket, func(source netip.AddrPort, datagram []byte) {
		d.runStep(func(now clock.Time) { target.HandleDatagram(now, source, datagram) })
	})
}

// invoke runs operation, which may call the machine.
func (d *driver) invoke(operation func()) {
	d.runStep(func(now clock.Time) {
		d.machine.Advance(now)
		operation()
	})
}

func (d *driver) runStep(input func(now clock.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.measuresCPU {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := harness.ReadCurrentThreadCPU()
		defer func() { d.counters.CPU += harness.ReadCurrentThreadCPU() - start }()
	}
	now := eventloop.Now()
	input(now)
	d.machine.Advance(now)
	d.timer.Reset(min(d.machine.NextDeadline(), now.Add(time.Hour)).Sub(now))
}
