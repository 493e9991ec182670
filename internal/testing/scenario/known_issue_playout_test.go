package scenario

import (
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
