package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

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
