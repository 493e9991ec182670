// Package runclock provides the one clock on which all hosts of a benchmark run record events.
package runclock

import (
	"context"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/testing/history"
)

// Clock relates the local monotonic clock to a run. Plan time counts from the start of the load;
// history time counts from the start of the set-up on one host, and from the Unix epoch on several.
type Clock struct {
	// Origin is the local reading at history time zero.
	Origin clock.Time
	// LoadStart is the local reading at plan time zero.
	LoadStart clock.Time
}

// ConvertPlanTime returns the history time of a plan time.
func (c Clock) ConvertPlanTime(planTime time.Duration) history.Time {
	return history.ConvertDuration(c.LoadStart.Add(planTime).Sub(c.Origin))
}

// ReadHistoryTime returns the current history time.
func (c Clock) ReadHistoryTime() history.Time { return c.ConvertPlanTime(c.ReadPlanTime()) }

// ReadPlanTime returns the current plan time.
func (c Clock) ReadPlanTime() time.Duration { return eventloop.Now().Sub(c.LoadStart) }

// SleepUntil waits for a plan time. It returns false if ctx ends first.
func (c Clock) SleepUntil(ctx context.Context, planTime time.Duration) bool {
	return clock.Sleep(ctx, planTime-c.ReadPlanTime())
}
