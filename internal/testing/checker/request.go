package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// request is one press and its outcome. A granted request is also called a hold.
// The time of a step that did not occur is never.
type request struct {
	id       string
	handset  *handsetHistory
	group    *groupHistory
	priority int

	pressTime, queueTime, cancelTime, refusalTime, grantTime, endTime history.Time
	// captureTime is that of frame 0.
	captureTime history.Time
	captureLags []history.CaptureLag
	// pressCount counts request records; outcomeCount counts granted and refused records.
	pressCount, outcomeCount int
	refusalReason, endReason handset.Reason

	token      uint64
	frameCount int
	// successor is the next hold of the group, or nil.
	successor *request
	// wonIdleFloor and tallies are set by measureGrant and measureRequest.
	wonIdleFloor bool
	tallies      tallySet
	// miss is set once a listener has missed the burst.
	miss *Miss
}

func (r *request) String() string {
	return fmt.Sprintf("request %s of handset %s in group %s", r.id, r.handset.name, r.group.name)
}

// getAnswerTime returns when the press was first acknowledged, granted or refused.
func (r *request) getAnswerTime() history.Time { return min(r.queueTime, r.getOutcomeTime()) }

func (r *request) getOutcomeTime() history.Time { return min(r.grantTime, r.refusalTime) }

func (r *request) isEmergency() bool { return r.priority >= int(handset.PriorityEmergency) }

// getQueuePeriod returns when the request may have been in the controller's queue. The handset
// decides on some refusals alone, and then cancels the request. A delayed copy may follow a refusal.
func (a *analysis) getQueuePeriod(r *request) interval {
	period := interval{r.pressTime, r.getOutcomeTime()}
	switch r.refusalReason {
	case handset.ReasonNoQuorum, handset.ReasonOffline:
		period.end += maxCancellationDelay
	case handset.ReasonCancelled, handset.ReasonNotMember, handset.ReasonNoSuchGroup, handset.ReasonReceiveOnly:
		// The cancellation needs a majority.
		period.end = findFreePeriod(a.listDisconnections(r), period.end, silentHolderTimeout).end
	case handset.ReasonQueueFull, handset.ReasonOverloaded:
		period.end += second
	}
	return period
}

// getCaptureTime returns when frame sequence was captured, if the talker was not paused.
func (r *request) getCaptureTime(sequence int) history.Time {
	return r.captureTime + history.Time(sequence)*frameDuration
}

// getLatestCaptureTime bounds when frame sequence was captured. Once the talker has been offline,
// it may have been paused for all of the time that its frames do not account for.
func (r *request) getLatestCaptureTime(sequence int) history.Time {
	earliest := r.getCaptureTime(sequence)
	if r.endTime == never || !r.handset.isOfflineDuring(interval{r.captureTime, earliest}) {
		return earliest
	}
	return earliest + max(r.endTime-r.getCaptureTime(r.frameCount), 0)
}

func (c *Checker) addRequestRecord(record *history.Record) {
	entry := getOrCreate(c.requests, record.Request, func() *request {
		return &request{
			id: record.Request, queueTime: never, cancelTime: never,
			refusalTime: never, grantTime: never, endTime: never,
		}
	})
	switch record.Type {
	case history.TypeRequest:
		entry.pressCount++
		entry.pressTime, entry.priority = record.Time, record.Priority
		entry.handset, entry.group = c.getHandset(record.Handset), c.getGroup(record.Group)
	case history.TypeQueued:
		entry.queueTime = min(entry.queueTime, record.Time)
	case history.TypeCancel:
		entry.cancelTime = min(entry.cancelTime, record.Time)
	case history.TypeRefused:
		entry.outcomeCount++
		entry.refusalTime, entry.refusalReason = record.Time, handset.Reason(record.Reason)
	case history.TypeGranted:
		entry.outcomeCount++
		entry.grantTime, entry.token = record.Time, record.Token
		entry.captureTime = cmp.Or(record.CaptureTime, record.Time)
	case history.TypeFloorEnd:
		entry.endTime, entry.endReason, entry.frameCount = record.Time, handset.Reason(record.Reason), record.FrameCount
		entry.captureLags = slices.Clone(record.CaptureLags)
	}
}

// linkRequests adds each request to its group.
func (c *Checker) linkRequests() error {
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		entry := c.requests[id]
		if entry.pressCount != 1 {
			return fmt.Errorf("invalid history: request %q has %d records of type request, expected 1", id, entry.pressCount)
		}
		if entry.endTime < entry.grantTime {
			return fmt.Errorf("invalid history: request %q has a floor_end record without an earlier granted record", id)
		}
		entry.group.requests = append(entry.group.requests, entry)
		if entry.isEmergency() {
			entry.handset.alarms.pressCount++
		}
		if entry.refusalReason == handset.ReasonOverloaded {
			c.overload = interval{min(c.overload.start, entry.pressTime), max(c.overload.end, entry.refusalTime)}
		}
	}
	return nil
}
