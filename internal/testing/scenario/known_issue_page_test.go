package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// crashReplicaWithUnsentCopies kills the replica of the talker's site at offset into a burst. What that has sent to other
// sites within the last site delay is dropped, as in the emulated delay of a real process. It returns the largest
// number of frames that a listener lost.
func crashReplicaWithUnsentCopies(t *testing.T, isTalkerPage bool, offset time.Duration) (maxLostCount int) {
	f := startGroupOfPages(t, *defaultSeed)
	replicas := f.ListReplicas(f.group)
	talker := f.addPages(f.listOtherServers(replicas...)...)[0]
	if !isTalkerPage {
		talker = f.members[0]
	}
	replica := replicas[slices.IndexFunc(replicas, func(server *sim.Server) bool { return server.Site() == talker.Site() })]
	press := talker.PressButton(f.group, sim.PressConfig{Duration: 4 * time.Second})
	f.requireWithin(time.Second, press.IsGranted)
	f.RunFor(offset)
	f.Filter = func(packet simnet.Packet) bool {
		return packet.Source != replica.Host || packet.Destination.Site() == replica.Site()
	}
	f.RunFor(f.SiteDelay)
	f.InjectServerFault(workload.ActionKill, replica)
	f.RunFor(4 * time.Second)
	f.requirePromises()
	for _, member := range f.members {
		if member != talker {
			maxLostCount = max(maxLostCount, press.FrameCount-member.PlayedFrames)
		}
	}
	return maxLostCount
}

// A UDP talker gives the next replica its last acknowledged batch too, and a page's gateway does not.
func TestCrashOfAReplicaLosesNoAcknowledgedBatchOfAPage(t *testing.T) {
	const offsetCount, batchInterval = 8, 4 * wire.FrameDuration
	var pageLosses, udpLosses [offsetCount]int
	t.Parallel()
	require.True(t, t.Run("crash", func(t *testing.T) {
		for index := range offsetCount {
			offset := 2*time.Second + time.Duration(index)*batchInterval/offsetCount
			t.Run("page at "+offset.String(), func(t *testing.T) { pageLosses[index] = crashReplicaWithUnsentCopies(t, true, offset) })
			t.Run("UDP at "+offset.String(), func(t *testing.T) { udpLosses[index] = crashReplicaWithUnsentCopies(t, false, offset) })
		}
	}))
	require.Zero(t, udpLosses)
	knownissue.ExpectFailure(t, "gateway-2", func(t knownissue.T) { assert.Zero(t, pageLosses) })
}
