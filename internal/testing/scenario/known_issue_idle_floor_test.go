package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// measureIdleFloorAfterDeafRequester returns the longest turnover past a requester that stops receiving at its turn,
// over the phases of its polls.
func measureIdleFloorAfterDeafRequester(t *testing.T) (longest time.Duration) {
	f := startSmallGroup(t)
	for phase := range time.Duration(10) {
		hold := f.startTalking(f.members[0])
		f.enqueuePress(f.members[1])
		next := f.enqueuePress(f.members[2])
		f.RunFor(time.Second + phase*60*time.Millisecond)
		fault := f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[1])
		hold.ReleaseButton()
		f.requireWithin(10*time.Second, next.IsGranted)
		longest = max(longest, next.GrantTime-hold.EndTime)
		fault.End()
		next.ReleaseButton()
		f.RunFor(5 * time.Second)
	}
	return longest
}

func TestRequesterThatStopsReceivingAtItsTurnGetsNoFurtherOffers(t *testing.T) {
	assert.LessOrEqual(t, measureIdleFloorAfterDeafRequester(t), 4500*time.Millisecond)
}

// The last offer answers a poll of up to 0.7 s after the release. Its lease and the frames' lifetime follow.
func TestRequesterThatStopsReceivingAtItsTurnDelaysTheNextByAtMostFourSeconds(t *testing.T) {
	longest := measureIdleFloorAfterDeafRequester(t)
	knownissue.ExpectFailure(t, "seeds-20", func(t knownissue.T) { assert.LessOrEqual(t, longest, 4*time.Second) })
}
