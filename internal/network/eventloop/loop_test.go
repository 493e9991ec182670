package eventloop

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/netem"
)

const testTimeout = 20 * time.Second

var loopbackConfig = PortConfig{Address: netip.MustParseAddrPort("127.0.0.1:0")}

func buildSharedConfig(host byte) PortConfig {
	return PortConfig{Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, host}), 0), ShareSocket: true}
}

// recorder is a machine that passes its datagrams to the test.
type recorder struct {
	*clock.Scheduler
	port      *Port
	datagrams chan pausedDatagram
}

func (r *recorder) HandleDatagram(_ clock.Time, source netip.AddrPort, datagram []byte) {
	r.datagrams <- pausedDatagram{source, bytes.Clone(datagram)}
}

// funcMachine is a machine whose HandleDatagram is a function.
type funcMachine struct {
	*clock.Scheduler
	handle func(now clock.Time, source netip.AddrPort, datagram []byte)
}

func (m funcMachine) HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte) {
	m.handle(now, source, datagram)
}

type fixture struct {
	*Loop
	t *testing.T
}

func startLoop(t *testing.T) fixture {
	return startLoopWithConfig(t, Config{CoalesceInterval: DefaultCoalesceInterval, IsDedicated: true})
}

func startLoopWithConfig(t *testing.T, config Config) fixture {
	loop, err := New(config)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- loop.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, receiveValue(t, result)) })
	return fixture{loop, t}
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
	}
	return value
}

func (f fixture) runCall(call func()) { require.NoError(f.t, f.Call(call)) }

func (f fixture) addRecorder(config PortConfig) *recorder {
	r := &recorder{datagrams: make(chan pausedDatagram, 1024)}
	var err error
	f.runCall(func() { r.port, err = f.Listen(config) })
	require.NoError(f.t, err)
	r.Scheduler = r.port.Environment().Scheduler
	f.runCall(func() { r.port.Attach(r) })
	return r
}

func (f fixture) sendText(sender *recorder, destination netip.AddrPort, text string) {
	require.NoError(f.t, sender.port.Call(func() { sender.port.SendDatagram(destination, []byte(text)) }))
}

func (f fixture) requireDelivery(sender, receiver *recorder, text string) {
	f.t.Helper()
	f.sendText(sender, receiver.port.Address(), text)
	require.Equal(f.t, pausedDatagram{sender.port.Address(), []byte(text)}, receiveValue(f.t, receiver.datagrams))
}

func TestEveryPortHasItsOwnAddress(t *testing.T) {
	f := startLoop(t)
	var recorders []*recorder
	for _, config := range []PortConfig{loopbackConfig, buildSharedConfig(1), buildSharedConfig(2), loopbackConfig} {
		recorders = append(recorders, f.addRecorder(config))
	}
	for _, sender := range recorders {
		for index, receiver := range recorders {
			f.requireDelivery(sender, receiver, strconv.Itoa(index))
		}
	}
}

func TestBatchSurvivesInvalidDestinationsAndOversizedDatagrams(t *testing.T) {
	f := startLoop(t)
	sender, receiver := f.addRecorder(loopbackConfig), f.addRecorder(loopbackConfig)
	f.runCall(func() {
		for index := range 100 {
			sender.port.SendDatagram(loopbackConfig.Address, []byte("port 0 is invalid"))
			sender.port.SendDatagram(receiver.port.Address(), []byte{byte(index)})
		}
		sender.port.SendDatagram(receiver.port.Address(), make([]byte, 2000))
	})
	for index := range 100 {
		require.Equal(t, []byte{byte(index)}, receiveValue(t, receiver.datagrams).content)
	}
	require.Greater(t, len(receiveValue(t, receiver.datagrams).content), machine.MaxDatagramSize)
}

func TestRebindAndClose(t *testing.T) {
	for _, configs := range [][2]PortConfig{{loopbackConfig, loopbackConfig}, {buildSharedConfig(1), buildSharedConfig(2)}} {
		f := startLoop(t)
		moving, peer := f.addRecorder(configs[0]), f.addRecorder(loopbackConfig)
		oldAddress := moving.port.Address()
		f.runCall(func() { assert.NoError(t, moving.port.Rebind(configs[1].Address)) })
		require.NotEqual(t, oldAddress, moving.port.Address())
		f.requireDelivery(peer, moving, "to the new address")
		f.requireDelivery(moving, peer, "from the new address")

		require.NoError(t, moving.port.Call(func() {
			moving.AfterFunc(0, func() { t.Error("a timer fired after Close") })
			moving.port.SendDatagram(peer.port.Address(), []byte("before Close"))
			moving.port.Close()
			moving.port.SendDatagram(peer.port.Address(), []byte("after Close"))
		}))
		require.Equal(t, "before Close", string(receiveValue(t, peer.datagrams).content))
		f.requireDelivery(peer, peer, "next")
	}
}

func TestListenReportsAnAddressInUse(t *testing.T) {
	f := startLoop(t)
	address := f.addRecorder(loopbackConfig).port.Address()
	f.runCall(func() {
		_, err := f.Listen(PortConfig{Address: address})
		assert.ErrorContains(t, err, address.String())
	})
}

func TestPauseDefersTimersAndDatagrams(t *testing.T) {
	f := startLoop(t)
	sender, paused := f.addRecorder(loopbackConfig), f.addRecorder(loopbackConfig)
	fired := make(chan bool, 1)
	require.NoError(t, paused.port.Post(func() {
		paused.AfterFunc(0, func() { fired <- true })
		paused.port.Pause()
	}))
	f.sendText(sender, paused.port.Address(), "buffered")
	for bufferedCount := 0; bufferedCount == 0; {
		f.runCall(func() { bufferedCount = len(paused.port.pausedDatagrams) })
		require.Zero(t, len(fired)+len(paused.datagrams))
	}
	f.runCall(paused.port.Resume)
	require.Equal(t, "buffered", string(receiveValue(t, paused.datagrams).content))
	receiveValue(t, fired)
}

func TestImpairmentDropsDelaysAndDuplicates(t *testing.T) {
	const delay = 10 * time.Millisecond
	f := startLoop(t)
	r := f.addRecorder(loopbackConfig)
	var delivery netem.Delivery
	impairment := Impairment{
		Inbound:  func(netip.AddrPort, int) netem.Delivery { return delivery },
		Outbound: func(netip.AddrPort, int) (netem.Delivery, *Port) { return delivery, nil },
	}
	f.runCall(func() { r.port.SetImpairment(impairment) })
	f.sendText(r, r.port.Address(), "lost")
	f.runCall(func() { delivery = netem.Delivery{Count: 2, Delays: [2]time.Duration{delay, delay}} })
	sentAt := Now()
	f.sendText(r, r.port.Address(), "duplicated")
	for range 4 {
		require.Equal(t, "duplicated", string(receiveValue(t, r.datagrams).content))
		require.GreaterOrEqual(t, Now().Sub(sentAt), 2*delay)
	}
}

func TestTimerFiresWithoutOtherEvents(t *testing.T) {
	r := startLoop(t).addRecorder(loopbackConfig)
	firedAt, deadline := make(chan clock.Time, 1), Now().Add(30*time.Millisecond)
	require.NoError(t, r.port.Post(func() { r.NewTimer(func() { firedAt <- r.Now() }).ResetAt(deadline) }))
	require.GreaterOrEqual(t, receiveValue(t, firedAt), deadline)
}

func TestConcurrentCallsRunOnceOrReportErrStopped(t *testing.T) {
	f := startLoop(t)
	executedCount, succeeded := 0, make(chan bool, 100_000)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for f.Call(func() {
				if executedCount++; executedCount == 5000 {
					f.Stop()
				}
			}) == nil {
				succeeded <- true
			}
		})
	}
	receiveValue(t, f.Done())
	callers.Wait()
	require.Len(t, succeeded, executedCount)
	require.ErrorIs(t, f.Post(func() {}), ErrStopped)
}

// A loop that blocks outside the Go scheduler must not stall garbage collection, the runtime's
// network poller or its timers.
func TestLoadedLoopLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{1, 2} {
		for _, period := range []time.Duration{1, time.Millisecond} {
			runtime.GOMAXPROCS(processorCount)
			f := startLoop(t)
			r := f.addRecorder(loopbackConfig)
			var timer *clock.Timer
			require.NoError(t, r.port.Post(func() { timer = r.AfterFunc(0, func() { timer.ResetAfter(period) }) }))
			wallDeadline := time.Now().Add(testTimeout)
			time.Sleep(2 * loadWindow)
			runtime.GC()
			require.True(t, time.Now().Before(wallDeadline), "a runtime timer or a collection has stalled")

			connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(r.port.Address()))
			require.NoError(t, err)
			require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
			require.NoError(t, r.port.Post(func() {
				r.AfterFunc(20*time.Millisecond, func() { r.port.SendDatagram(connection.LocalAddr().(*net.UDPAddr).AddrPort(), []byte{1}) })
			}))
			_, err = connection.Read(make([]byte, 1))
			require.NoError(t, errors.Join(err, connection.Close()))
			f.Stop()
			receiveValue(t, f.Done())
		}
	}
}

func TestLoadedLoopOfALibraryReleasesItsProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for _, interval := range []time.Duration{0, 20 * time.Millisecond} {
		f := startLoopWithConfig(t, Config{CoalesceInterval: interval})
		r := f.addRecorder(loopbackConfig)
		var timer *clock.Timer
		require.NoError(t, r.port.Post(func() {
			r.port.Attach(funcMachine{r.Scheduler, func(clock.Time, netip.AddrPort, []byte) {}})
			timer = r.AfterFunc(0, func() {
				for range 16 {
					r.port.SendDatagram(r.port.Address(), []byte{0})
				}
				timer.ResetAfter(2 * time.Millisecond)
			})
		}))
		for isLoaded := false; !isLoaded; time.Sleep(time.Millisecond) {
			f.runCall(func() { isLoaded = f.pacer.isLoaded() })
		}
		// Only this goroutine runs while the loop waits. A loop that kept its processor would always count.
		samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
		const sampleCount = 200
		releasedCount := 0
		for range sampleCount {
			time.Sleep(time.Millisecond)
			if metrics.Read(samples); samples[0].Value.Uint64() == 1 {
				releasedCount++
			}
		}
		require.Greater(t, releasedCount, sampleCount/20, "coalescing interval %s", interval)
		f.Stop()
		receiveValue(t, f.Done())
	}
}
