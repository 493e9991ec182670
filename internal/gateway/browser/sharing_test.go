package browser_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

// countingSink is a client.FrameSink.
type countingSink struct{ endSequence atomic.Uint32 }

func (*countingSink) ExpectBurst(string)                   {}
func (*countingSink) ConfirmFrames(string, uint64, uint32) {}
func (*countingSink) GetOutputDelay() time.Duration        { return 0 }
func (*countingSink) WriteEvent(client.Time, client.Event) {}
func (*countingSink) Flush(client.Time) time.Duration      { return 0 }

func (s *countingSink) WriteFrame(_ client.Time, frame client.Frame) {
	s.endSequence.Store(frame.Sequence + 1)
}

func TestHandsetsOfOneLoopShareDatagramsWhileTheyAreMembers(t *testing.T) {
	cluster, talkerCredentials, _ := startCall(t)
	members := []string{"talker", "first", "second", "third", "removed"}
	require.NoError(t, cluster.PutGroup(t.Context(), "north", members...))
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	var sinks [4]countingSink
	var handsets [4]*client.Handset
	for index, name := range members[1:] {
		handsets[index], err = loop.Connect(client.Config{
			Credentials: issueHandset(t, cluster, name, identity.RoleCrew), Servers: cluster.ListAddressStrings(),
			Selection: client.Selection{Selected: "north"}, ImmediatePlayout: true, FrameSink: &sinks[index],
		})
		require.NoError(t, err)
	}
	countBytes := func() (byteCount uint64) {
		for _, handset := range handsets {
			byteCount += handset.Stats().BytesReceived
		}
		return byteCount
	}
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	talker.sendFrames(1, 0, 200) // Meanwhile the handsets leave their entry servers, and the replicas warm up.

	initialByteCount := countBytes()
	talker.sendFrames(1, 200, 300)
	require.Less(t, countBytes()-initialByteCount, uint64(len(handsets)*100*payloadSize))

	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	removal := directory.GroupChange{Name: "north", RemovedMembers: []string{"removed"}}
	require.NoError(t, operator.ChangeGroup(t.Context(), removal))
	talker.sendFrames(1, 300, 450)
	for index, name := range members[1:] {
		require.Greater(t, sinks[index].endSequence.Load(), uint32(250), name)
		require.Equal(t, name != "removed", sinks[index].endSequence.Load() > 400, name)
	}
}
