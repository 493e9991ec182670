package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

func TestAudioPlaysAfterAHandshakeOnASlowerLinkWithWrongWallClocks(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 115 * time.Millisecond, 128 * time.Millisecond} {
		for _, wrongClockCount := range []int{1, 6} {
			t.Run(fmt.Sprintf("%v_%d_wrong_clocks", delay, wrongClockCount), func(t *testing.T) {
				f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 2 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 6)
				f.InjectHandsetFault(sim.ActionDisconnect, f.members...).EndAfter(65 * time.Second)
				for _, member := range f.members {
					member.SetLink(netem.Profile{Delay: delay})
				}
				for _, member := range f.members[:wrongClockCount] {
					member.StepWallClock(10 * time.Second)
				}
				f.RunFor(70 * time.Second)
				press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
				f.RunFor(5 * time.Second)
				assert.Positive(t, press.FrameCount)
				for _, listener := range f.members[1:] {
					assert.Equal(t, press.FrameCount, listener.PlayedFrames)
				}
			})
		}
	}
}

// The burst's timely frames need no reduction of the listener's bias, so it applies in full to the delayed ones.
func TestDelaySpikeOnAnAsymmetricLinkWithAWrongWallClockPlaysNoLateFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 5 * time.Millisecond}}, 3)
	listener := f.members[1]
	listener.StepWallClock(time.Hour)
	outage := f.InjectHandsetFault(workload.ActionKill, listener)
	listener.Downlink.Profile.Delay = 200 * time.Millisecond
	outage.End()
	f.RunFor(40 * time.Second)
	f.startTalking(f.members[0])
	for phase := range time.Duration(16) {
		f.RunFor(time.Second)
		listener.Downlink.Profile.Delay = 300*time.Millisecond + phase*10*time.Millisecond
		f.RunFor(300 * time.Millisecond)
		listener.Downlink.Profile.Delay = 200 * time.Millisecond
	}
	f.RunFor(time.Second)
	assert.InDelta(t, 375, f.checkHistory().FrameDelay.Max, 25)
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
	assert.LessOrEqual(t, slices.Max(maxDelays), 400.0)
}
