package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestAudioPlaysAfterAHandshakeOnASlowerLinkWithWrongWallClocks(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 2 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 6)
	f.InjectHandsetFault(sim.ActionDisconnect, f.members...).EndAfter(65 * time.Second)
	for _, member := range f.members {
		member.StepWallClock(10 * time.Second)
		member.SetLink(netem.Profile{Delay: 100 * time.Millisecond})
	}
	f.RunFor(70 * time.Second)
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: 3 * time.Second})
	f.RunFor(5 * time.Second)
	assert.Positive(t, press.FrameCount)
	knownissue.ExpectFailure(t, "audio-2", func(t knownissue.T) { assert.Equal(t, press.FrameCount, f.members[1].PlayedFrames) })
}
