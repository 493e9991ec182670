package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// The presses cover the handshake with the entry server, its reply, and the handshakes with the replicas.
func TestPressDirectlyAfterJoinOnSlowLinkIsPlayed(t *testing.T) {
	link := netem.Profile{Delay: 115 * time.Millisecond}
	for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{HandsetLink: link, SiteDelay: 15 * time.Millisecond}, 3)
			f.group.Members = append(f.group.Members, "talker")
			require.NoError(t, f.StoreGroups(f.group))
			talker := f.AddHandset(sim.HandsetConfig{Name: "talker"})
			talker.JoinGroup(f.group)
			f.RunFor(delay)
			press := talker.PressButton(f.group, sim.PressConfig{Duration: 5 * time.Second})
			f.RunFor(10 * time.Second)
			require.GreaterOrEqual(t, press.FrameCount, 250)
			for _, listener := range f.members {
				require.Equal(t, press.FrameCount, listener.PlayedFrames)
			}
		})
	}
}
