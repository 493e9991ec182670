package netem

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const millisecond = time.Millisecond

var (
	firstPeer  = netip.MustParseAddrPort("192.0.2.1:7000")
	secondPeer = netip.MustParseAddrPort("192.0.2.1:7001")
)

func TestOutagesHaveTheirMeanAndFraction(t *testing.T) {
	const outageCount = 100_000
	outages := NewOutages(40*millisecond, 0.35, 1)
	var latest Interval
	var total time.Duration
	longCount := 0.0
	for range outageCount {
		latest = outages.FindNext(latest.End)
		if total += latest.End - latest.Start; latest.End-latest.Start > 120*millisecond {
			longCount++
		}
	}
	assert.InEpsilon(t, 0.040, total.Seconds()/outageCount, 0.02)
	assert.InEpsilon(t, 0.35, total.Seconds()/latest.End.Seconds(), 0.02)
	assert.InEpsilon(t, 0.0498, longCount/outageCount, 0.05, "the tail is exponential")
	assert.Equal(t, Interval{Never, Never}, NewOutages(0, 0.5, 1).FindNext(time.Hour))
}

func TestTrafficDoesNotChangeTheSchedule(t *testing.T) {
	schedule := Schedule{OutageMean: 40 * millisecond, OutageFraction: 0.2}
	busy, quiet, idle := NewRadio(schedule, DRX{}, 7), NewRadio(schedule, DRX{}, 7), NewRadio(schedule, DRX{}, 7)
	lossCount := 0
	for step := range 100_000 {
		now := time.Duration(step) * millisecond
		_, isDelivered := busy.Transmit(Downlink, now, 100)
		busy.Transmit(Uplink, now, 100)
		if step%100 == 0 {
			_, isDeliveredAlone := quiet.Transmit(Downlink, now, 100)
			require.Equal(t, isDelivered, isDeliveredAlone)
		}
		require.Equal(t, isDelivered, idle.FindOpening(Downlink, now) == now)
		if !isDelivered {
			lossCount++
		}
	}
	assert.InEpsilon(t, 20_000, lossCount, 0.2)
}

func TestTraceQueuesDatagramsInOrder(t *testing.T) {
	trace, queue := Trace{0, 10, 10, 500}, traceQueue{}
	for _, step := range []struct{ arrival, size, departure int }{
		{1, 972, 10}, {2, 472, 10}, // Fills the first opportunity at 10 ms exactly.
		{3, 1200, 10}, {4, 1200, 500}, // The second spans the stall.
		{5, 10, 500},
		{500, 1000, 500}, // The repetition's first opportunity coincides with the last.
		{501, 10, 510}, {1700, 10, 2000},
	} {
		departure := queue.enqueue(trace, time.Duration(step.arrival)*millisecond, step.size)
		assert.Equal(t, time.Duration(step.departure)*millisecond, departure, "arrival at %d ms", step.arrival)
	}
}

func TestEachSeedHasItsOwnTraceOffset(t *testing.T) {
	schedule := Schedule{Traces: [2]Trace{Uplink: {10_000}}}
	waits := map[time.Duration]bool{}
	for seed := range uint64(20) {
		wait, isDelivered := NewRadio(schedule, DRX{}, seed).Transmit(Uplink, 0, 100)
		assert.True(t, isDelivered)
		assert.Equal(t, wait, NewRadio(schedule, DRX{}, seed).FindOpening(Uplink, 0))
		waits[wait] = true
	}
	assert.Len(t, waits, 20)
}

func TestParseTrace(t *testing.T) {
	trace, err := ParseTrace(strings.NewReader("0\r\n 5\n\n5\n9"))
	require.NoError(t, err)
	assert.Equal(t, Trace{0, 5, 5, 9}, trace)
	for text, expected := range map[string]string{
		"": "no time above 0", "0\n0": "no time above 0", "5\n4": "decrease", "1\n-2": "line 2", "1.5": "line 1",
	} {
		_, err := ParseTrace(strings.NewReader(text))
		assert.ErrorContains(t, err, expected)
	}
}

func TestDRXDeliversOncePerCycleUntilTrafficResumes(t *testing.T) {
	const cycle = 320 * millisecond
	radio := NewRadio(Schedule{}, DRX{Inactivity: 400 * millisecond, Cycle: cycle}, 3)
	measureWait := func(direction Direction, now time.Duration) time.Duration {
		wait, _ := radio.Transmit(direction, now, 100)
		return wait
	}
	asleep := radio.drxPhase + 10*cycle + 20*millisecond
	assert.Equal(t, 300*millisecond, measureWait(Downlink, asleep))
	assert.Equal(t, 200*millisecond, measureWait(Downlink, asleep+100*millisecond))
	assert.Zero(t, measureWait(Downlink, asleep+700*millisecond), "the radio has been awake for 400 ms")

	asleep += 10 * cycle
	assert.Zero(t, measureWait(Uplink, asleep))
	assert.Zero(t, measureWait(Downlink, asleep+400*millisecond))
	assert.Positive(t, measureWait(Downlink, asleep+801*millisecond))
}

func TestLostDatagramWakesTheRadio(t *testing.T) {
	access := NewAccess(AccessProfile{DRX: DRX{Inactivity: time.Second, Cycle: time.Second}}, 1)
	assert.Zero(t, access.Receive(&Link{Blocked: true}, time.Minute, firstPeer, 0, 100).Count)
	assert.Equal(t, Delivery{Count: 1}, access.Receive(&Link{}, time.Minute+time.Second, firstPeer, 0, 100))
}

func TestFilteringNAT(t *testing.T) {
	nat := NewNAT(FilteringNAT, 30*time.Second)
	assert.False(t, nat.AcceptsInbound(firstPeer, 0, 0))
	assert.Zero(t, nat.MapOutbound(firstPeer, time.Second))
	assert.False(t, nat.AcceptsInbound(firstPeer, 0, time.Second-1), "the outbound datagram is still on the link")
	assert.True(t, nat.AcceptsInbound(firstPeer, 0, 30*time.Second))
	assert.False(t, nat.AcceptsInbound(secondPeer, 0, 30*time.Second))
	assert.False(t, nat.AcceptsInbound(firstPeer, 0, 31*time.Second), "inbound datagrams do not refresh a mapping")
}

func TestSymmetricNAT(t *testing.T) {
	nat := NewNAT(SymmetricNAT, 30*time.Second)
	var expired []Binding
	nat.OnExpiry = func(binding Binding) { expired = append(expired, binding) }
	first, second := nat.MapOutbound(firstPeer, 0), nat.MapOutbound(secondPeer, 0)
	assert.Equal(t, first, nat.MapOutbound(firstPeer, 20*time.Second))
	assert.True(t, nat.AcceptsInbound(secondPeer, second, 20*time.Second))
	assert.False(t, nat.AcceptsInbound(secondPeer, first, 20*time.Second))
	assert.NotContains(t, []Binding{0, first, second}, nat.MapOutbound(secondPeer, 30*time.Second))
	assert.Equal(t, []Binding{second}, expired)
}

func TestNATTypesFollowTheirFractions(t *testing.T) {
	counts := map[NATType]float64{}
	for seed := range uint64(10_000) {
		counts[NATProfile{FilteringFraction: 0.7, SymmetricFraction: 0.2}.SelectType(seed)]++
	}
	assert.InEpsilonSlice(t, []float64{1000, 7000, 2000}, []float64{counts[NoNAT], counts[FilteringNAT], counts[SymmetricNAT]}, 0.1)
}
