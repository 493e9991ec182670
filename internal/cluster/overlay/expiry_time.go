package overlay

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
)

// clockSurveyDuration is how long a server collects its peers' clocks before anything may expire.
const clockSurveyDuration = 5 * time.Second

// expiryClock runs on the monotonic clock from a time that the servers' wall clocks have confirmed.
type expiryClock struct {
	offset time.Duration
	// clockCount is the number of wall clocks from which offset was taken. It is zero while there is none.
	clockCount   int
	surveyEndsAt clock.Time
}

// GetExpiryTime returns the time by which data may be deleted, or the Unix epoch while no peer has confirmed this
// server's wall clock. It is ahead of the true time only if most clocks were at this server's start, so neither one
// wrong clock nor a later step of all deletes anything early.
func (o *Overlay) GetExpiryTime() time.Time {
	if o.startExpiryClock(); o.expiryClock.clockCount == 0 {
		return time.Unix(0, 0)
	}
	lower, _ := o.findMiddleClocks()
	return time.Unix(0, int64(o.env.Scheduler.Now().Add(min(o.expiryClock.offset, lower.offset))))
}

// startExpiryClock sets the clock again when more wall clocks are known, until they suffice for a median.
func (o *Overlay) startExpiryClock() {
	c, now := &o.expiryClock, o.env.Scheduler.Now()
	clockCount := min(len(o.listClockOffsets()), minPeerClockCount) + 1
	if clockCount > 1 {
		c.surveyEndsAt = cmp.Or(c.surveyEndsAt, now.Add(clockSurveyDuration))
	}
	if clockCount > c.clockCount && now >= c.surveyEndsAt && (clockCount > 1 || o.isSoleMember()) {
		lower, _ := o.findMiddleClocks()
		c.offset, c.clockCount = lower.offset, clockCount
	}
}

func (o *Overlay) isSoleMember() bool {
	return o.isJoined && !slices.ContainsFunc(o.ring, func(entry *memberEntry) bool {
		return entry != o.self && entry.State != StateLeft
	})
}

// MeasureLeastAge returns the time since a server's GetRingTime showed date. It errs low if clocks differ or have stepped.
func (o *Overlay) MeasureLeastAge(date time.Time) time.Duration {
	lower, _ := o.findMiddleClocks()
	return min(o.MeasureAge(date), time.Unix(0, int64(o.env.Scheduler.Now().Add(lower.offset))).Sub(date))
}

// ExtendForClockError returns retention for a record that GetRingTime dates now. It adds the time by which that may be
// behind, if half of the known clocks show a later time. It leaves a retention of zero or less unchanged.
func (o *Overlay) ExtendForClockError(retention time.Duration) time.Duration {
	_, upper := o.findMiddleClocks()
	lag := time.Unix(0, int64(o.env.Scheduler.Now().Add(upper.offset))).Sub(o.GetRingTime())
	if retention <= 0 || lag <= maxClockDeviation {
		return retention
	}
	return retention + lag
}
