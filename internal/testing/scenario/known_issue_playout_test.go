package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestPressDirectlyAfterJoinOnSlowLinkIsPlayed(t *testing.T) {
	link := netem.Profile{Delay: 115 * time.Millisecond}
	f := startGroupOnLinks(t, sim.Config{HandsetLink: link, SiteDelay: 15 * time.Millisecond}, 3)
	f.group.Members = append(f.group.Members, "talker")
	require.NoError(t, f.StoreGroups(f.group))
	talker := f.AddHandset(sim.HandsetConfig{Name: "talker"})
	talker.JoinGroup(f.group)
	press := talker.PressButton(f.group, sim.PressConfig{Duration: 5 * time.Second})
	f.RunFor(10 * time.Second)
	require.GreaterOrEqual(t, press.FrameCount, 250)
	playedCount := findMinPlayedFrames(f.members)
	knownissue.ExpectFailure(t, "core-9", func(t knownissue.T) { assert.Equal(t, press.FrameCount, playedCount) })
}

func findMinPlayedFrames(listeners []*sim.Handset) int {
	return slices.MinFunc(listeners, func(a, b *sim.Handset) int { return a.PlayedFrames - b.PlayedFrames }).PlayedFrames
}

func TestRejoinAtStartOfBurstRepeatsNoFrame(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 10 * time.Millisecond}}, 3)
	listener := f.members[1]
	playedSequences := map[uint32]bool{}
	listener.OnFrame = func(frame handset.Frame) { playedSequences[frame.Sequence] = true }
	f.startTalking(f.members[0])
	f.requireWithin(time.Second, func() bool { return listener.PlayedFrames >= 5 })
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(30 * time.Millisecond)
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(time.Second)
	knownissue.ExpectFailure(t, "audio-5", func(t knownissue.T) { assert.Zero(t, listener.PlayedFrames-len(playedSequences)) })
}

// SetSelection makes these calls, within one event, when it replaces a scan list.
func TestLeftGroupsDoNotCountTowardTheGroupLimit(t *testing.T) {
	const groupCount = 200
	f := startCluster(t, 3)
	scanner := f.AddHandset(sim.HandsetConfig{Name: "scanner"})
	joinGroups := func(prefix string) (joinedCount int) {
		for index := range groupCount {
			if scanner.Core.Join(fmt.Sprint(prefix, index)) == nil {
				joinedCount++
			}
		}
		return joinedCount
	}
	scanner.Call(func() { require.Equal(t, groupCount, joinGroups("old-")) })
	joinedCount := 0
	scanner.Call(func() {
		for index := range groupCount {
			scanner.Core.Leave(fmt.Sprint("old-", index))
		}
		joinedCount = joinGroups("new-")
	})
	knownissue.ExpectFailure(t, "clients-6", func(t knownissue.T) { assert.Equal(t, groupCount, joinedCount) })
}
