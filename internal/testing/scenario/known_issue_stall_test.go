package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// The last frames have a shorter lifetime at any other replica than the sole forwarder, and the failover uses it up.
func TestStallOfABusyReplicaAtTheReleaseCostsNoFrame(t *testing.T) {
	t.Parallel()
	seed := findFailingSeed(40, func(seed uint64) bool {
		f := startGroupOfThree(t, sim.Config{Seed: seed, ServerCount: 3, HandsetLink: losslessCellularLink, SiteDelay: 15 * time.Millisecond})
		f.makeServersBusy()
		f.RunFor(15 * time.Second)
		press := f.startTalking(f.members[0])
		f.RunFor(2*time.Second + time.Duration(seed)*7*time.Millisecond)
		f.findBusiestReplica().Stall(time.Second)
		f.RunFor(time.Duration(seed%5) * 20 * time.Millisecond)
		press.ReleaseButton()
		f.RunFor(3 * time.Second)
		return f.checkHistory().LostFrames > 0
	})
	knownissue.ExpectFailure(t, "stall-3", func(t knownissue.T) { assert.Zero(t, seed, "the seed with a lost frame") })
}
