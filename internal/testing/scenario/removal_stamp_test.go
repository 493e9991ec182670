package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestRemovalsDuringABurstCostTheOtherMembersNoFrame(t *testing.T) {
	f := startCluster(t, 9)
	f.createRelayGroup(210)
	removed, remaining := f.members[1:6], f.members[6:]
	initialCount := countPlayedFrames(remaining)
	press := f.startTalking(f.members[0])
	for _, member := range removed {
		f.RunFor(700 * time.Millisecond)
		f.changeGroup(directory.GroupChange{RemovedMembers: []string{member.Name()}})
	}
	f.RunFor(time.Second)
	removedCount := countPlayedFrames(removed)
	f.RunFor(8 * time.Second)
	press.ReleaseButton()
	f.RunFor(time.Second)
	require.Equal(t, removedCount, countPlayedFrames(removed))
	require.Equal(t, press.FrameCount*len(remaining), countPlayedFrames(remaining)-initialCount)
}

// The server's subscriptions outlast the cut, so frames are the first thing that it hears afterwards.
func TestFrameThatPrecedesTheNewsOfARemovalIsNotDelivered(t *testing.T) {
	f := startCluster(t, 9)
	f.createRelayGroup(210)
	server, raw := f.findFanoutServer(), f.replaceWithRawClient(f.members[2])
	f.subscribeAt(raw, server)
	f.startTalking(f.members[0])
	f.RunFor(time.Second)
	require.Positive(t, raw.frameCount)
	cuts := f.cutLinks(server, f.ListReplicas(f.group)...)
	f.changeGroupAtController(directory.GroupChange{RemovedMembers: []string{raw.Name()}})
	f.RunFor(removalTimeout + 700*time.Millisecond)
	raw.frameCount = 0
	for _, cut := range cuts {
		cut.End()
	}
	f.RunFor(3 * time.Second)
	require.Zero(t, raw.frameCount)
}
