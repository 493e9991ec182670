package simnet

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// periodicSender sends datagramCount datagrams 10 ms after each run of its timer.
type periodicSender struct {
	*clock.Scheduler
	runCount int
}

func (*periodicSender) HandleDatagram(clock.Time, netip.AddrPort, []byte) {}

func startPeriodicSender(network *Network, cpu *CPU, datagramCount int) *periodicSender {
	host := network.AddHost(HostConfig{})
	host.SetCapacity(10_000)
	host.ShareCPU(cpu)
	env := host.Boot()
	sender := &periodicSender{Scheduler: env.Scheduler}
	var timer *clock.Timer
	timer = env.Scheduler.AfterFunc(0, func() {
		sender.runCount++
		for range datagramCount {
			env.Sender.SendDatagram(netip.AddrPort{}, make([]byte, machine.AuthTagSize))
		}
		timer.ResetAfter(10 * time.Millisecond)
	})
	host.Attach(sender)
	return sender
}

func TestSharedCPUDelaysTheTimersOfALightlyLoadedHost(t *testing.T) {
	network := New(1)
	cpu := network.AddCPU("", 2)
	light := startPeriodicSender(network, cpu, 0)
	network.RunFor(time.Second)
	assert.InDelta(t, 100, light.runCount, 1)
	assert.InDelta(t, 20*time.Millisecond, cpu.GetBusyTime(), float64(time.Millisecond))
	assert.Less(t, light.PeakLateness(), time.Microsecond)

	// Each of these needs a whole core.
	var heavy *periodicSender
	for range 20 {
		heavy = startPeriodicSender(network, cpu, 98)
	}
	busyTime := cpu.GetBusyTime()
	network.RunFor(10 * time.Second)
	assert.InEpsilon(t, 2*10*time.Second, cpu.GetBusyTime()-busyTime, 0.001)
	assert.InEpsilon(t, 100, heavy.runCount, 0.05)
	assert.Greater(t, light.PeakLateness(), 20*time.Millisecond)
}

func TestBusyLoopsTakeTheirShareOfACPUUntilTheyStop(t *testing.T) {
	network := New(1)
	cpu := network.AddCPU("", 1)
	sender, stop := startPeriodicSender(network, cpu, 118), cpu.StartBusyLoops(3)
	network.RunFor(4800 * time.Millisecond)
	assert.InDelta(t, 100, sender.runCount, 2)
	stop()
	network.RunFor(1200 * time.Millisecond)
	assert.InDelta(t, 200, sender.runCount, 3)
}
