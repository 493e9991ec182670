package recordingclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// callEndTolerance is by how much the servers may date the end of a burst after its last frame was played.
	callEndTolerance = time.Second
	// maxCallAge is within the range of ListRequest.max_age_ms.
	maxCallAge = 45 * 24 * time.Hour
)

// ObserveEndedAssignments looks for the bursts of memberships that ended in this run without having been in a profile.
// sentAtMillis is HandsetProfile.sent_at_ms. Call it before SetProfileGroups.
func (c *Client) ObserveEndedAssignments(ended []*wire.Assignment, sentAtMillis int64) {
	knownUntilMillis, notBefore := c.latestRemovalMillis, clock.Time(0)
	switch runDuration := c.env.Scheduler.Since(c.startedAt); {
	case c.hasProfile:
	case sentAtMillis != 0 && runDuration > slowJoinDuration:
		knownUntilMillis, notBefore = sentAtMillis-runDuration.Milliseconds(), c.startedAt
	default:
		knownUntilMillis = math.MaxInt64
	}
	for _, assignment := range ended {
		c.latestRemovalMillis = max(c.latestRemovalMillis, assignment.RemovedAtMs)
		if c.isStandby || assignment.RemovedAtMs <= knownUntilMillis || slices.Contains(c.profileGroups, assignment.Group) {
			continue
		}
		g := c.getOrCreateGroup(assignment.Group)
		g.unassignedAt = c.profileAt
		g.startDeparture(&departure{joinedAt: notBefore, mayPrecedeAssignment: true})
	}
}

// ObserveIncident takes an open incident of a profile. Call it before SetProfileGroups.
func (c *Client) ObserveIncident(name string) {
	if !c.hasProfile && c.env.Scheduler.Since(c.startedAt) > slowJoinDuration {
		c.getOrCreateGroup(name).lateProfileAt = c.getTime()
	}
}

// ObserveCall takes a private call that is about to be joined. All its bursts in this run are meant for the user. The
// user of a gateway asks for them itself.
func (c *Client) ObserveCall(name string) { c.getOrCreateGroup(name).isCall = !c.config.ReportsPlayout }

// FinishCall takes a private call that has ended. If it is not joined, it looks for the bursts since GetCallTrackingStart, as Leave does
// otherwise.
func (c *Client) FinishCall(name string) {
	c.ObserveCall(name)
	if g := c.getOrCreateGroup(name); g.isCall && g.joinedAt == 0 && !c.isStandby && !c.isClosing {
		g.startDeparture(&departure{joinedAt: c.GetCallTrackingStart(), mayPrecedeAssignment: true})
	}
}

// GetCallTrackingStart returns from when the bursts of private calls are reported: the last contact of the earlier runs,
// or else the start of this one.
func (c *Client) GetCallTrackingStart() clock.Time { return cmp.Or(c.earlierCallsKnownAt, c.startedAt) }

// updateCallsKnownAt returns the next run's GetCallTrackingStart, or zero. Each call changes the profile, and live audio or a
// refresh shows that such a change would have arrived.
func (c *Client) updateCallsKnownAt() clock.Time {
	isSearching, contactAt := false, max(c.profileAt, c.lastLiveAudio)
	for _, g := range c.groups {
		if g.isCall {
			isSearching, contactAt = isSearching || len(g.departures) > 0, max(contactAt, g.refreshedAt)
		}
	}
	if !c.hasProfile || isSearching && c.callsKnownAt != 0 {
		return c.callsKnownAt
	}
	c.callsKnownAt = contactAt.Add(callEndTolerance)
	return c.callsKnownAt
}

func (c *Client) restoreCallsKnownAt(wallMillis int64) {
	if wallMillis == 0 || c.hasProfile {
		return
	}
	age := min(c.env.WallClock().Sub(time.UnixMilli(wallMillis)), maxCallAge)
	if knownAt := min(c.getTime().Add(-age), c.startedAt); c.earlierCallsKnownAt == 0 || knownAt > c.earlierCallsKnownAt {
		c.earlierCallsKnownAt, c.callsKnownAt = knownAt, knownAt
	}
}

// ReportUnjoinedCall takes a private call that ended before this run. Its state tells the servers that the earlier runs
// have nothing more to report.
func (c *Client) ReportUnjoinedCall(name string) {
	if c.config.ReportsPlayout {
		return
	}
	if g := c.getOrCreateGroup(name); !g.hasReportedState && g.joinedAt == 0 {
		g.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
	}
}

// getTrackingStart returns from when the bursts of the present join count. The application could not join an incident
// before the first profile, so the wait for that is part of the join.
func (g *groupState) getTrackingStart() clock.Time {
	if g.isCall {
		return g.client.GetCallTrackingStart()
	}
	if g.lateProfileAt != 0 && !g.hasLeft && g.joinedAt.Sub(g.lateProfileAt) < assignmentWindow {
		return g.client.startedAt
	}
	return g.joinedAt
}
