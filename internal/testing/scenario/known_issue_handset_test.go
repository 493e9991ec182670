package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// An error of the wall clock below half the round trip looks like a symmetric link.
func TestWallClockErrorThatHidesAnAsymmetricDelayPlaysNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 20 * time.Millisecond}}, 3)
	slow := f.members[1]
	slow.StepWallClock(-190 * time.Millisecond)
	outage := f.InjectHandsetFault(workload.ActionKill, slow)
	slow.Downlink.Profile.Delay = 400 * time.Millisecond
	outage.End()
	f.RunFor(40 * time.Second)
	f.members[0].PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.RunFor(6 * time.Second)
	maxDelay := f.checkHistory().FrameDelay.Max
	knownissue.ExpectFailure(t, "K90", func(t knownissue.T) { assert.LessOrEqual(t, maxDelay, 400.0) })
}

func TestUnannouncedAddressChangeInASilenceCostsAtMostOneSecond(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	f.RunFor(time.Minute)
	for _, listener := range f.members[1:] {
		listener.ChangeAddress()
	}
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 8 * time.Second})
	f.RunFor(10 * time.Second)
	maxLostCount := 0
	for _, listener := range f.members[1:] {
		maxLostCount = max(maxLostCount, press.FrameCount-listener.PlayedFrames)
	}
	knownissue.ExpectFailure(t, "K98", func(t knownissue.T) {
		assert.LessOrEqual(t, maxLostCount, int(time.Second/wire.FrameDuration))
	})
}

func TestQualityIsCountedOnceIfItsRegistrarFailsBeforeTheAcknowledgement(t *testing.T) {
	f := startSmallGroup(t)
	f.sendShortBursts(1)
	listener := f.members[1]
	name := f.fetchConnections(listener)[0].Server
	registrar := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool { return server.Name() == name })]
	countBursts := func(server *sim.Server) (burstCount uint64) {
		for _, counters := range server.Node.Operations.GetQualityTotals() {
			burstCount += counters[quality.Bursts]
		}
		return burstCount
	}
	f.Block(registrar.Host, listener.Host)
	f.requireWithin(time.Minute, func() bool { return f.fetchConnections(listener)[0].BurstCount > 0 })
	burstCount := countBursts(registrar)
	f.InjectServerFault(workload.ActionKill, registrar)
	f.RunFor(time.Minute)
	for _, server := range f.Servers {
		if server != registrar {
			burstCount += countBursts(server)
		}
	}
	knownissue.ExpectFailure(t, "K25", func(t knownissue.T) { assert.EqualValues(t, len(f.members)-1, burstCount) })
}

func TestMemberWithoutCoverageForFiveSecondsIsNotReached(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(true, f.AddHandsets(2, handset.RelayConfig{}))
	f.InjectHandsetFault(sim.ActionDisconnect, f.members[0])
	f.RunFor(5 * time.Second)
	unreached := f.fetchUnreachedMembers()
	knownissue.ExpectFailure(t, "K26", func(t knownissue.T) { assert.Contains(t, unreached, f.members[0].Name()) })
}

// The talker's clock bounds are those of its fast initiation, and the replica's those of the delayed datagrams after it.
// Until the replica's first clock record arrives, the talker cannot add that difference to the age of its frames.
func TestUplinkThatBecomesSlowDuringAHandshakePlaysNoLateFrame(t *testing.T) {
	const handshakeResponseType = 2
	maxDelays := measureSeeds(t, 8, func(t *testing.T, seed uint64) float64 {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 2, FramesPerDatagram: 1, HandsetLink: lowDelayLink}, 6)
		replica := f.ListReplicas(f.group)[1]
		talker := f.findMemberInSite(replica.Site())
		cut := f.CutAccess(replica, []*sim.Handset{talker})
		f.InjectServerFault(workload.ActionKill, replica).EndAfter(time.Second)
		f.RunFor(20 * time.Second)
		f.startTalking(talker)
		f.RunFor(time.Second)
		cut.End()
		isAnswered := false
		f.Filter = func(packet simnet.Packet) bool {
			talker.Uplink.Profile = lowDelayLink
			if isAnswered && packet.Destination == replica.Host {
				talker.Uplink.Profile.Delay = time.Duration(350+10*seed) * time.Millisecond
			}
			if packet.Source != replica.Host || packet.Destination != talker.Host {
				return true
			}
			isDelivered := !isAnswered
			isAnswered = isAnswered || packet.Datagram[0] == handshakeResponseType
			return isDelivered
		}
		f.requireWithin(20*time.Second, func() bool { return isAnswered })
		// Short cuts make the talker use the new session, and the answers between them refill its repair budget.
		for range 10 {
			for _, other := range f.Servers {
				if other != replica {
					f.CutAccess(other, []*sim.Handset{talker}).EndAfter(450 * time.Millisecond)
				}
			}
			f.RunFor(700 * time.Millisecond)
		}
		f.RunFor(3 * time.Second)
		return f.checkHistory().FrameDelay.Max
	})
	knownissue.ExpectFailure(t, "media-5", func(t knownissue.T) { assert.LessOrEqual(t, slices.Max(maxDelays), 400.0) })
}
