//go:build linux && !portable

package eventloop

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

// coalesceVariable turns the test binary into the forwarder process, and gives its CoalesceInterval.
const coalesceVariable = "RINGTALK_BENCHMARK_COALESCE_INTERVAL"

const listenerCount = 2000

func attachFunc(t testing.TB, loop *Loop, config PortConfig, handle func(clock.Time, netip.AddrPort, []byte)) *Port {
	port, err := loop.Listen(config)
	require.NoError(t, err)
	port.Attach(funcMachine{port.Environment().Scheduler, handle})
	return port
}

func buildListenerAddress(index int, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), port)
}

// BenchmarkForwarderProcess is the child of BenchmarkForwarding. It sends as many copies of each
// datagram as its first field says, to the port in its second field, and stops at zero copies.
func BenchmarkForwarderProcess(b *testing.B) {
	interval, err := time.ParseDuration(os.Getenv(coalesceVariable))
	if err != nil {
		b.Skip("runs only as a child process")
	}
	loop, err := New(Config{CoalesceInterval: interval, IsDedicated: true})
	require.NoError(b, err)
	var port *Port
	sentCount := 0
	port = attachFunc(b, loop, loopbackConfig, func(_ clock.Time, _ netip.AddrPort, datagram []byte) {
		copyCount := binary.BigEndian.Uint16(datagram)
		for range copyCount {
			port.SendDatagram(buildListenerAddress(sentCount%listenerCount, binary.BigEndian.Uint16(datagram[2:])), datagram)
			sentCount++
		}
		if copyCount == 0 {
			loop.Stop()
		}
	})
	loop.Scheduler().AfterFunc(testTimeout, loop.Stop)
	fmt.Fprintln(os.Stderr, port.Address())
	require.NoError(b, loop.Run(b.Context()))
}

// BenchmarkForwarding measures the CPU time of a whole process that only copies 100-byte datagrams
// to listeners, and the mean delay from talker to listener. Each case runs for three seconds.
func BenchmarkForwarding(b *testing.B) {
	for _, load := range []struct{ inputRate, copyCount int }{{100, 9}, {500, 9}, {1667, 9}, {5000, 9}, {50, listenerCount}} {
		for _, interval := range []time.Duration{0, DefaultCoalesceInterval} {
			b.Run(fmt.Sprintf("rate=%d/copies=%d/coalesce=%s", load.inputRate, load.copyCount, interval), func(b *testing.B) {
				child := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=ForwarderProcess", "-test.benchtime=1x")
				child.Env = append(os.Environ(), coalesceVariable+"="+interval.String())
				output, err := child.StderrPipe()
				require.NoError(b, err)
				require.NoError(b, child.Start())
				var address string
				_, err = fmt.Fscanln(output, &address)
				require.NoError(b, err)
				receivedCount, totalDelay := generateLoad(b, netip.MustParseAddrPort(address), load.inputRate, load.copyCount)
				require.NoError(b, child.Wait())
				b.ReportMetric(float64(child.ProcessState.UserTime()+child.ProcessState.SystemTime())/float64(receivedCount), "cpu-ns/datagram")
				b.ReportMetric(float64(totalDelay.Microseconds())/float64(receivedCount), "delay-µs")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// generateLoad sends Poisson arrivals. The listeners have their own loop, which coalesces, so that
// the forwarder does not pay for waking them as it would not on a real network.
func generateLoad(b *testing.B, forwarder netip.AddrPort, inputRate, copyCount int) (receivedCount int, totalDelay time.Duration) {
	listeners, err := New(Config{CoalesceInterval: time.Millisecond})
	require.NoError(b, err)
	var talker *Port
	for index := range listenerCount {
		talker = attachFunc(b, listeners, PortConfig{Address: buildListenerAddress(index, 0), ShareSocket: true},
			func(now clock.Time, _ netip.AddrPort, datagram []byte) {
				receivedCount++
				totalDelay += now.Sub(clock.Time(binary.BigEndian.Uint64(datagram[4:])))
			})
	}
	datagram := make([]byte, 100)
	binary.BigEndian.PutUint16(datagram[2:], talker.Address().Port())
	go func() { _ = listeners.Run(b.Context()) }()

	loop, err := New(Config{})
	require.NoError(b, err)
	talker = attachFunc(b, loop, loopbackConfig, nil)
	sendTime := Now()
	for remainingCount := 3 * inputRate; remainingCount >= 0; remainingCount-- {
		sendTime = sendTime.Add(time.Duration(talker.env.Random.ExpFloat64() * float64(time.Second) / float64(inputRate)))
		loop.Scheduler().NewTimer(func() {
			binary.BigEndian.PutUint16(datagram, uint16(copyCount*min(remainingCount, 1)))
			binary.BigEndian.PutUint64(datagram[4:], uint64(Now()))
			talker.SendDatagram(forwarder, datagram)
		}).ResetAt(sendTime)
	}
	loop.Scheduler().NewTimer(loop.Stop).ResetAt(sendTime.Add(300 * time.Millisecond))
	require.NoError(b, loop.Run(b.Context()))
	listeners.Stop()
	<-listeners.Done()
	return receivedCount, totalDelay
}
