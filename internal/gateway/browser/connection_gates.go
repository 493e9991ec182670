package browser

import (
	"net/http"
	"time"

	"ringtalk/internal/base/pacing"
)

const (
	// maxConnectionWait leaves a page, whose attempt can end after 5 s, the time for TLS and for its hello.
	maxConnectionWait = 2500 * time.Millisecond
	// From maxSpareUtilization on, standbys would raise the load to where presses are refused. They are then paced as
	// at a contention delay of busySpareDelay, which permits about 30 per second.
	maxSpareUtilization = 0.7
	busySpareDelay      = (pacing.MaxFreeDelay + time.Duration(pacing.PriorityRedundancy)) / 2
)

// A connection costs several milliseconds of processor time after its TLS handshake: a delegation, a handset with a
// handshake of its own, and its subscriptions.
var (
	firstConnectionPace = pacing.Pace{
		Priority: pacing.PriorityService, MinInterval: time.Millisecond, MaxInterval: 250 * time.Millisecond,
	}
	spareConnectionPace = pacing.Pace{
		Priority: pacing.PriorityRedundancy, MinInterval: time.Millisecond, MaxInterval: time.Second,
	}
)

// connectionGates delays new pages while calls need the processors.
type connectionGates struct{ first, spare *pacing.Gate }

func newConnectionGates(getContentionDelay func() time.Duration, getUtilization func() float64) connectionGates {
	getSpareDelay := func() time.Duration {
		if getUtilization() >= maxSpareUtilization {
			return max(getContentionDelay(), busySpareDelay)
		}
		return getContentionDelay()
	}
	return connectionGates{
		first: pacing.NewGate(firstConnectionPace, pacing.OldestFirst, getContentionDelay),
		spare: pacing.NewGate(spareConnectionPace, pacing.OldestFirst, getSpareDelay),
	}
}

// waitForAdmission returns false if the page should try another gateway. One with an alarm or a press does not wait.
func (c connectionGates) waitForAdmission(r *http.Request) (isAdmitted bool) {
	switch query := r.URL.Query(); {
	case query.Has("urgent"):
		return true
	case query.Has("spare"), query.Has("second"): // A page's second attempt probably becomes its standby.
		return c.spare.Wait(r.Context(), maxConnectionWait)
	default:
		return c.first.Wait(r.Context(), maxConnectionWait)
	}
}
