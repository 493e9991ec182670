package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// recordReasons returns the reasons of the refusals and ended holds of members from now on.
func recordReasons(members ...*sim.Handset) *[]handset.Reason {
	var reasons []handset.Reason
	for _, member := range members {
		member.OnEvent = func(event handset.Event) {
			if event.Type == handset.EventRefused || event.Type == handset.EventFloorEnded {
				reasons = append(reasons, event.Reason)
			}
		}
	}
	return &reasons
}

func TestRequestersThatCannotTakeTheirGrantsDoNotBlockTheFloor(t *testing.T) {
	for _, delay := range []time.Duration{1600 * time.Millisecond, time.Hour} {
		for _, requesterCount := range []int{1, 4} {
			t.Run(fmt.Sprintf("%d with a downlink delay of %v", requesterCount, delay), func(t *testing.T) {
				f := startSmallGroup(t)
				hold, requesters := f.startTalking(f.members[0]), f.members[1:][:requesterCount]
				for _, requester := range requesters {
					f.enqueuePress(requester)
				}
				last, reasons := f.enqueuePress(f.members[5]), recordReasons(requesters[0])
				for _, requester := range requesters {
					requester.Downlink.Profile.Delay = delay
				}
				hold.ReleaseButton()
				f.requireWithin(time.Duration(1+requesterCount)*4*time.Second, last.IsGranted)
				requesters[0].SetLink(wideAreaLink)
				f.RunFor(3 * time.Second)
				require.Equal(t, []handset.Reason{handset.ReasonLeaseExpired}, *reasons)
			})
		}
	}
}

func TestGrantOutlastsADownlinkOutageThatEndsWithinItsLease(t *testing.T) {
	for _, lead := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprintf("from %v before the turn", lead), func(t *testing.T) {
			f := startSmallGroup(t)
			hold, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
			f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[1]).EndAfter(lead + 2500*time.Millisecond)
			f.RunFor(lead)
			hold.ReleaseButton()
			f.requireWithin(4*time.Second, queued.IsGranted)
			f.requirePromises()
		})
	}
}
