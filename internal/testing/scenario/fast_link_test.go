package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// A source can lack a batch that another parent has. On fast links the players skip that batch long
// before its deadline, so the other parent must be asked earlier. Otherwise a whole site loses it.
func TestBatchThatTheSourceLacksIsRepairedOnFastLinks(t *testing.T) {
	const memberCount = 100
	link := netem.Profile{Delay: 200 * time.Microsecond, Jitter: time.Millisecond, LossPercent: 5}
	config := sim.Config{ServerCount: 6, RangeCount: 2, SiteDelay: 10 * time.Millisecond, HandsetLink: link, ServerLink: link}
	f := startGroupOnLinks(t, config, memberCount)
	for range 80 {
		f.members[1].PressButton(f.group, sim.PressConfig{Duration: 800 * time.Millisecond})
		f.RunFor(1200 * time.Millisecond)
	}
	report := f.checkHistory()
	require.Positive(t, report.ExpectedFrames)
	require.Less(t, int(report.LostFrames), memberCount/3, "fewer lost frames than one site has listeners")
}
