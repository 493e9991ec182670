package eventloop

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// datagramHandler is a machine without timers.
type datagramHandler func(source netip.AddrPort, datagram []byte)

func (h datagramHandler) HandleDatagram(_ clock.Time, source netip.AddrPort, datagram []byte) {
	h(source, datagram)
}

func (datagramHandler) Advance(clock.Time)       {}
func (datagramHandler) NextDeadline() clock.Time { return clock.Never }

func TestShortcutConnectsEachPortToTheServerWithoutASocket(t *testing.T) {
	serverAddress := netip.MustParseAddrPort("192.0.2.1:7000") // No socket has it.
	var loops [3]*Loop
	var ports [5]*Port
	for index := range loops {
		var err error
		loops[index], err = New(Config{CoalesceInterval: DefaultCoalesceInterval})
		require.NoError(t, err)
	}
	replies := make(chan [2]byte, len(ports))
	for index := range ports {
		var err error
		ports[index], err = loops[(index+1)/2].Listen(PortConfig{Address: netip.MustParseAddrPort("127.0.0.1:0")})
		require.NoError(t, err)
		ports[index].Attach(datagramHandler(func(source netip.AddrPort, datagram []byte) {
			if index == 0 && machine.IsInProcess(source) {
				ports[0].SendDatagram(source, datagram)
			} else if source == serverAddress {
				replies <- [2]byte{byte(index), datagram[0]}
			}
		}))
		if index == 0 {
			ports[0].AddShortcut(loops[1], serverAddress)
			ports[0].AddShortcut(loops[2], serverAddress)
		}
	}
	for _, loop := range loops {
		go func() { _ = loop.Run(t.Context()) }()
	}
	for index := 1; index < len(ports); index++ {
		require.NoError(t, ports[index].Call(func() { ports[index].SendDatagram(serverAddress, []byte{byte(index)}) }))
		select {
		case reply := <-replies:
			require.Equal(t, [2]byte{byte(index), byte(index)}, reply)
		case <-time.After(30 * time.Second):
			require.Fail(t, "no reply", "port %d", index)
		}
	}
}
