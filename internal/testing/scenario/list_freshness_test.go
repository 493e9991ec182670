package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// A listing waits for a slow store, and meanwhile the others store a burst.
func TestListHasEveryBurstThatWasStoredBeforeTheRequest(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.ListReplicas(f.group)[2].SetLink(netem.Profile{Delay: 500 * time.Millisecond})
	f.RunFor(20 * time.Second)
	talker := f.members[0]
	listBursts := func(done func(*wire.ListReply, error)) { talker.Core.Recordings().List(f.group.Name, 0, done) }
	for range 10 {
		press := talker.PressButton(f.group, sim.PressConfig{Duration: 200 * time.Millisecond})
		for attempt := 0; press.Token == 0 || len(f.listEvents(talker, handset.EventBurstStored, press.Token)) == 0; attempt++ {
			require.Less(t, attempt, 200)
			talker.Call(func() { listBursts(func(*wire.ListReply, error) {}) })
			f.RunFor(50 * time.Millisecond)
		}
		reply, err := awaitCall(f.fixture, talker.Call, listBursts)
		require.NoError(t, err)
		require.NotEmpty(t, reply.Bursts)
		require.Equal(t, press.Token, reply.Bursts[0].Token)
		require.True(t, reply.Bursts[0].IsComplete())
	}
}
