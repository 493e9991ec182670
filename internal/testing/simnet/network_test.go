package simnet

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/network/netem"
)

// recordingMachine stores the datagrams that it receives.
type recordingMachine struct {
	*clock.Scheduler
	host       *Host
	sender     machine.Sender
	received   []string
	lastSource netip.AddrPort
}

func (m *recordingMachine) HandleDatagram(_ clock.Time, source netip.AddrPort, datagram []byte) {
	m.received, m.lastSource = append(m.received, string(datagram)), source
}

func (m *recordingMachine) sendText(peer *recordingMachine, text string) {
	m.sender.SendDatagram(peer.host.Address(), []byte(text))
}

func startMachine(network *Network, config HostConfig) *recordingMachine {
	host := network.AddHost(config)
	environment := host.Boot()
	started := &recordingMachine{Scheduler: environment.Scheduler, host: host, sender: environment.Sender}
	host.Attach(started)
	return started
}

func startPair() (network *Network, first, second *recordingMachine) {
	network = New(1)
	return network, startMachine(network, HostConfig{}), startMachine(network, HostConfig{})
}

func TestDelayIsSumOfLinksAndSites(t *testing.T) {
	network := New(1)
	network.SiteDelay = 15 * time.Millisecond
	link := netem.Profile{Delay: 30 * time.Millisecond}
	sender := startMachine(network, HostConfig{Site: "east", Link: link})
	receiver := startMachine(network, HostConfig{Site: "west", Link: link})
	sender.sendText(receiver, "a")
	require.True(t, network.RunUntil(func() bool { return len(receiver.received) == 1 }, time.Second))
	assert.Equal(t, 75*time.Millisecond+network.BaseDelay, network.Now())
}

func TestTimerFollowsClockRateError(t *testing.T) {
	for _, rateError := range []int64{-200, 0, 200} {
		network := New(1)
		fired := false
		startMachine(network, HostConfig{RateErrorPPM: rateError}).AfterFunc(100*time.Second, func() { fired = true })
		require.True(t, network.RunUntil(func() bool { return fired }, time.Hour))
		assert.InDelta(t, 100/(1+float64(rateError)/1e6), network.Now().Seconds(), 1e-8)
	}
}

func TestBlockAffectsOneDirection(t *testing.T) {
	network, first, second := startPair()
	network.Block(first.host, second.host)
	first.sendText(second, "blocked")
	second.sendText(first, "reverse")
	network.Unblock(first.host, second.host)
	first.sendText(second, "unblocked")
	network.RunFor(time.Second)
	assert.Equal(t, []string{"reverse"}, first.received)
	assert.Equal(t, []string{"unblocked"}, second.received)
}

func TestPauseDefersDatagramsTimersAndCalls(t *testing.T) {
	network, sender, paused := startPair()
	callCount := 0
	paused.AfterFunc(time.Millisecond, func() { callCount++ })
	paused.host.CallAfter(time.Millisecond, func() { callCount++ })
	paused.host.Pause()
	for range socketBufferLimit + 1 {
		sender.sendText(paused, "a")
	}
	network.RunFor(time.Second)
	assert.Zero(t, callCount+len(paused.received))
	paused.host.Resume()
	assert.Equal(t, 2, callCount)
	assert.Len(t, paused.received, socketBufferLimit)
}

func TestCrashDiscardsCallsAndOutput(t *testing.T) {
	network, crashed, receiver := startPair()
	crashed.host.CallAfter(time.Millisecond, func() { t.Error("a call from before the crash ran") })
	crashed.host.Attach(&recordingMachine{Scheduler: crashed.host.Boot().Scheduler})
	crashed.sendText(receiver, "a")
	network.RunFor(time.Second)
	assert.Empty(t, receiver.received)
}

func TestAddressChangeAndFilterDropDatagrams(t *testing.T) {
	network, sender, receiver := startPair()
	network.Filter = func(packet Packet) bool { return string(packet.Datagram) != "filtered" }
	sender.sendText(receiver, "old address")
	receiver.host.ChangeAddress()
	sender.sendText(receiver, "filtered")
	sender.sendText(receiver, "new address")
	network.RunFor(time.Second)
	assert.Equal(t, []string{"new address"}, receiver.received)
}

func TestCallbacksRunInTimeOrder(t *testing.T) {
	network := New(1)
	var times []time.Duration
	for range 1000 {
		network.AfterFunc(time.Duration(network.Random().IntN(500)), func() { times = append(times, network.Now()) })
	}
	network.RunFor(time.Second)
	assert.Len(t, times, 1000)
	assert.True(t, slices.IsSorted(times))
}
