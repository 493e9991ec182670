package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// runForEachSite runs test with the servers of each site, so that one run has the server that accepts the talker.
func runForEachSite(t *testing.T, test func(t *testing.T, f *recordingFixture, siteServers []*sim.Server)) {
	for index := range 3 {
		t.Run(fmt.Sprint("site ", index), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 9})
			isElsewhere := func(server *sim.Server) bool { return server.Site() != f.Servers[index].Site() }
			test(t, f, slices.DeleteFunc(slices.Clone(f.Servers), isElsewhere))
		})
	}
}

func TestBurstIsStoredPromptlyWhileASiteIsIsolated(t *testing.T) {
	for talkerIndex := range 3 {
		runForEachSite(t, func(_ *testing.T, f *recordingFixture, siteServers []*sim.Server) {
			talker := f.members[talkerIndex]
			f.storeBurst(f.members[5]) // Its frames reorder the talker's servers.
			press := f.startTalking(talker)
			f.RunFor(time.Second)
			f.InjectServerFault(workload.ActionIsolate, siteServers...)
			press.ReleaseButton()
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 6*time.Second)
		})
	}
}

func TestIsolatedServerReturnsNoPartOfAStoredBurst(t *testing.T) {
	runForEachSite(t, func(t *testing.T, f *recordingFixture, siteServers []*sim.Server) {
		press := f.startTalking(f.members[0])
		f.RunFor(time.Second)
		f.InjectServerFault(workload.ActionIsolate, siteServers...)
		f.RunFor(8 * time.Second)
		press.ReleaseButton()
		f.requireEvent(f.members[0], handset.EventBurstStored, press.Token, 10*time.Second)
		f.RunFor(time.Minute)
		for _, server := range siteServers {
			fetched, err := f.fetch(server, press.Token)
			require.Error(t, err, "%s returned %d of %d frames", server.Name(), len(fetched.Frames), press.FrameCount)
			_, err = awaitCall(f.fixture, server.Call, func(done func(receipt.Delivery, error)) {
				server.Node.Recordings.Receipts.FetchDelivery(f.group.Name, press.Token, f.members[1].Name(), done)
			})
			require.Error(t, err)
		}
	})
}
