package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/simnet"
)

// requireClockBounds checks both sides' intervals against the true clocks, and returns the larger uncertainty.
func (f *fixture) requireClockBounds() (maxUncertainty time.Duration) {
	for _, pair := range [][2]*testNode{{f.server, f.handset}, {f.handset, f.server}} {
		if local, peer := pair[0], pair[1]; local.session != nil {
			converted, uncertainty := local.session.ConvertPeerTime(peer.host.Now())
			if offsetError := converted.Sub(local.host.Now()); offsetError.Abs() > uncertainty {
				f.t.Fatalf("%s at %s: error %s exceeds uncertainty %s", local.host.Name(), f.Now(), offsetError, uncertainty)
			}
			maxUncertainty = max(maxUncertainty, uncertainty)
		}
	}
	return maxUncertainty
}

func TestClockBoundsHoldUnderDriftAsymmetryAndPauses(t *testing.T) {
	for seed := range uint64(100) {
		f := newFixture(t, seed)
		rateError := int64(seed%2*2-1) * clock.MaxRateErrorPPM
		f.server = f.addNode(simnet.HostConfig{Name: "a", RateErrorPPM: rateError}, identity.KindServer)
		f.handset = f.addNode(simnet.HostConfig{Name: "b", RateErrorPPM: -rateError}, identity.KindHandset)
		// One direction has almost no delay, which puts the true offset at the edge of the interval.
		f.BaseDelay = time.Microsecond
		[]*netem.Link{f.handset.host.Uplink, f.handset.host.Downlink}[seed/2%2].Profile = lossyLink
		f.dialServer()
		f.waitUntil(func() bool { f.requireClockBounds(); return f.server.session != nil })
		for range 100 {
			host := []*simnet.Host{f.handset.host, f.server.host}[f.Random().IntN(2)]
			f.exchangeTexts(1)
			if f.Random().IntN(5) == 0 {
				host.Pause()
			}
			f.RunUntil(func() bool { f.requireClockBounds(); return false }, time.Millisecond<<f.Random().IntN(15))
			host.Resume()
			f.requireClockBounds()
		}
	}
}

func TestUncertaintyIsHalfARoundTripAfterARetransmittedHandshake(t *testing.T) {
	const oneWayDelay = 30 * time.Millisecond
	f := newFixture(t, 1)
	f.BaseDelay = oneWayDelay
	f.dropPackets(packetResponse, 4)
	session := f.connectHandset()
	f.exchangeTexts(5)
	require.InDelta(t, oneWayDelay, f.requireClockBounds(), float64(time.Millisecond))
	require.InDelta(t, 2*oneWayDelay, session.RoundTripTime(), float64(time.Millisecond))
	require.InDelta(t, 2*oneWayDelay, f.server.session.RoundTripTime(), float64(time.Millisecond))

	recordCount := 0
	f.Filter = func(packet simnet.Packet) bool {
		if packet.Source == f.server.host && packetType(packet.Datagram[0]) == packetDataWithClock {
			recordCount++
		}
		return true
	}
	f.exchangeTexts(5000)
	require.InDelta(t, 100, recordCount, initialClockRecords+1)
	require.InDelta(t, oneWayDelay, f.requireClockBounds(), float64(time.Millisecond))
}

func TestClockBoundsRecoverFromAViolatedRateAssumption(t *testing.T) {
	for _, step := range []clock.Time{clock.Time(500 * time.Millisecond), clock.Time(-500 * time.Millisecond)} {
		f := newFixture(t, 1)
		dialed := &f.connectHandset().peerClock
		accepted := &f.server.session.peerClock
		// Shifting the stored readings of the server's clock is equivalent to a step of that clock.
		for _, reading := range []*clock.Time{&dialed.lower.peer, &dialed.upper.peer, &accepted.lower.local, &accepted.upper.local} {
			*reading += step
		}
		f.exchangeTexts(200)
		require.Less(t, f.requireClockBounds(), 2*time.Millisecond)
	}
}

func TestAlignedMessagesOfAllHandsetsArriveTogether(t *testing.T) {
	f := newFixture(t, 1)
	var phases []time.Duration
	f.server.Handle(kindCustom, FromAnyone, func(*Session, []byte) {
		phases = append(phases, time.Duration(f.server.now())%alignmentInterval)
	})
	for index, name := range []string{"near", "middle", "far"} {
		link := netem.Profile{Delay: time.Duration(index+1) * 37 * time.Millisecond}
		f.handset = f.addNode(simnet.HostConfig{Name: name, Link: link}, identity.KindHandset)
		session := f.connectHandset()
		latest := f.handset.now().Add(time.Second)
		sendAt := session.AlignSendTime(latest)
		require.True(t, sendAt <= latest && latest.Sub(sendAt) < alignmentInterval)
		f.handset.env.Scheduler.NewTimer(func() { session.Send(kindCustom, nil) }).ResetAt(sendAt)
		f.RunFor(2 * time.Second)
		require.InDelta(t, phases[0], phases[index], float64(time.Millisecond))
	}
}

func TestSendBiasCoversAnUplinkThatSlowsAfterTheInitiation(t *testing.T) {
	f := newFixture(t, 1)
	f.BaseDelay = 10 * time.Millisecond
	session := f.dialServer()
	f.RunFor(f.BaseDelay)
	f.handset.host.Uplink.Profile.Delay = 300 * time.Millisecond
	f.waitUntil(func() bool { return f.server.session != nil })
	f.exchangeTexts(5)

	converted, _ := f.server.session.ConvertPeerTime(f.handset.host.Now())
	offsetError := converted.Sub(f.server.host.Now())
	require.Greater(t, offsetError, 100*time.Millisecond)
	require.InDelta(t, offsetError, session.EstimateSendBias(), float64(10*time.Millisecond))
}

// Frames can overtake the peer's clock records, so the bias must cover the handshake's error without them.
func TestReceiveBiasCoversADelayedHandshakeResponseBeforeTheFirstClockRecord(t *testing.T) {
	const responseDelay = 180 * time.Millisecond
	for name, uplinkDelay := range map[string]time.Duration{"queue": 0, "symmetric link": responseDelay / 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.handset.host.SetLink(netem.Profile{Delay: uplinkDelay})
			f.connectHandset().Close()
			f.RunFor(time.Second)
			f.handset.host.Downlink.Profile.Delay = responseDelay - uplinkDelay
			session := f.dialServer()
			f.waitUntil(session.IsEstablished)

			converted, _ := session.ConvertPeerTime(f.server.host.Now())
			offsetError := converted.Sub(f.handset.host.Now())
			require.InDelta(t, responseDelay/2-uplinkDelay, offsetError, float64(time.Millisecond))
			require.InDelta(t, offsetError, session.EstimateReceiveBias(), float64(15*time.Millisecond))
		})
	}
}
