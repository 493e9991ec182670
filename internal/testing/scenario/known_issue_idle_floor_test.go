package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// The requester's polls still arrive, so it gets offers until they have been overdue for a lease. The last offer lasts another.
func TestRequesterThatStopsReceivingAtItsTurnDelaysTheNextByAtMostFourSeconds(t *testing.T) {
	f := startSmallGroup(t)
	hold := f.startTalking(f.members[0])
	f.enqueuePress(f.members[1])
	next := f.enqueuePress(f.members[2])
	f.RunFor(time.Second)
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[1])
	hold.ReleaseButton()
	f.requireWithin(10*time.Second, next.IsGranted)
	knownissue.ExpectFailure(t, "seeds-20", func(t knownissue.T) { assert.LessOrEqual(t, next.GrantTime-hold.EndTime, 4*time.Second) })
}
