package eventloop

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestDatagramDoesNotWaitForABacklogOfPostedCalls(t *testing.T) {
	const callCount = 200
	f, runCount, runCountAtArrival := startLoop(t), 0, make(chan int, 1)
	receiver := f.addRecorder(loopbackConfig)
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(receiver.port.Address()))
	require.NoError(t, err)
	defer sender.Close()
	f.runCall(func() {
		receiver.port.Attach(funcMachine{receiver.Scheduler, func(clock.Time, netip.AddrPort, []byte) { runCountAtArrival <- runCount }})
		for range callCount {
			f.PostAsync(func() {
				if runCount++; runCount == 1 {
					_, err := sender.Write([]byte("frame"))
					assert.NoError(t, err)
				}
				time.Sleep(minCallTime)
			})
		}
	})
	assert.Less(t, receiveValue(t, runCountAtArrival), callCount)
	f.runCall(func() { assert.Equal(t, callCount, runCount, "calls run in order") })
}
