package recordingclient

import (
	"math"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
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

// FinishCall takes a private call that has ended. If it is not joined, it looks for the bursts of this run, as Leave does
// otherwise.
func (c *Client) FinishCall(name string) {
	c.ObserveCall(name)
	if g := c.getOrCreateGroup(name); g.isCall && g.joinedAt == 0 && !c.isStandby && !c.isClosing {
		g.startDeparture(&departure{joinedAt: c.startedAt, mayPrecedeAssignment: true})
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
	if g.isCall || g.lateProfileAt != 0 && !g.hasLeft && g.joinedAt.Sub(g.lateProfileAt) < assignmentWindow {
		return g.client.startedAt
	}
	return g.joinedAt
}
