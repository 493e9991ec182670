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
	"ringtalk/internal/testing/workload"
)

// findFailingSeed returns the first seed up to maxSeed for which isFailing is true, or zero. Each change of the product
// selects other failing seeds, so maxSeed should be at least ten times the measured number of seeds per failure.
func findFailingSeed(maxSeed uint64, isFailing func(seed uint64) bool) uint64 {
	for seed := uint64(1); seed <= maxSeed; seed++ {
		if isFailing(seed) {
			return seed
		}
	}
	return 0
}

// startGroupOfThree does not call t.Parallel, so that a test can run several seeds.
func startGroupOfThree(t *testing.T, config sim.Config) *fixture {
	config.StubsCryptography = true
	cluster, err := sim.NewCluster(config)
	require.NoError(t, err)
	f := &fixture{Cluster: cluster, t: t}
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	return f
}

// No NACK can be in time, and the server decides on redundant copies only at the start of a burst.
func TestLostBatchAfterTheLinksBecameSlowerWithinTheBurstCostsNoFrame(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.startTalking(talker)
	f.RunFor(time.Second)
	f.slowDownLinks()
	f.RunFor(2 * time.Second)
	f.Block(replica.Host, f.findMemberInSite(f.FindController(f.group).Site()).Host)
	f.AfterFunc(80*time.Millisecond, f.Heal)
	f.RunFor(time.Second)
	lostCount := f.checkHistory().LostFrames
	knownissue.ExpectFailure(t, "media-1", func(t knownissue.T) { assert.Zero(t, lostCount) })
}

// Every clock sample of the new sessions is delayed, by different amounts in the two directions.
func TestHandshakeOnALinkWithHeavyJitterPlaysNoLateFrame(t *testing.T) {
	t.Parallel()
	seed := findFailingSeed(100, func(seed uint64) bool {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 3})
		f.members[1].SetLink(netem.Profile{Jitter: 400 * time.Millisecond})
		f.InjectHandsetFault(workload.ActionKill, f.members[1]).End()
		f.members[0].PressButton(f.group, sim.PressConfig{Duration: 5 * time.Second})
		f.RunFor(6 * time.Second)
		return f.checkHistory().FrameDelay.Max > 400
	})
	knownissue.ExpectFailure(t, "handshake-1", func(t knownissue.T) { assert.Zero(t, seed, "the seed with a late frame") })
}
